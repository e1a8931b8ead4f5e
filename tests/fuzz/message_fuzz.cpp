// Feeds arbitrary bytes to the protocol's parsers. What parses must survive a round trip.
#include "base/event_data.h"
#include "peers/beats.h"
#include "peers/pulses.h"
#include "protocol/messages.h"
#include "protocol/streams/streams.h"

namespace ccr::protocol {
namespace {

Bytes encoded(const Message& message) {
  Bytes frame;
  encode(message, frame);
  return frame;
}

void parse(ByteView bytes) {
  if (const Result<Message> message = decode(bytes)) {
    const Bytes frame = encoded(*message);
    CCR_CHECK(encoded(decode(frame).value()) == frame);
  }
  Arrival::read(bytes);
  expand_multicast(bytes, [&](const Event& one) { CCR_CHECK(one.data.size() < bytes.size()); });
  if (const auto pulse = peers::decode_pulse(bytes))
    CCR_CHECK(peers::decode_pulse(peers::encode(*pulse)).has_value());
  if (const auto beat = peers::Beat::decode(bytes)) CCR_CHECK(peers::Beat::decode(beat->encode()) == beat);
  if (const Result<Checkpoint> checkpoint = Checkpoint::load(bytes)) {
    const Bytes saved = checkpoint->save();
    CCR_CHECK(Checkpoint::load(saved).value().save() == saved);
  }
  std::ignore = Streams::decode(Entry{.body = Blob::copy_of(bytes)});  // below, its checksum comes first
  if (Streams streams; streams.apply(Entry{.body = Blob::copy_of(bytes)}, {}) && streams.decode_output())
    CCR_CHECK(Streams::load(streams.save()).has_value());
}

}  // namespace
}  // namespace ccr::protocol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::protocol::parse({data, size});
  return 0;
}
