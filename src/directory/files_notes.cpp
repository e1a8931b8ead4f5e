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

// It writes even over an unknown one, so that no other command puts its own back.
Result<FormerNote> mark_files_unknown(Directory& directory, const protocol::Spec& spec) {
  const std::string key = keys::files(spec.id);
  const Range found = CCR_TRY(directory.etcd().read({txn::get(key)})).ranges[0];
  if (files_hash_in(decode_readable<FilesNote>(found), spec).empty()) return FormerNote{};
  const Json mark = txn::put(key, encode_value(FilesNote{spec.id, spec.conversion, kUnknownFiles}));
  const TxnResult marked = CCR_TRY(directory.etcd().commit(
      {.when = {txn::revision_is(key, found.revision())}, .then = {mark}, .otherwise = {mark}}));
  return FormerNote{found.first()->value, marked.succeeded ? marked.revision : 0};
}

Result<> put_back(Directory& directory, protocol::WorkloadId workload, const FormerNote& former) {
  if (former.replaced_at == 0) return {};
  const std::string key = keys::files(workload);
  CCR_TRY(directory.etcd().commit(
      {.when = {txn::revision_is(key, former.replaced_at)}, .then = {txn::put(key, former.value)}}));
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
