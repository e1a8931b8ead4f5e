#include "protocol/replication/holding.h"

namespace ccr::protocol {
namespace {

constexpr Index kMaxDroppedAtOnce = 4096;  // to free all that a laggard lacked would stall the guest

}  // namespace

bool may_believe_doubled(const Record& record) {
  const auto witnesses = [](const auto& list) {
    return std::ranges::count(list, Role::kWitness, &Member::role);
  };
  return record.has_notaries() &&
         (record.notarised_at == 0 || witnesses(record.replicas) + witnesses(record.lagging) > 1);
}

Keep Holding::keep(Environment& environment) const {
  return streams.held_bytes() > kSpillAbove ? std::bind_front(&Environment::spill, &environment) : Keep();
}

Result<Entry> Holding::keep(const Entry& entry, Environment& environment) const {
  if (log.bytes() <= kSpillAbove) return entry;
  return entry.spilled_to(CCR_TRY(environment.spill(entry.body)));
}

bool Holding::trim(Index first_retained, Environment& environment) {
  const Index dropped = first_retained == 0 ? log.retired() : std::min(first_retained - 1, log.retired());
  const uint64_t bytes = log.bytes_between(dropped, log.retired()) / kMiB * kMiB;
  if (bytes != claimed_bytes) {
    if (bytes > kMaxRetainedBytes || (!environment.retain(bytes) && bytes > claimed_bytes)) return false;
    claimed_bytes = bytes;
  }
  log.drop_through(std::min(dropped, log.base().index + kMaxDroppedAtOnce));
  return true;
}

}  // namespace ccr::protocol
