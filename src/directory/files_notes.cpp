#include "directory/files_notes.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilesNote, workload, conversion, hash)

Result<> write_files_note(Directory& directory, const FilesNote& note) {
  if (note.hash.empty()) return {};
  CCR_TRY(directory.etcd().commit({.then = {txn::put(keys::files(note.workload), encode_value(note))}}));
  return {};
}

Result<std::vector<FilesNote>> read_files_notes(Directory& directory) {
  return decode_readable<FilesNote>(
      CCR_TRY(directory.etcd().read({txn::get_prefix(keys::kFiles)})).ranges[0]);
}

std::string files_hash_in(const std::vector<FilesNote>& notes, const protocol::Spec& spec) {
  const auto note = std::ranges::find(notes, spec.id, &FilesNote::workload);
  return note != notes.end() && note->conversion == spec.conversion ? note->hash : "";
}

}  // namespace ccr::directory
