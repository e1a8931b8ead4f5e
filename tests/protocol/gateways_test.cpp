// A primary's two gateways, with the test in their place and in the guest's.
#include "protocol/streams/gateways.h"

#include <gtest/gtest.h>

#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

class GatewayPair : public testing::Test, IdleEnvironment {
 protected:
  // Each is its slot too.
  static constexpr GatewayId kFirst = 1;
  static constexpr GatewayId kSecond = 2;

  GatewayPair() {
    for (const GatewayId id : {kFirst, kSecond}) gateways.on_hello(id, {.term = 1}, now_);
    run_for(10ms);
  }

  // Both gateways are heard throughout.
  void run_for(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 10ms) {
      for (const GatewayId id : {kFirst, kSecond})
        gateways.on_input(id, {1, sent_[id], confirmed[id], {}}, now_);
      gateways.tick(true, false, now_);
      gateways.feed_guest(false, now_);
    }
  }
  void receive(GatewayId id, const Event& event) {
    Bytes events;
    append_event(events, event);
    gateways.on_input(id, {1, sent_[id], confirmed[id], Blob::copy_of(events)}, now_);
    sent_[id] += events.size();
    run_for(10ms);
  }
  void release_events(std::initializer_list<Event> events) {
    Bytes output;
    for (const Event& event : events) append_event(output, event);
    release(gateways.take_updates(output, fed));
  }
  void release_mebibytes(GatewayId id, size_t count) {
    release(std::vector(count, StreamUpdate{.gateway = id, .slot = id, .output = Blob(Bytes(kMiB))}));
  }
  bool guest_pauses() const { return gateways.output_backlogged(now_); }

 private:
  static Record record() {
    Record record{.term = 1};
    record.spec.streams = StreamKind::kPaced;
    record.spec.port = 8000;
    record.spec.port_map = {{8000, 80}, {9000, 90}};
    return record;
  }
  void release(const std::vector<StreamUpdate>& updates) {
    for (const StreamUpdate& update : updates) streams_.apply(update);
    gateways.end_epoch(++index_);
    gateways.release(index_);
    run_for(10ms);
  }
  bool push_event(const Event& event) override {
    if (event.kind == EventKind::kRoute) route = event.connection >> kSlotShift;
    last_fed = {event.kind, event.kind == EventKind::kOpen ? Arrival::read(event.data).mapping.inner : 0};
    ++fed;
    return true;
  }
  void send(PeerId to, Lane, const Message& message) override {
    if (std::holds_alternative<Refusal>(message)) refused.insert(to);
  }

  Time now_ = Time() + 1h;
  Index index_ = 0;
  std::map<GatewayId, uint64_t> sent_;
  Streams streams_;
  const Member self_{9, Role::kPrimary};
  RecordKeeper keeper_{*this, self_, record(), 1};

 protected:
  Gateways gateways{{*this, *this, keeper_, self_}, 1, streams_, {}, false, now_};
  std::map<GatewayId, uint64_t> confirmed;
  std::set<GatewayId> refused;
  uint64_t fed = 0;
  std::pair<EventKind, int> last_fed;  // and the inner port of an arrival
  GatewayId route = 0;
};

TEST_F(GatewayPair, TheGuestWaitsForOutputThatTheDisksCannotKeepUntilItsGatewayIsRetired) {
  gateways.set_most_unconfirmed_bytes(8 * kMiB);
  receive(kSecond, {EventKind::kData, 1, as_bytes("x")});
  release_mebibytes(kFirst, 8);
  EXPECT_FALSE(guest_pauses());
  release_mebibytes(kFirst, 1);
  run_for(4s);
  EXPECT_TRUE(guest_pauses());
  run_for(2s);
  EXPECT_EQ(refused, std::set{kFirst});
  EXPECT_FALSE(guest_pauses());
}

TEST_F(GatewayPair, OnlyThePrimarysRecordSaysWhereAPortLeadsAndWhetherItIsOpen) {
  ConnectionId connection = 0;
  const auto arrive = [&](PortMapping mapping) {
    Bytes data;
    Arrival{"192.0.2.1:5555", mapping}.write(data);
    receive(kFirst, {EventKind::kOpen, ++connection, data});
    return last_fed;
  };
  EXPECT_EQ(arrive({9000, 0}), std::pair(EventKind::kOpen, 90));
  EXPECT_EQ(arrive({9000, 80}), std::pair(EventKind::kOpen, 90));
  EXPECT_EQ(arrive({}).first, EventKind::kAbort);
  EXPECT_EQ(arrive({9666, 80}).first, EventKind::kAbort);

  Bytes close;
  append_event(close, {EventKind::kClose, kFirst << kSlotShift | connection, {}});
  const Blob output = gateways.take_updates(close, fed).at(0).output;
  ByteView events = output.view();
  EXPECT_EQ(take_event(events).value_or(Event()).kind, EventKind::kBroken);
}

