// A primary's side of its gateways' rests (Q3).
#include <algorithm>

#include "protocol/streams/gateways.h"
#include "protocol/timing.h"

namespace ccr::protocol {

// Its silence counts from when its last keepalive would have come.
void Gateways::on_rest(GatewayId id, const Rest& rest, Time now) {
  const auto found = gateways_.find(id);
  if (found == gateways_.end() || !found->second.connected || rest.term != term_) return;
  found->second.hear(now + kRestInterval - kGatewayKeepalive);
  found->second.rests_since = now;
  context_.network.send(id, Lane::kGateway, rest);
}

// A replica hears a complaint once half of that time has passed.
void Gateways::rouse(Time now) {
  for (auto& [id, gateway] : gateways_) {
    const std::optional<Time> since = std::exchange(gateway.rests_since, std::nullopt);
    if (!since) continue;
    gateway.heard = std::min(gateway.heard, std::max(*since, now - kOutOfReachAfter / 2));
    gateway.owed_answer = true;
  }
}

bool Gateways::are_idle(Time now) const {
  return fed_.empty() && std::ranges::all_of(gateways_, [&](const auto& one) {
           const Gateway& gateway = one.second;
           return gateway.connected && gateway.input.size() == 0 &&
                  now - gateway.heard < kGatewayAbsentAfter && gateway.output_sent >= gateway.released.output;
         });
}

}  // namespace ccr::protocol
