#include "copy/wait_watch.h"

#include <gmock/gmock.h>

#include "copy/guest_load.h"

namespace ccr::copy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr protocol::GatewayId kGateway = 7;

class Waiting : public testing::Test {
 protected:
  Waiting() {
    send_input(0);
    hear({});
    pass(5s);
  }

  void send_input(size_t bytes) {
    watch.on_message(kGateway, protocol::Input{.offset = sent, .events = Blob::copy_of(Bytes(bytes))}, now);
    sent += bytes;
  }
  void hear(protocol::Waits waits) {
    waits.gateway = "g1";
    watch.on_message(kGateway, waits, now);
  }
  void progress() {
    watch.on_progress(last, released, [this](protocol::GatewayId) { return consumed; }, now);
  }
  void consume() {
    consumed = sent;
    ++last;
    progress();
  }
  void release() {
    released = last;
    progress();
  }
  void pass(Duration duration) {
    for (const Time end = now + duration; now < end;) {
      now += std::min<Duration>(100ms, end - now);
      if (!frozen) send_input(0);
      for (std::string& event : watch.look(circumstances, now)) events.push_back(std::move(event));
    }
  }
  void round_trip(Duration in_guest, Duration at_replicas) {
    send_input(100);
    pass(in_guest);
    consume();
    pass(at_replicas);
    release();
  }

  Time now = Time(1h);
  WaitWatch watch{now};
  WaitWatch::Circumstances circumstances;
  bool frozen = false;
  uint64_t sent = 0;
  uint64_t consumed = 0;
  protocol::Index last = 0;
  protocol::Index released = 0;
  std::vector<std::string> events;
};

TEST_F(Waiting, TimesEachReplicaAndCountsTheLast) {
  const protocol::Member standby{.id = 1, .role = protocol::Role::kStandby, .host = "a"};
  const protocol::Member witness{.id = 2, .role = protocol::Role::kWitness, .host = "b"};
  const auto commit = [&](size_t bytes, const protocol::Member& first, const protocol::Member& second) {
    const auto hold = [&](protocol::Index by_first, protocol::Index by_second) {
      watch.on_held(first, by_first, now);
      watch.on_held(second, by_second, now);
    };
    send_input(bytes);
    hold(last, last);
    consume();
    now += 1ms;
    hold(last, last - 1);
    progress();
    now += 7ms;
    hold(last, last);
    release();
  };
  commit(300, standby, witness);
  commit(100, witness, standby);

  const std::vector<control::AckReport> acks = watch.report(now).acks;
  ASSERT_EQ(acks.size(), 2);
  EXPECT_EQ(std::tie(acks[0].host, acks[0].bytes, acks[0].last_bytes), std::tuple("a", 400, 100));
  EXPECT_EQ(std::tie(acks[1].host, acks[1].bytes, acks[1].last_bytes), std::tuple("b", 400, 300));
  EXPECT_NEAR(acks[0].time.p50_us, 1000, 125);
  EXPECT_NEAR(acks[1].time.p50_us, 8000, 1000);

  watch.on_held(standby, last, now);
  progress();
  EXPECT_THAT(watch.report(now).acks, ElementsAre(testing::Field(&control::AckReport::host, "a")));
}

TEST_F(Waiting, IsSplitByStage) {
  round_trip(300us, 700us);
  hear({.p50_us = 1500, .p99_us = 2000});
  const control::WaitReport report = watch.report(now);
  EXPECT_EQ(report.reply.p99_us, 2000);
  EXPECT_NEAR(report.guest.p99_us, 300, 40);
  EXPECT_NEAR(report.replicas.p50_us, 700, 90);
  EXPECT_NEAR(report.network_p50_us, 500, 130);
  EXPECT_EQ(report.oldest_us, 0);
}

