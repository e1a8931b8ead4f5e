// When a copy that no record names offers to close (R11, N6). Its host then asks fate_of.
#include "protocol/node.h"
#include "protocol/record/outdone.h"
#include "protocol/replication/deletion.h"

namespace ccr::protocol {

void Node::discard(const std::string& reason) {
  if (discarded_.empty()) discarded_ = reason;
}

// A forced recovery takes the best of the copies that it sees, so any other disk may hold more.
bool Node::was_passed_over(const Lookup& lookup) const {
  const bool is_new = record().version == 0 && !is_from_disk_;
  const uint64_t generation = record().generation;
  if (!lookup.record.has_notaries()) return false;
  if (is_new || self_.role != Role::kWitness || !passes_over(lookup.record, record(), self_.id)) return false;
  return !keeper_.read_since(Time::min()) || !is_outdone(lookup.record, generation, self_.id);
}

bool Node::is_replaced_here() const {
  return self_.role == Role::kWitness &&
         std::ranges::count(record().witnesses(), self_.host, &Member::host) > 0;
}

bool Node::is_spare(Time read_since) const {
  if (!replica_ || keeper_.unsettled() || !keeper_.fault().empty() || !keeper_.read_since(read_since)) {
    return false;
  }
  if (replica_->is_filled() && !keeper_.was_latest_since(read_since)) return false;  // N6
  if (self_.role == Role::kWitness && replica_->is_filled() && !names_successors(record())) return false;
  // A recruit may be recorded for as long as a primary speaks to it, and then by a swap that is slow to land.
  const bool may_be_proposed = replica_->is_filled() && !was_named_ && record().term <= replica_->term();
  const Duration patience = may_be_proposed ? kDiscardAfter + kSteadyGap : kSteadyGap;
  const bool unused = led_term_ != 0 || keeper_.read_since(suspicion_->addressed() + patience);
  return unused && !record().names(self_.id);
}

bool Node::is_evicted(Time read_since) const {
  return self_.role == Role::kStandby && is_spare(read_since) && record().witnesses().size() >= kWitnesses;
}

// R11: an unrecorded copy that is whole stays until the workload is protected again.
void Node::consider_discarding(Time now) {
  const Time addressed = suspicion_->addressed();
  if (!replica_->is_complete()) {
    const bool may_be_recorded = replica_->is_broken() && !is_spare(addressed);
    const bool abandoned = led_term_ != 0 || replica_->is_broken() || now - addressed >= kDiscardAfter;
    if (abandoned && !may_be_recorded) discard("the copy is not whole, and no primary uses it");
    return;
  }
  if (!(record().is_full() || is_replaced_here()) || now - addressed < kDiscardAfter) {
    needed_at_ = now;
  } else if (is_spare(needed_at_)) {
    discard(is_replaced_here() ? "a newer copy is here" : "the workload is protected without this copy");
  }
}

}  // namespace ccr::protocol
