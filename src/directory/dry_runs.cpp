#include "directory/dry_runs.h"

#include "base/hash.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr std::chrono::seconds kLife = 24h;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outlook, generation, is_safe, reach)

Result<> write_dry_run(Directory& directory, protocol::WorkloadId workload, const Outlook& outlook) {
  const int64_t lease = static_cast<int64_t>(random_id() >> 2) + 1;
  CCR_TRY(directory.etcd().grant_lease(lease, kLife));
  CCR_TRY(
      directory.etcd().commit({.then = {txn::put(keys::dry_run(workload), encode_value(outlook), lease)}}));
  return {};
}

Result<Outlook> read_dry_run(Directory& directory, protocol::WorkloadId workload) {
  const TxnResult found = CCR_TRY(directory.etcd().read({txn::get(keys::dry_run(workload))}));
  return found.ranges[0].first() != nullptr ? decode_value<Outlook>(*found.ranges[0].first()) : Outlook();
}

}  // namespace ccr::directory
