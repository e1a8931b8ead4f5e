#include "directory/restores.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

// etcd reads the revision first, so a status errs towards more slack. The mark holds a slack that errs
// towards less, and only a later restore can fall below it.
Result<bool> mark_any_restore(Etcd& etcd) {
  Json status = CCR_TRY(etcd.call("maintenance/status", Json::object(), Urgency::kFailover));
  const int64_t index = txn::integer(status, "raftIndex");
  const int64_t revision = txn::integer(status["header"], "revision");
  if (index >= revision) return false;

  const TxnResult read = CCR_TRY(etcd.read({txn::get(keys::kRestored)}, Urgency::kFailover));
  const Range& mark = read.ranges[0];
  if (mark.first() != nullptr) {
    const bool is_from_before_mark = revision < mark.revision();
    if (is_from_before_mark || index - revision >= decode_value<int64_t>(*mark.first()).value_or(0))
      return true;
  }
  const Txn write{{txn::revision_is(keys::kRestored, mark.revision())},
                  {txn::put(keys::kRestored, encode_value(index - read.revision))}};
  if (CCR_TRY(etcd.commit(write, Urgency::kFailover)).succeeded)
    spdlog::warn("etcd was restored from a backup: workloads that do not go on need `ccr recover`");
  return true;
}

}  // namespace ccr::directory
