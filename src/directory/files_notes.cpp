#include "directory/files_notes.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilesNote, workload, conversion, hash)

Result<> write_files_note(Directory& directory, const FilesNote& note) {
  CCR_TRY(directory.etcd().commit({.then = {txn::put(keys::files(note.workload), encode_value(note))}}));
  return {};
}

Result<> add_files_note(Directory& directory, const FilesNote& note) {
  const std::string key = keys::files(note.workload);
  CCR_TRY(directory.etcd().commit(
      {.when = {txn::revision_is(key, 0)}, .then = {txn::put(key, encode_value(note))}}));
  return {};
}

Result<> replace_hash(Directory& directory, FilesNote note, const std::string& hash) {
  const std::string key = keys::files(note.workload), before = encode_value(note);
  note.hash = hash;
  CCR_TRY(directory.etcd().commit(
      {.when = {txn::value_is(key, before)}, .then = {txn::put(key, encode_value(note))}}));
  return {};
}

Result<std::string> read_files_hash(Directory& directory, const protocol::Spec& spec) {
  const auto found = CCR_TRY(directory.etcd().read({txn::get(keys::files(spec.id))})).ranges[0];
  return files_hash_in(decode_readable<FilesNote>(found), spec);
}

Result<std::vector<FilesNote>> read_files_notes(Directory& directory) {
  return decode_readable<FilesNote>(
      CCR_TRY(directory.etcd().read({txn::get_prefix(keys::kFiles)})).ranges[0]);
}

std::string files_hash_in(const std::vector<FilesNote>& notes, const protocol::Spec& spec) {
  const auto note = std::ranges::find(notes, spec.id, &FilesNote::workload);
  if (note == notes.end()) return "";
  return note->conversion == spec.conversion ? note->hash : kUnknownFiles;
}

}  // namespace ccr::directory
