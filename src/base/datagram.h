// A datagram that a guest publishes, as the data of a kData event on a connection that no gateway has. A host
// of 0.5.0 drops those. Guests use this too, so nothing allocates.
#pragma once

#include "base/event.h"
#include "base/wire.h"

namespace ccr {

inline constexpr ConnectionId kDatagramConnection = kOutboundBit - 1;

struct Datagram {
  static constexpr size_t kMaxPayload = 65'000;

  static Datagram read(ByteView data) {
    Reader reader(data);
    return {reader.fixed<uint8_t>(), as_text(reader.raw(reader.fixed<uint8_t>())), reader.rest()};
  }

  // Returns where the payload goes. `buffer` has kMaxEventData bytes.
  uint8_t* write_head(uint8_t* buffer) const {
    buffer[0] = hops;
    buffer[1] = static_cast<uint8_t>(destination.copy(reinterpret_cast<char*>(buffer + 2), UINT8_MAX));
    return buffer + 2 + buffer[1];
  }

  uint8_t hops = 0;              // if it is multicast
  std::string_view destination;  // as --publish lists it, or empty for each of those
  ByteView payload{};
};

}  // namespace ccr
