// T8. A client's first timeout comes about when a takeover after a silence does, and its second 400 ms later.
// So a standby that expects to take over draws the address's packets to its own machine, and keeps them for
// whoever then owns the address. An AddressServer owns this.
#pragma once

#include "edge/edge.h"
#include "protocol/node.h"

namespace ccr::copy {

class PacketCatch {
 public:
  // Of a standby.
  void follow(edge::Reservation& reservation, const protocol::Node& node, Time now);
  Time due(Time now) const {
    return next_announcement_ && *next_announcement_ > now ? *next_announcement_ : Time::max();
  }

  // Of a primary, in each turn: whether it is back from so long a silence that it must claim its address
  // again.
  bool may_have_missed(Time lease_end, bool rests, Time now);

 private:
  std::optional<Time> next_announcement_;  // while it catches
  Time leased_until_ = Time::max();
};

}  // namespace ccr::copy
