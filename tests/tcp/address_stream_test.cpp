// What a successor's stream makes of the records that it inherits.
#include "protocol/streams/address_stream.h"

#include <gtest/gtest.h>

#include "tests/sim/open_bug.h"

namespace ccr::protocol {
namespace {

struct QuietSocket final : tcp::Socket {
  struct Arrivals {
    size_t bytes = 0;
    bool has_fin = false;
    size_t room = SIZE_MAX;  // for output
  };
  QuietSocket(tcp::Gate& gate, Arrivals& arrived) : shared(gate), arrivals(arrived) {}
  tcp::Gate& gate() override { return shared; }
  int begin() override { return 0; }
  Transfer read(std::span<uint8_t> into) override {
    if (arrivals.bytes == 0) return {.error = arrivals.has_fin ? 0 : EAGAIN};
    const size_t count = std::min(arrivals.bytes, into.size());
    arrivals.bytes -= count;
    return {count};
  }
  Transfer write(ByteView bytes) override {
    const size_t count = std::min(arrivals.room, bytes.size());
    arrivals.room -= count;
    return {count, count == 0 ? EAGAIN : 0};
  }
  uint64_t count_unacknowledged() override { return 0; }

  tcp::Gate& shared;
  Arrivals& arrivals;
};

struct Successor : testing::Test, tcp::Kernel, AddressEnvironment {
  Result<std::unique_ptr<tcp::Socket>> open_socket(ConnectionId id, const tcp::Handshake& /*handshake*/,
                                                   const tcp::Gate& initial) override {
    return std::make_unique<QuietSocket>(gates[id] = initial, arrivals[id]);
  }
  void send(const tcp::Segment& /*segment*/, Recipient /*recipient*/) override {}
  bool can_reach(const tcp::Ip& /*ip*/) override { return true; }
  void send_unreachable(const tcp::Tuple& /*tuple*/, uint32_t seq) override { unreachable.push_back(seq); }
  void announce() override {}
  void answer(const tcp::Neighbour& /*neighbour*/) override {}
  uint64_t random() override { return 1; }
  void resolve(ConnectionId /*dial*/, const std::string& /*destination*/) override {}
  bool is_dead(const tcp::Connection& /*socket*/) override { return false; }
  void warn(const std::string& /*text*/) override {}

  // The guest has heard of those clients, which have taken that much output.
  void inherit(uint64_t output, bool follows_outage, uint16_t clients = 1) {
    tcp::ChangeWriter writer;
    for (uint16_t id = 1; id <= clients; ++id) {
      writer.add({.id = id,
                  .acknowledged = output,
                  .marked = output + stored.size(),
                  .stored = stored,
                  .status = tcp::Status{.phase = tcp::Phase::kOpen, .was_open = true},
                  .input_note = told,
                  .handshake = tcp::Handshake{{tcp::Ip::parse("10.0.0.1").value(), id, 9000}}});
    }
    ASSERT_TRUE(inherited.connections.apply(writer.finish()));
    for (const uint64_t request : requests) {
      tcp::ChangeWriter later;
      later.add({.id = 1, .consumed = request});
      ASSERT_TRUE(inherited.connections.apply(later.finish()));
    }
    record.spec.streams = streams;
    record.spec.port = port;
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
      while (stream->has_work()) stream->serve(now);
    }
  }
  void answer_probe(ConnectionId id, uint32_t unresent) {
    tcp::Gate& gate = gates.at(id);
    tcp::Header header{.seq = gate.ack_limit + unresent, .ack = gate.first_unacked, .flags = tcp::kAck};
    pass_arriving(&gate, &header);
  }
  void bring(ConnectionId id, size_t bytes, bool has_fin) {
    arrivals[id] = {bytes, has_fin};
    service->on_socket_ready(id, true, true, has_fin, false, now);
  }

