// mmap and its kin. A mapping is a run of the heap's pages, which are always readable and writable.
#pragma once

#include "posix/files/tree.h"

namespace ccr::posix {

bool has_shared_mappings();
bool has_private_mapping(const Node& file);
Vector<ByteView> mapped_stacks();

// To map a file that has pages takes twice their room for a moment. So a restart loads one that was mapped
// into a mapping, which the new program's mmap takes over as it starts.
void lay_mapping_ready(const std::shared_ptr<Node>& file, size_t size);
void drop_ready_mappings(const Node* file = nullptr);  // or those of all

// Lasts while a call changes those bytes of a file. As on Linux, a page of a private mapping follows the file
// until the program has changed it.
class FileChange {
 public:
  FileChange(Node& file, size_t offset, size_t size);
  FileChange(const FileChange&) = delete;
  FileChange& operator=(const FileChange&) = delete;
  ~FileChange();

 private:
  const Contents& contents_;
  Vector<std::pair<size_t, Buffer>> followers_;  // each with its offset in the file
};

}  // namespace ccr::posix
