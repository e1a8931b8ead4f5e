#include "directory/founding.h"

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

Result<bool> is_founded(Directory& directory) {
  const TxnResult result = CCR_TRY(directory.etcd().read(
      {txn::get(keys::kFounded), txn::count_prefix(keys::kWorkloads), txn::count_prefix(keys::kTombstones)}));
  return std::ranges::any_of(result.ranges, [](const Range& range) { return range.count > 0; });
}

Result<> found_cluster(Directory& directory) {
  CCR_TRY(directory.etcd().commit({.then = {txn::put(keys::kFounded, encode_value(true))}}));
  return {};
}

}  // namespace ccr::directory
