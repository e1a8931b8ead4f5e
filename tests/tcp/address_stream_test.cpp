// What a successor's stream makes of the records that it inherits.
#include "protocol/streams/address_stream.h"

#include <gtest/gtest.h>

namespace ccr::protocol {
namespace {

// The peer answers, or not, through its gate alone.
struct QuietSocket final : tcp::Socket {
  explicit QuietSocket(tcp::Gate& gate) : shared(gate) {}
  tcp::Gate& gate() override { return shared; }
  Transfer read(std::span<uint8_t> /*into*/) override { return {.error = EAGAIN}; }
  Transfer write(ByteView bytes) override { return {bytes.size()}; }
  uint64_t count_unacknowledged() override { return 0; }

  tcp::Gate& shared;
};

struct Successor : testing::Test, tcp::Kernel, AddressEnvironment {
  Result<std::unique_ptr<tcp::Socket>> open_socket(ConnectionId /*id*/, const tcp::Handshake& /*handshake*/,
                                                   const tcp::Gate& initial) override {
    return std::make_unique<QuietSocket>(gate = initial);
  }
  void send(const tcp::Segment& /*segment*/, Recipient /*recipient*/) override {}
  bool can_reach(const tcp::Ip& /*ip*/) override { return true; }
  void announce() override {}
  void answer(const tcp::Neighbour& /*neighbour*/) override {}
  uint64_t random() override { return 1; }
  void resolve(ConnectionId /*dial*/, const std::string& /*destination*/) override {}
  bool is_dead(const tcp::Connection& /*socket*/) override { return false; }
  void warn(const std::string& /*text*/) override {}

  // The guest has heard of one client, which has taken that much output.
  void inherit(uint64_t output, bool follows_outage) {
    tcp::ChangeWriter writer;
    writer.add({.id = 1,
                .acknowledged = output,
                .marked = output,
                .status = tcp::Status{.phase = tcp::Phase::kOpen, .was_open = true},
                .input_note = 1,
                .handshake = tcp::Handshake{{tcp::Ip::parse("10.0.0.1").value(), 5555, 9000}}});
    ASSERT_TRUE(inherited.connections.apply(writer.finish()));
    record.spec.streams = StreamKind::kPaced;
    stream.emplace(*this, record, inherited);
    stream->use(service.emplace(*this, *stream, inherited.connections, 1460, now));
    if (follows_outage) stream->begin_probing();
    stream->release(1, now);
    stream->end_release(0);
    service->start(now);
  }
  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += 10ms) {
      service->tick(now);
      stream->serve(now);
    }
  }

  Time now{1h};
  Record record;
  Stream inherited;
  tcp::Gate gate{};
  std::optional<AddressStream> stream;
  std::optional<tcp::Service> service;
};

TEST_F(Successor, GivesTheCreditThatTheGuestHasNotConsumed) {
  inherit(kOutputWindowOfClient, false);
  run_for(20ms);
  ASSERT_GT(stream->unconsumed_input().size(), 0);
  const Blob input = stream->unconsumed_input().piece_at(0);
  ByteView events = input.view();
  const Event event = take_event(events).value();
  EXPECT_EQ(event.kind, EventKind::kCredit);
  EXPECT_EQ(number_in(event.data), kOutputWindowOfClient);
}

TEST_F(Successor, KeepsAPeerThatAnswersAfterAnOutageButResendsLate) {
  inherit(0, true);
  tcp::Header answer{.seq = gate.ack_limit + 100, .ack = gate.first_unacked, .flags = tcp::kAck};
  pass_arriving(&gate, &answer);
  run_for(30s);
  EXPECT_FALSE(stream->is_probing());
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kOpen);
}

TEST_F(Successor, EndsOneThatDoesNotAnswer) {
  inherit(0, true);
  run_for(30s);
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kReset);
}

}  // namespace
}  // namespace ccr::protocol
