// The calls that logs make to a file system. A host uses the kernel's, and the simulator passes in its own,
// which is in memory and can tear a write. Any thread may call, and all may block.
#pragma once

#include <memory>

#include "base/file.h"

namespace ccr::witness {

// For a DirectFile, which says what these promise. Their errors do not name the file.
class OpenFile {
 public:
  virtual ~OpenFile() = default;

  virtual Result<> read(std::span<uint8_t> to, uint64_t offset) = 0;
  virtual Result<> write(ByteView bytes, uint64_t offset) = 0;
  virtual Result<> sync() = 0;
  virtual Result<> lock() = 0;
  virtual Result<> allocate(uint64_t offset, uint64_t size) = 0;
  virtual Result<> deallocate(uint64_t offset, uint64_t size) = 0;
  virtual Result<> truncate(uint64_t size) = 0;
  struct Sizes {
    uint64_t bytes;
    uint64_t allocated_bytes;
  };
  virtual Result<Sizes> sizes() = 0;
  virtual int descriptor() const = 0;  // for an AsyncWriter; -1 if the kernel does not know this file
};

class Files {
 public:
  static Files& of_kernel();
  virtual ~Files() = default;

  virtual Result<std::unique_ptr<OpenFile>> open(const Path& path, int flags) = 0;  // for direct I/O
  virtual Result<uint64_t> size(const Path& path) = 0;
  virtual Result<> remove(const Path& path) = 0;  // one that is missing is no error
  // These are as in base/file.h.
  virtual Result<Bytes> read(const Path& path, size_t max_size) = 0;
  virtual Result<std::vector<Path>> list(const Path& directory) = 0;
  virtual Result<> make_directory(const Path& directory) = 0;
  virtual Result<> sync_directory(const Path& directory) = 0;
  virtual Result<uint64_t> free_bytes(const Path& directory, uint64_t inodes) = 0;
};

Result<> remove_file(const Path& path);  // the kernel's

}  // namespace ccr::witness
