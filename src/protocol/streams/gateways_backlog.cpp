// What a primary does about output that piles up for one gateway. That may cost the clients of other gateways
// only a moment, for as long as the copies can be expected to keep it.
#include <algorithm>

#include "protocol/streams/gateways.h"
#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr uint64_t kMaxUnconfirmedOutput = 16 * kMiB;
constexpr uint64_t kMaxSpilledOutput = 256 * kMiB;
constexpr Duration kAwaitSlowGatewayFor = 100ms;  // on a sound path that is cheaper than a spill

}  // namespace

// A hold lasts as long as the guest would have paused. It ends even if a timer has made more output
// meanwhile, or no client there could ever stop that timer.
void Gateways::watch_output(GatewayId id, Gateway& gateway, bool may_retire, Time now) {
  Gateway::Lag& lag = gateway.lag;
  const uint64_t confirmed = gateway.output_confirmed;
  if (!gateway.is_input_held() && gateway.released.output > confirmed + kMaxUnconfirmedOutput) {
    if (std::exchange(lag.holds_input_until, 0) != 0) return;  // its input gets a turn first
    lag.holds_input_until = gateway.released.output - kMaxUnconfirmedOutput;
    lag.held_since = now;
  }
  const bool is_far_behind = gateway.released.output > confirmed + kMaxSpilledOutput ||
                             (gateway.released.output > confirmed && lacks_room());
  const bool stops_others =
      may_retire && gateway.retirement == Gateway::Retirement::kNone && is_far_behind && serves_another(now);
  if (std::exchange(lag.last_confirmed, confirmed) != confirmed || !stops_others) lag.stuck_since = now;
  if (now - lag.stuck_since < kRetireSilentAfter) return;
  retire(id, gateway, "it takes no output");
  refuse(id, "no output reached this gateway for too long");
}

// One that has had clients, and keeps up with their output.
bool Gateways::serves_another(Time now) const {
  return std::ranges::any_of(gateways_, [&](const auto& one) {
    const Gateway& gateway = one.second;
    return gateway.connected && now - gateway.heard < kGatewayAbsentAfter && gateway.input.end() > 0 &&
           gateway.released.output <= gateway.output_confirmed + kMaxUnconfirmedOutput;
  });
}

bool Gateways::holds_input() const {
  return std::ranges::any_of(
      gateways_, [](const auto& one) { return one.second.is_input_held() && one.second.input.size() > 0; });
}

// A retired gateway's output goes only if the guest runs.
bool Gateways::lacks_room() const {
  uint64_t total = 0;
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.retirement != Gateway::Retirement::kNone || gateway.closing) continue;
    const uint64_t end = output_end(id);
    total += end - std::min(end, gateway.output_confirmed);
  }
  return total > most_unconfirmed_bytes_;
}

bool Gateways::output_backlogged(Time now) const {
  if (lacks_room()) return true;
  return std::ranges::any_of(gateways_, [&](const auto& one) {
    const auto& [id, gateway] = one;
    const uint64_t end = output_end(id);
    if (end - gateway.output_confirmed <= kMaxUnconfirmedOutput) return false;
    if (end - gateway.released.output > kMaxUnconfirmedOutput) return true;
    // A silent gateway delays nobody: its output is spilled until it is retired.
    if (!gateway.connected || now - gateway.heard >= kGatewayAbsentAfter / 2) return false;
    const bool is_slow = gateway.is_input_held() && now - gateway.lag.held_since >= kAwaitSlowGatewayFor;
    return !is_slow || end - gateway.output_confirmed > kMaxSpilledOutput || !serves_another(now);
  });
}

}  // namespace ccr::protocol
