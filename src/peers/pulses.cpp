#include "peers/pulses.h"

#include "base/wire.h"

namespace ccr::peers {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMaxSenderSize = 200;  // a datagram has no room for more, so such a host gets no answer

}  // namespace

Bytes encode(const AddressedPulse& addressed) {
  Bytes bytes;
  Writer writer(bytes);
  writer.fixed(kVersion);
  writer.fixed(addressed.pulse.kind);
  writer.fixed(addressed.from);
  writer.fixed(addressed.to);
  writer.varint(addressed.pulse.term);
  writer.varint(addressed.pulse.stamp);
  if (addressed.pulse.kind == protocol::Pulse::Kind::kKnock)
    writer.sized(addressed.sender.size() <= kMaxSenderSize ? as_bytes(addressed.sender) : ByteView());
  return bytes;
}

std::optional<AddressedPulse> decode_pulse(ByteView bytes) {
  using Kind = protocol::Pulse::Kind;
  Reader reader(bytes);
  const auto version = reader.fixed<uint8_t>();
  AddressedPulse addressed;
  addressed.pulse.kind = reader.fixed<Kind>();
  addressed.from = reader.fixed<protocol::CopyId>();
  addressed.to = reader.fixed<protocol::CopyId>();
  addressed.pulse.term = reader.varint();
  addressed.pulse.stamp = reader.varint();
  if (addressed.pulse.kind == Kind::kKnock) addressed.sender = as_text(reader.sized());
  if (!reader.finished() || version != kVersion || addressed.pulse.kind > Kind::kHostLosesTime)
    return std::nullopt;
  return addressed;
}

}  // namespace ccr::peers
