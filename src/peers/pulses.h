// A protocol::Pulse between two copies, as the contents of a datagram. See docs/formats/protocol.md.
#pragma once

#include <optional>

#include "protocol/messages.h"

namespace ccr::peers {

struct AddressedPulse {
  protocol::CopyId from = 0;
  protocol::CopyId to = 0;
  protocol::Pulse pulse;
};

Bytes encode(const AddressedPulse& addressed);
std::optional<AddressedPulse> decode_pulse(ByteView bytes);

}  // namespace ccr::peers