TEST_F(GatewayPair, EachHasAStreamFromItsFirstGreetingSoThatARestoreWaitsForIt) {
  EXPECT_EQ(gateways.take_updates({}, fed).size(), 2U);
  EXPECT_TRUE(gateways.take_updates({}, fed).empty());
}

class SlowGateway : public GatewayPair {
 protected:
  bool is_fed(GatewayId id) {
    const uint64_t before = fed;
    receive(id, {EventKind::kData, 1, as_bytes("request")});
    return fed > before;
  }
};

TEST_F(SlowGateway, DelaysOnlyItsOwnClients) {
  ASSERT_TRUE(is_fed(kFirst));
  release_mebibytes(kSecond, 20);
  run_for(100ms);
  for (int seconds = 0; seconds < 20; ++seconds) {
    ASSERT_FALSE(guest_pauses());
    ASSERT_TRUE(is_fed(kFirst));
    ASSERT_FALSE(is_fed(kSecond));
    run_for(1s);
  }
  confirmed[kSecond] = 4 * kMiB;
  EXPECT_TRUE(is_fed(kSecond));
  EXPECT_FALSE(gateways.holds_input());
  EXPECT_TRUE(refused.empty());
}

TEST_F(SlowGateway, PacesAGuestThatServesNobodyElse) {
  for (const size_t mebibytes : {20, 300}) {
    release_mebibytes(kSecond, mebibytes);
    run_for(20s);
    EXPECT_TRUE(guest_pauses());
  }
  EXPECT_TRUE(refused.empty());
}

TEST_F(SlowGateway, HasItsInputFedThoughATimerOutrunsIt) {
  ASSERT_TRUE(is_fed(kFirst));
  release_mebibytes(kSecond, 20);
  release_mebibytes(kSecond, 20);
  confirmed[kSecond] = 4 * kMiB;
  EXPECT_TRUE(is_fed(kSecond));
  EXPECT_FALSE(is_fed(kSecond));
}

TEST_F(SlowGateway, IsRetiredOnlyIfItTakesNothingAndNoMoreCanBeKept) {
  ASSERT_TRUE(is_fed(kFirst));
  release_mebibytes(kSecond, 300);
  for (int steps = 0; steps < 5; ++steps) {
    confirmed[kSecond] += kMiB;
    run_for(4s);
    EXPECT_TRUE(guest_pauses());
  }
  EXPECT_TRUE(refused.empty());
  run_for(1100ms);
  EXPECT_EQ(refused, std::set{kSecond});
  EXPECT_FALSE(guest_pauses());
}

class Redial : public GatewayPair {
 protected:
  Event next_dial(std::string_view destination) {
    return {EventKind::kConnect, route << kSlotShift | kOutboundBit | ++dials_, as_bytes(destination)};
  }
  bool connects(std::string_view destination, GatewayId admitted) {
    const Event dial = next_dial(destination);
    const bool has_way = route == admitted;
    release_events({dial});
    receive(route,
            {has_way ? EventKind::kOpen : EventKind::kClose, guests_id(dial.connection), as_bytes("data")});
    release_events({{EventKind::kClose, dial.connection, {}}});
    return has_way;
  }
  GatewayId other() const { return route == kFirst ? kSecond : kFirst; }

 private:
  uint64_t dials_ = 0;
};

TEST_F(Redial, GoesThroughAnotherGatewayAndStaysWhereItConnects) {
  for (int round = 0; round < 20; ++round) {
    const GatewayId admitted = other();
    ASSERT_FALSE(connects("bank:1", admitted));
    ASSERT_TRUE(connects("bank:1", admitted));
    ASSERT_TRUE(connects("bank:1", admitted));
  }
}

TEST_F(Redial, FindsAWayToEachOfTwoDestinationsThatAreTriedInTurn) {
  const GatewayId to_main = other(), to_fallback = route;
  bool reached_main = false, reached_fallback = false;
  for (int round = 0; round < 10; ++round) {
    reached_main |= connects("main:1", to_main);
    reached_fallback |= connects("fallback:1", to_fallback);
  }
  EXPECT_TRUE(reached_main && reached_fallback);
}

TEST_F(Redial, FindsAWayThoughTheOtherDestinationIsDown) {
  const GatewayId admitted = other();
  for (int round = 0; !connects("main:1", admitted); ++round) {
    ASSERT_LT(round, 10);
    connects("down:1", 0);
  }
}

TEST_F(Redial, GoesThroughAnotherGatewayIfTheGuestGaveUp) {
  const GatewayId expected = other();
  const Event dial = next_dial("bank:1");
  release_events({dial});
  release_events({{EventKind::kClose, dial.connection, {}}});
  EXPECT_EQ(route, expected);
}

TEST_F(Redial, KeepsItsGatewayIfTheGuestNeverWaited) {
  const GatewayId expected = route;
  const Event dial = next_dial("bank:1");
  release_events({dial, {EventKind::kClose, dial.connection, {}}});
  EXPECT_EQ(route, expected);
}

}  // namespace
}  // namespace ccr::protocol
