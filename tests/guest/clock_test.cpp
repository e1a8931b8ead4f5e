#include <gtest/gtest.h>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

constexpr Duration kDay = 24h;

Duration monotonic() { return Clock::now().time_since_epoch(); }
const Duration kOffset = std::chrono::system_clock::now().time_since_epoch() - monotonic();

Duration now(TestHost& host) { return Duration(std::stoll(host.ask("now"))); }

void expect_offset(TestHost& host, Duration offset) {
  const Duration before = monotonic();
  const Duration reading = now(host);
  EXPECT_GE(reading, before + offset);
  EXPECT_LE(reading, monotonic() + offset);
}

void set_timer(TestHost& host, Duration length) {
  host.guest().set_pacing({.one_event_per_epoch = true});
  host.tell(fmt::format("after {} now", length.count()));
  host.settle();
}

// Returns what the guest read in its timer.
Duration await_timer(TestHost& host) {
  std::string& text = host.received[TestHost::kClient];
  host.run_until([&] { return !text.empty(); });
  return Duration(std::stoll(std::exchange(text, {})));
}

TEST(GuestClock, TheMachinesClockDoesNotMoveIt) {
  TestHost host({.unix_offset = kOffset});
  host.ask("wall-ahead 86400");
  expect_offset(host, kOffset);
  host.fail_over();
  expect_offset(host, kOffset);
}

TEST(GuestClock, ATimerThatIsHeldLetsAllInputGoFirst) {
  TestHost host({.unix_offset = kOffset});
  host.guest().set_pacing({.holds_timer = true});
  host.tell("after 1 now");
  for (int round = 0; round < 3; ++round) {
    host.tell("wall-ahead 0");
    host.settle();
  }
  const size_t without_timer = std::exchange(host.received[TestHost::kClient], {}).size();
  EXPECT_LT(without_timer, std::to_string(kOffset.count()).size());
  host.guest().set_pacing({});
  EXPECT_GT(await_timer(host), kOffset);
}

TEST(GuestClock, FollowsALeapForwardAtOnce) {
  TestHost host({.unix_offset = kOffset});
  host.guest().set_unix_offset(kOffset + kDay);
  expect_offset(host, kOffset + kDay);
}

TEST(GuestClock, RunsSlowUntilAnEarlierTimeCatchesUp) {
  TestHost host({.unix_offset = kOffset});
  Duration last = now(host);
  host.guest().set_unix_offset(kOffset - 10ms);
  for (int step = 0; step < 20; ++step) {
    host.run_for(10ms);
    const Duration reading = now(host);
    EXPECT_GE(reading - std::exchange(last, reading), 9ms);
  }
  expect_offset(host, kOffset - 10ms);
}

TEST(GuestClock, ATimerNeitherKeepsItAheadNorFiresEarly) {
  TestHost host({.unix_offset = kOffset});
  host.guest().set_unix_offset(kOffset - 10ms);
  for (int step = 0; step < 5; ++step) {
    const Duration before = now(host);
    set_timer(host, 40ms);
    EXPECT_GE(await_timer(host), before + 40ms);
  }
  expect_offset(host, kOffset - 10ms);
}

TEST(GuestClock, ALeapEitherWayLeavesARunningTimerAlone) {
  for (const Duration leap : {kDay, -kDay}) {
    TestHost host({.unix_offset = kOffset});
    const Time start = Clock::now();
    set_timer(host, 100ms);
    host.guest().set_unix_offset(kOffset + leap);
    await_timer(host);
    EXPECT_GE(Clock::now() - start, 100ms);
  }
}

TEST(GuestClock, CountsOnUntilItsHostKnowsTheTimeAndThenFiresWhatIsOverdue) {
  TestHost host({.unix_offset = channel::kUnknownOffset});
  host.guest().set_unix_offset(kOffset + 1h);
  const Duration before = now(host);
  set_timer(host, 12h);
  host.ask("wall-ahead 86400");
  host.fail_over();
  host.run_until([&] { return host.guest().ready(); });
  const Duration resumed = now(host);
  EXPECT_GE(resumed, before);
  host.run_for(20ms);
  EXPECT_GE(now(host), resumed + 20ms);
  EXPECT_LE(now(host), monotonic() + kOffset + 1h);
  host.run_for(20ms);
  host.guest().set_unix_offset(kOffset + kDay);
  EXPECT_GE(await_timer(host), before + 23h);
}

TEST(GuestClock, AProgramFromBeforeItIsStillAccepted) {
  Bytes elf = must(read_file(program_path("ccr-probe-guest"), kGiB));
  elf[as_text(elf).find(std::string_view("ccr\0", 4)) + 4] = 1;
  EXPECT_TRUE(channel::inspect_program(elf));
}

}  // namespace
}  // namespace ccr::testing
