// Which files of `--file` each workload was last given, since its record does not say. The calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

struct FilesNote {
  protocol::WorkloadId workload = 0;
  uint64_t conversion = 0;  // of its Spec, so that an upgrade which leaves no note outdates this one
  std::string hash;
};

Result<> write_files_note(Directory& directory, const FilesNote& note);
Result<std::vector<FilesNote>> read_files_notes(Directory& directory);

// Empty if it is not known.
std::string files_hash_in(const std::vector<FilesNote>& notes, const protocol::Spec& spec);

}  // namespace ccr::directory
