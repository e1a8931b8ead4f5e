#include "directory/hosts_listed.h"

#include "directory/etcd.h"
#include "directory/keys.h"
#include "directory/restores.h"

namespace ccr::directory {
namespace {

constexpr Duration kTimeToList = 10s;  // twice a lease

}  // namespace

// The key is false while somebody waits, so that a second loss of etcd meanwhile shows.
Result<> await_hosts_listed(Directory& directory, const std::function<Result<>(Duration)>& wait) {
  Etcd& etcd = directory.etcd();
  const auto put = [](bool is_over) { return txn::put(keys::kHostsListed, encode_value(is_over)); };
  while (true) {
    CCR_TRY(mark_any_restore(etcd));
    const TxnResult read = CCR_TRY(etcd.read({txn::get(keys::kHostsListed), txn::get(keys::kRestored)}));
    const Range& note = read.ranges[0];
    const bool has_begun = note.revision() > read.ranges[1].revision();
    if (has_begun && note.first()->value == encode_value(true)) return {};
    if (has_begun) CCR_TRY(wait(kTimeToList));
    CCR_TRY(etcd.commit({{txn::revision_is(keys::kHostsListed, note.revision())}, {put(has_begun)}}));
  }
}

Result<> note_hosts_listed(Directory& directory) {
  return await_hosts_listed(directory, [](Duration) { return Result<>(); });
}

}  // namespace ccr::directory
