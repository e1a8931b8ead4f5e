#include "directory/claimants.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

Result<> note_claimant(Directory& directory, const protocol::Spec& spec) {
  CCR_TRY(directory.etcd().commit({.then = {txn::put(keys::claimant(spec.id), encode_value(spec.name))}}));
  return {};
}

// A note from before a restore of etcd proves nothing, and the lookup notices one. The tombstone is not
// signed, so it destroys no copy.
Result<bool> bar_claimant(Directory& directory, protocol::WorkloadId id) {
  const TxnResult read = CCR_TRY(directory.etcd().read({txn::get(keys::claimant(id))}));
  const KeyValue* note = read.ranges[0].first();
  if (note == nullptr) return false;
  const std::string name = CCR_TRY(decode_value<std::string>(*note));
  if (CCR_TRY(directory.lookup(name, id)).state == protocol::Lookup::State::kFound) return false;
  const Txn bar{
      {txn::revision_is(note->key, note->revision), txn::revision_below(keys::kRestored, note->revision)},
      {txn::put(keys::tombstone(id), note->value)}};
  return CCR_TRY(directory.etcd().commit(bar)).succeeded;
}

}  // namespace ccr::directory
