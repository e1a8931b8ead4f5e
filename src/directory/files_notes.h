// What each workload has of `--file` and `--env`, since its record does not say. The calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

inline constexpr const char* kUnknownFiles = "unknown";  // in place of a hash, so it equals none

struct FilesNote {
  protocol::WorkloadId workload = 0;
  uint64_t conversion = 0;  // of its Spec, so that an upgrade which leaves no note outdates this one
  std::string hash;         // empty if it has neither
};

Result<> write_files_note(Directory& directory, const FilesNote& note);
Result<> add_files_note(Directory& directory, const FilesNote& note);  // unless the workload has one
Result<> replace_hash(Directory& directory, FilesNote note,
                      const std::string& hash);  // unless it has changed

// What a command that may change the files has replaced, and puts back if it has surely changed none.
struct FormerNote {
  std::string value;
  int64_t replaced_at = 0;  // a revision, or 0 if there is nothing to put back
};
Result<FormerNote> mark_files_unknown(Directory& directory, const protocol::Spec& spec);  // if it has any
Result<> put_back(Directory& directory, protocol::WorkloadId workload,
                  const FormerNote& former);  // unless another has written since

Result<std::vector<FilesNote>> read_files_notes(Directory& directory);
Result<std::string> read_files_hash(Directory& directory, const protocol::Spec& spec);

// Empty too if it has no note, since 0.6.0 wrote none for a workload that was given nothing.
std::string files_hash_in(const std::vector<FilesNote>& notes, const protocol::Spec& spec);

}  // namespace ccr::directory
