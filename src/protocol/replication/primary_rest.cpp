// What a Primary tells its Lull.
#include <algorithm>

#include "protocol/replication/primary.h"

namespace ccr::protocol {

bool Primary::is_idle(Time now) const {
  const auto is_level = [&](const Follower& one) { return one.recorded && one.held() == released_; };
  return released_ == holding_.applied && gateways_.are_idle(now) && !frozen_ && !switching_since_ &&
         !withdrawn_ && !replicas_.is_repairing() && !context_.keeper.unsettled() &&
         context_.keeper.fault().empty() && std::ranges::all_of(followers_, is_level) &&
         !context_.environment.is_publishing(now);
}

void Primary::note_disturbance(const Message& message) {
  const bool is_routine = std::holds_alternative<Ack>(message) || std::holds_alternative<Input>(message) ||
                          std::holds_alternative<Rest>(message) || std::holds_alternative<Waits>(message);
  if (!is_routine) lull_.disturb();
}

std::optional<Status> Primary::presumed_status(Time now) const {
  return stopping_ || withdrawn_ ? std::nullopt : lull_.presumed_status(now);
}

}  // namespace ccr::protocol
