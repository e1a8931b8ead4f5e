// What Blame asks about the connections whose input may have crashed the guest (R10).
#include <algorithm>
#include <ranges>

#include "protocol/streams/gateways.h"

namespace ccr::protocol {

std::optional<GatewayId> Gateways::gateway_of(ConnectionId connection) const {
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.slot == connection >> kSlotShift) return id;
  }
  return std::nullopt;
}

// A gateway and its orphan share a slot until the epoch of its retirement ends.
GatewayId Gateways::last_owner_of(ConnectionId connection) const {
  const GatewayId orphan = orphan_of(connection >> kSlotShift);
  return gateways_.contains(orphan) ? orphan : gateway_of(connection).value_or(orphan);
}

ConnectionId Gateways::id_of(const Poison& poison) const {
  return gateways_.at(poison.gateway).slot << kSlotShift | poison.connection;
}

const Poison* Gateways::find_poison(GatewayId id, ConnectionId connection) const {
  for (const Poison& poison : context_.record().crash.poisoned | std::views::reverse) {
    if (poison.gateway == id && poison.connection == connection) return &poison;
  }
  return nullptr;
}

bool Gateways::owes_abort(const Poison& poison) const {
  return gateways_.contains(poison.gateway) && !aborted_.contains({poison.gateway, poison.connection});
}

// A gateway opens its clients' connections in the order of their ids. No input opens one that was dialled.
bool Gateways::is_spent(const Poison& poison) const {
  const auto found = gateways_.find(poison.gateway);
  if (found == gateways_.end()) return streams_.is_retired(poison.gateway);
  if (poison.gateway == address_id_)
    return !owes_abort(poison) && address_ != nullptr && !address_->knows(poison.connection);
  return !owes_abort(poison) && (found->second.closing || is_outbound(poison.connection) ||
                                 found->second.newest >= poison.connection);
}

// An abort that shared its epoch with the next crash would be undone by it.
bool Gateways::careful() const {
  const auto has_resent_input = [](const auto& one) { return one.second.consumed < one.second.resent_until; };
  return after_crash_ && (aborts_in_flight_ > 0 || std::ranges::any_of(gateways_, has_resent_input));
}

std::optional<Poison> Gateways::input_under_test() const {
  if (!careful() || fed_.empty() || fed_.front().connection == kNoConnection) return std::nullopt;
  return Poison{fed_.front().gateway, fed_.front().connection, is_any_close(fed_.front().kind)};
}

}  // namespace ccr::protocol
