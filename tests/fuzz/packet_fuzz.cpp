// Gives bytes to the readers of an address's packets and table. Since few frames have valid checksums, it
// also builds segments from them, and gives those to a primary that has connections.
#include "edge/packets.h"
#include "tests/tcp/model_host.h"

namespace ccr::edge {
namespace {

const tcp::Ip kPeer = tcp::Ip::parse("10.0.0.1").value();

void fuzz_frame(ByteView frame) {
  const Packet packet = parse_frame(frame);
  Bytes answer;
  if (const auto* ping = std::get_if<Ping>(&packet)) write_pong(answer, ping->from, *ping);
  if (const auto* question = std::get_if<Question>(&packet))
    answer_frame({.ip = question->target}, question->asker);
}

void fuzz_table(ByteView changes) {
  std::ignore = tcp::Table::load(changes);
  tcp::Table table;
  if (!table.apply(changes)) return;
  const Bytes saved = table.save().joined();
  CCR_CHECK(tcp::Table::load(saved).value().held_bytes() == table.held_bytes());
}

// Its numbers count from what the primary last said to that port.
tcp::Packet make_packet(Reader& reader, std::map<uint16_t, tcp::Header>& last_said) {
  const uint16_t port = 1 + reader.fixed<uint8_t>() % (tcp::kClosedPort - tcp::kEchoPort + 1);
  const tcp::Header& said = last_said[port];
  tcp::Segment segment{{kPeer, static_cast<uint16_t>(tcp::kEchoPort + port - 1), port},
                       {said.ack + reader.fixed<int8_t>(), said.seq + reader.fixed<int8_t>(),
                        reader.fixed<uint8_t>(), reader.fixed<uint16_t>(), reader.fixed<uint8_t>()}};
  segment.sack_words = (segment.header.flags & tcp::kSyn) != 0 ? 2 : 0;  // any options
  for (size_t i = 0; i < segment.sack_words; ++i) segment.sack[i] = reader.fixed<uint32_t>();
  Bytes frame{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 8, 0};
  write_segment(frame, kPeer, segment);
  return {std::get<tcp::Segment>(parse_frame(frame)), Bytes(segment.header.length)};
}

void fuzz_primary(Reader reader) {
  Time now(1h);
  tcp::TestCheckpoint checkpoint;
  std::map<uint16_t, tcp::Header> last_said;
  const tcp::ModelKernel::Wire wire{
      [&](const tcp::Packet& packet) { last_said[packet.segment.tuple.peer_port] = packet.segment.header; },
      [] {}};
  std::optional<tcp::ModelHost> host(std::in_place, checkpoint, wire, 1, now);
  while (reader.remaining() > 0) {
    const auto choices = reader.fixed<uint8_t>();
    if (choices == 0xff) host.emplace(checkpoint, wire, 2, now);
    if ((choices & 1) != 0) host->receive(make_packet(reader, last_said));
    if ((choices & 2) != 0 && host->guest().epochs_in_flight() > 0) host->release_epoch(now + 60ms);
    now += 1ms * (1 << (choices >> 4));
    host->kernel().tick();
    host->run();
    if ((choices & 4) == 0) continue;
    if (const auto entry = host->close_epoch_if_wanted()) checkpoint.apply(*entry);
  }
}

}  // namespace
}  // namespace ccr::edge

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ccr::ByteView input(data, size);
  ccr::edge::fuzz_frame(input);
  ccr::edge::fuzz_table(input);
  ccr::edge::fuzz_primary(ccr::Reader(input.first(std::min<size_t>(size, 1000))));
  return 0;
}