  // In as many turns as that takes.
  int deliver(ByteView output) {
    int turns = 0;
    for (; !output.empty(); ++turns) {
      stream->release(epoch, now);
      output = output.subspan(stream->deliver(output));
      stream->pause_release();
    }
    return turns;
  }
  Bytes broadcast(size_t bytes, ConnectionId clients) {
    const Bytes block(40'000);
    Bytes buffer(kMaxEventData), output;
    for (size_t sent = 0; sent < bytes; sent += block.size()) {
      MulticastWriter writer(buffer.data(), block);
      for (ConnectionId id = 1; id <= clients; ++id) writer.add(id);
      append_event(output, {EventKind::kMulticast, 0, writer.take()});
    }
    return output;
  }
  void answer_probes(size_t room) {
    for (auto& [id, arrived] : arrivals) {
      answer_probe(id, 0);
      bring(id, 0, false);
      arrived.room = room;
    }
  }
  uint64_t count_taken() {
    uint64_t taken = 0;
    for (const auto& [id, gate] : gates) taken += service->find(id)->taken();
    return taken;
  }

  // The guest takes and answers all its input at once.
  std::vector<std::pair<ConnectionId, EventKind>> run_guest_for(Duration duration) {
    std::vector<std::pair<ConnectionId, EventKind>> heard;
    for (const Time end = now + duration; now < end;) {
      run_for(10ms);
      const StreamBuffer& input = stream->unconsumed_input();
      for (uint64_t offset = input.begin(); offset < input.end();) {
        const Blob piece = input.piece_at(offset);
        offset += piece.size();
        for (ByteView events = piece.view(); const std::optional<Event> event = take_event(events);) {
          heard.emplace_back(event->connection, event->kind);
          Bytes reply;
          append_event(reply, {EventKind::kData, event->connection, as_bytes("!")});
          deliver(reply);
        }
      }
      stream->on_consumed(input.end());
      stream->end_epoch(++epoch);
      stream->release(epoch, now);
      stream->end_release(input.end());
    }
    return heard;
  }

  Index epoch = 1;
  Time now{1h};
  uint16_t port = 9000;
  std::vector<uint64_t> requests;  // the sizes of those that the first has had committed
  Bytes stored;                    // for each
  StreamKind streams = StreamKind::kPaced;
  uint64_t told = 1;  // the guest knows that they are open
  std::vector<uint32_t> unreachable;
  Record record;
  Stream inherited;
  std::map<ConnectionId, tcp::Gate> gates;
  std::map<ConnectionId, QuietSocket::Arrivals> arrivals;
  std::optional<AddressStream> stream;
  std::optional<tcp::Service> service;
};

TEST_F(Successor, CountsAStallOnlyOnceItHasOfferedOutput) {
  streams = StreamKind::kPlain;
  record.spec.client_buffer_bytes = 100'000;
  stored.resize(500'000);
  inherit(0, false);
  run_for(1s);
  answer_probes(1000);
  run_for(200ms);
  EXPECT_EQ(stream->count_disconnected(), 0);
  run_for(500ms);
  EXPECT_EQ(stream->count_disconnected(), 1);
}

TEST_F(Successor, SendsNoStoredByteThatHasChanged) {
  stored.resize(500'000);
  inherit(0, false);
  ++const_cast<uint8_t&>(inherited.connections.records().at(1).output.front(300'000)[0]);
  answer_probes(kMiB);
  run_for(20ms);
  EXPECT_GT(kMiB - arrivals[1].room, 0);
  EXPECT_LE(kMiB - arrivals[1].room, 300'000);
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kReset);
}

TEST_F(Successor, SendsABroadcastInTurnsAndKeepsItOnce) {
  record.spec.client_buffer_bytes = 64 * kMiB;
  inherit(0, false, 200);
  service->set_most_stored_bytes(16 * kMiB);
  answer_probes(SIZE_MAX);
  EXPECT_GT(deliver(broadcast(8'000'000, 200)), 1);
  service->tick(now);
  EXPECT_LT(count_taken(), 8 * kMiB);
  for (int turn = 0; turn < 10'000 && service->tick(now) == now;) ++turn;
  EXPECT_EQ(count_taken(), 200 * 8'000'000ULL);
  EXPECT_EQ(service->counters().evicted, 0);
}

TEST_F(Successor, LeavesABroadcastInItsStreamForAWhileIfTheRecordsAreFull) {
  record.spec.client_buffer_bytes = 64 * kMiB;
  inherit(0, false, 20);
  service->set_most_stored_bytes(2 * kMiB);
  answer_probes(0);
  const Bytes output = broadcast(1'000'000, 20);
  deliver(output);
  std::optional<uint64_t> confirmed;
  const auto commit_for = [&](Duration duration) {
    for (const Time end = now + duration; now < end; run_for(10ms)) {
      const tcp::Changes changes = stream->end_epoch(++epoch);
      if (changes.mark) confirmed = changes.mark;
      ASSERT_TRUE(inherited.connections.apply(changes.bytes));
      ASSERT_LE(inherited.connections.held_bytes(), 2 * kMiB);
      stream->release(epoch, now);
    }
  };
  commit_for(5s);
  EXPECT_EQ(service->counters().evicted, 0);
  commit_for(10s);
  EXPECT_EQ(service->counters().evicted, 18);
  EXPECT_EQ(confirmed, output.size());
}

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
  answer_probe(1, 100);
  run_for(200s);
  EXPECT_FALSE(stream->is_probing());
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kOpen);
}

TEST_F(Successor, WaitsForAFinThatIsResentLate) {
  inherit(0, true);
  answer_probe(1, 1);
  run_for(120s);
  EXPECT_TRUE(stream->is_probing());
  bring(1, 0, true);
  run_for(20ms);
  EXPECT_FALSE(stream->is_probing());
}

TEST_F(Successor, HastensAndNamesOnlyAPeerThatHoldsTheGuest) {
  inherit(0, true, 2);
  answer_probe(1, 0);
  answer_probe(2, 100);
  run_for(90ms);
  EXPECT_TRUE(unreachable.empty());
  run_for(50ms);
  EXPECT_EQ(unreachable, std::vector{gates.at(2).ack_limit});
  EXPECT_NE(stream->why_waiting().value().find("10.0.0.1:2,"), std::string::npos);
}

TEST_F(Successor, HastensAPeerAfterAnyTakeoverUntilItHasResent) {
  inherit(0, false);
  answer_probe(1, 100);
  run_for(200ms);
  EXPECT_FALSE(unreachable.empty());
  bring(1, 100, false);
  run_for(10ms);
  unreachable.clear();
  run_for(5s);
  EXPECT_TRUE(unreachable.empty());
}

TEST_F(Successor, HastensAPeerThatMayHaveMissedAnAckBeforeItGivesThat) {
  requests = {1000, 10, 20};
  inherit(0, true);
  const tcp::Gate& gate = gates.at(1);
  EXPECT_EQ(gate.ack_limit, 1001);
  answer_probe(1, 100);
  run_for(130ms);
  EXPECT_EQ(unreachable, (std::vector<uint32_t>{1031, 1011, 1001}));
  EXPECT_EQ(gate.ack_limit, 1001);
  bring(1, 70, false);
  run_for(50ms);
  EXPECT_EQ(gate.ack_limit, 1031);
}

TEST_F(Successor, MixesBacklogs) {
  inherit(0, false, 2);
  for (const ConnectionId id : {1, 2}) {
    answer_probe(id, 0);
    bring(id, 2000, false);
  }
  const auto heard = run_guest_for(20ms);
  ASSERT_GT(heard.size(), 10);
  for (size_t i = 1; i < heard.size(); ++i) EXPECT_NE(heard[i].first, heard[i - 1].first);
}

TEST_F(Successor, TellsAnEndBehindAShutWindowBeforeOtherInputAndTheTimer) {
  streams = StreamKind::kPlain;
  inherit(0, true, 2);
  answer_probe(1, 1000);
  answer_probe(2, 0);
  bring(1, 4 * tcp::kWindow, true);
  bring(2, 1, false);
  run_for(1s);
  ASSERT_FALSE(stream->is_probing());
  EXPECT_TRUE(stream->is_telling_ends());
  const auto heard = run_guest_for(1s);
  ASSERT_GT(heard.size(), 2);
  EXPECT_EQ(heard.end()[-2], std::pair(ConnectionId{1}, EventKind::kClose));
  EXPECT_EQ(heard.back(), std::pair(ConnectionId{2}, EventKind::kData));
  EXPECT_FALSE(stream->is_telling_ends());
}

TEST_F(Successor, WaitsForAFarPeerForAsLongAsItsBacklogComesInRounds) {
  inherit(0, true);
  run_for(250ms);
  answer_probe(1, 2000);
  for (int round = 0; round < 8; ++round) {
    bring(1, 2000, false);
    run_for(300ms);
    ASSERT_TRUE(stream->is_probing()) << round;
  }
  run_for(1s);
  EXPECT_FALSE(stream->is_probing());
}

TEST_F(Successor, GoesOnThoughAFarPeerNeverPauses) {
  inherit(0, true);
  run_for(250ms);
  answer_probe(1, 2000);
  for (int round = 0; round < 25; ++round) {
    bring(1, 2000, false);
    run_for(300ms);
  }
  EXPECT_FALSE(stream->is_probing());
}

TEST_F(Successor, ShrinksNoWindowBeforeItsPeerHasAnswered) {
  inherit(0, false, 600);
  const tcp::Gate& gate = gates.at(1);
  run_for(20ms);
  EXPECT_EQ(gate.edge_limit - gate.ack_limit, tcp::kWindow);
  answer_probe(1, 30'000);
  run_for(100ms);
  EXPECT_NEAR(gate.edge_limit - gate.ack_limit, 30'000, 1000);
}

TEST_F(Successor, ServesTheOthersThoughOneBacklogNeverEnds) {
  streams = StreamKind::kPlain;
  inherit(0, true, 2);
  answer_probe(1, 1000);
  answer_probe(2, 0);
  bring(1, kGiB, false);
  bring(2, 1, false);
  EXPECT_EQ(std::ranges::count(run_guest_for(3s), std::pair(ConnectionId{2}, EventKind::kData)), 1);
}

TEST_F(Successor, GivesAReasonForAsLongAsItHoldsTheGuest) {
  inherit(0, true);
  answer_probe(1, 0);
  bring(1, 100, false);
  run_for(400ms);
  EXPECT_TRUE(stream->is_probing());
  EXPECT_TRUE(stream->why_waiting());
  run_for(200ms);
  EXPECT_FALSE(stream->why_waiting());
}

TEST_F(Successor, OpenBug5901APeerThatIgnoresIcmpHoldsTheGuest) {
  inherit(0, true);
  answer_probe(1, 100);
  run_for(10s);
  sim::expect_broken(!stream->is_probing(), "no client stops the others after an outage");
}

TEST_F(Successor, ResetsAClientWhosePortClosedBeforeTheGuestHeardOfIt) {
  told = 0;
  port = 9001;
  inherit(0, false);
  run_for(20ms);
  EXPECT_EQ(stream->input_end(), 0);
  EXPECT_EQ(service->count_open(), 0);
}

TEST_F(Successor, PassesABacklogWithoutASample) {
  inherit(0, false);
  answer_probe(1, 0);
  bring(1, 10'000, false);
  run_for(20ms);
  EXPECT_GT(stream->input_end(), 10'000);
}

TEST_F(Successor, WaitsForAFinBehindWhatIsResent) {
  inherit(0, true);
  answer_probe(1, 100);
  bring(1, 100, false);
  run_for(200ms);
  EXPECT_TRUE(stream->is_probing());
  bring(1, 100, true);
  run_for(20ms);
  EXPECT_FALSE(stream->is_probing());
}

TEST_F(Successor, EndsOneThatDoesNotAnswer) {
  inherit(0, true, 2);
  answer_probe(2, 0);
  run_for(6s);
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kReset);
  EXPECT_FALSE(stream->is_probing());
}

TEST_F(Successor, GivesAllAMinuteWhileNoneAnswers) {
  inherit(0, true, 2);
  run_for(50s);
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kOpen);
  run_for(15s);
  EXPECT_EQ(service->find(1)->phase(), tcp::Phase::kReset);
  EXPECT_FALSE(stream->is_probing());
}

}  // namespace
}  // namespace ccr::protocol
