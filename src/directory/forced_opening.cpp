#include "directory/forced_opening.h"

#include <charconv>

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

Result<std::optional<uint64_t>> find_opening_progress(Directory& directory, protocol::WorkloadId id) {
  constexpr uint64_t kLeastId = uint64_t{1} << 32;  // the other floors are those of generations' counts
  const std::string prefix = keys::floors(id);
  const TxnResult floors = CCR_TRY(directory.etcd().read({txn::get_prefix(prefix)}));
  for (const KeyValue& entry : floors.ranges[0].entries) {
    uint64_t generation = 0;
    std::from_chars(entry.key.data() + prefix.size(), entry.key.data() + entry.key.size(), generation);
    if (generation >= kLeastId) return CCR_TRY(decode_value<uint64_t>(entry));
  }
  return std::nullopt;
}

}  // namespace ccr::directory