TEST_F(Waiting, OfUnderASecondIsNoEvent) {
  round_trip(500ms, 400ms);
  hear({.longest_us = 950'000});
  pass(1s);
  EXPECT_THAT(events, IsEmpty());
  EXPECT_THAT(watch.report(now).long_waits, IsEmpty());
}

TEST_F(Waiting, ForACallbackIsSeenWhileItRunsAndForTenSecondsAfter) {
  circumstances = {.guest_busy_share = 1, .running_callback = 1s, .restraint = "a full link"};
  send_input(100);
  pass(1100ms);
  EXPECT_THAT(events, ElementsAre(HasSubstr("for the guest: one callback")));
  EXPECT_EQ(watch.report(now).oldest_us, 1'100'000);
  pass(1500ms);
  consume();
  release();
  pass(200ms);
  hear({.longest_us = 2'601'000});
  pass(9s);
  EXPECT_EQ(events.size(), 1);
  EXPECT_EQ(watch.report(now).long_waits.at(0).longest_us, 2'601'000);
  pass(2s);
  EXPECT_THAT(watch.report(now).long_waits, IsEmpty());
  EXPECT_EQ(watch.report(now).long_wait_counts.at("guest"), 1);
}

TEST_F(Waiting, ForReplicasNamesThem) {
  round_trip(100ms, 1200ms);
  EXPECT_THAT(events, ElementsAre(HasSubstr("for the replicas")));
}

TEST_F(Waiting, ForAGuestThatIsHeldBackNamesWhatHoldsIt) {
  circumstances.restraint = "a full link";
  round_trip(1200ms, 1ms);
  EXPECT_THAT(events, ElementsAre(HasSubstr("for the replicas: a full link")));
}

TEST_F(Waiting, BehindAFullWindowBlamesTheStageThatHoldsIt) {
  circumstances.guest_busy_share = 1;
  round_trip(200ms, 2ms);
  hear({.longest_us = 203'000, .unread_us = 1'500'000, .window_full = true});
  pass(100ms);
  EXPECT_THAT(events, ElementsAre(HasSubstr("for the guest: it is busy 100%")));
}

TEST_F(Waiting, ThatThePrimaryDidNotSeeIsOnTheWay) {
  hear({.longest_us = 1'500'000});
  pass(100ms);
  hear({.longest_us = 1000, .unread_us = 1'500'000});
  pass(100ms);
  hear({.longest_us = 6'000'000});
  pass(100ms);
  EXPECT_THAT(events,
              ElementsAre(HasSubstr("for the network"), HasSubstr("for the gateway: gateway g1 reads"),
                          HasSubstr("for the failover")));
}

TEST_F(Waiting, BehindAFrozenGatewayLastsUntilItsLinkEnds) {
  frozen = true;
  pass(60s);
  EXPECT_THAT(events, ElementsAre(HasSubstr("for the gateway: gateway g1 is frozen")));
  EXPECT_EQ(watch.report(now).long_waits.size(), 1);
  watch.on_link_lost(kGateway);
  pass(11s);
  EXPECT_THAT(watch.report(now).long_waits, IsEmpty());
}

TEST_F(Waiting, BlamesNoGatewayForThePrimarysOwnStall) {
  now += 3s;
  EXPECT_THAT(watch.look(circumstances, now), IsEmpty());
}

TEST(GuestLoad, CountsALongCallbackWhileItRunsAndOnlyOnce) {
  GuestLoad load;
  Time now(1h);
  channel::GuestCounters counters;
  for (int sample = 0; sample < 30; ++sample, ++counters.turns, counters.busy += 25ms)
    load.sample(counters, now += 100ms);
  EXPECT_NEAR(load.busy_share(), 0.25, 0.01);

  counters.in_callback = true;
  for (int sample = 0; sample < 26; ++sample) load.sample(counters, now += 100ms);
  EXPECT_NEAR(load.busy_share(), 1, 0.01);
  EXPECT_EQ(load.longest_callback(now), 2500ms);

  counters = {.busy = counters.busy + 2510ms, .longest_callback = 2510ms, .turns = counters.turns + 1};
  load.sample(counters, now += 100ms);
  EXPECT_LT(load.busy_share(), 0.9);
  EXPECT_EQ(load.longest_callback(now), 2510ms);
  for (int sample = 0; sample < 101; ++sample) load.sample(counters, now += 100ms);
  EXPECT_EQ(load.longest_callback(now), 0ns);
}

}  // namespace
}  // namespace ccr::copy
