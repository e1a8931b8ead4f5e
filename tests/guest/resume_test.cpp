#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "channel/shared.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

TEST(Resume, OrdinaryCodeCannotTell) {
  const TestOptions options{.program = "ccr-ordinary-guest", .arguments = {"ordinary", "first argument"}};
  TestHost steady(options);
  TestHost failing(options);
  EXPECT_THAT(failing.read_log(), HasSubstr("constructed"));
  for (int step = 1; step <= 8; ++step) {
    failing.fail_over();
    const std::string answer = failing.ask("next");
    EXPECT_EQ(answer, steady.ask("next"));
    EXPECT_THAT(answer, HasSubstr(fmt::format("rows {} bytes {}", step, step * 3000)));
    EXPECT_THAT(answer, HasSubstr("first argument yes"));
    const std::string log = failing.read_log();
    EXPECT_THAT(log, HasSubstr(fmt::format("step {}\n", step)));
    EXPECT_THAT(log, Not(HasSubstr("constructed")));
    ASSERT_THAT(failing.differences(), IsEmpty());
  }
}

TEST(Resume, AStandbyTracksPagesThatWereWrittenAndFreedWhileItWasParked) {
  TestHost host;
  host.ask("take 1000000 50");
  auto standby = host.park(host.mirror());
  host.run_until([&] { return standby->ready(); });
  host.ask("release");
  host.run_until([&] { return host.mirror().resident_pages().size() < 2500; });
  host.ask("scribble 1 500");
  host.fail_over(std::move(standby));
  host.ask("scribble 2 500");
  EXPECT_EQ(host.ask("take 1000000 50"), "50");
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Resume, AStandbyThatIsParkedDuringAFillIsReadyOnlyAfterIt) {
  TestHost host;
  host.ask("take 1000000 50");
  const BlockNumber blocks = host.mirror().page_count() / kPagesPerBlock;
  auto standby = host.park(host.mirror(), blocks);
  for (const BlockNumber unfilled : {blocks - 2, blocks / 2, 1U}) {
    standby->set_unfilled_blocks(unfilled);
    host.run_for(50ms);
    EXPECT_FALSE(standby->ready());
  }
  standby->set_unfilled_blocks(0);
  host.run_until([&] { return standby->ready(); });
  host.fail_over(std::move(standby));
  host.ask("scribble 2 500");
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Resume, ParkingAllocatesNothing) {
  TestHost host;
  const std::vector<PageNumber> resident = host.mirror().resident_pages();
  const auto standby = host.park(host.mirror());
  host.run_until([&] { return standby->ready(); });
  EXPECT_EQ(host.mirror().resident_pages(), resident);
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Resume, AnEmptyImageIsRefused) {
  TestHost host;
  host.mirror().clear(0, host.mirror().page_count());
  host.fail_over();
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("holds no checkpoint"));
}

TEST(Resume, TheTimerAndTheClockCarryOn) {
  TestHost host;
  const uint64_t before = std::stoull(host.ask("now"));
  host.guest().set_pacing({.one_event_per_epoch = true});
  host.ask("after 300000000 now");
  host.fail_over();
  host.run_until([&] { return !host.received[TestHost::kClient].empty(); });
  EXPECT_GE(std::stoull(host.received[TestHost::kClient]), before + 300000000);
}

TEST(RollBack, UndoesTheCallbackThatCrashed) {
  TestHost host;
  host.ask("scribble 1 100");
  host.guest().set_pacing({.max_epoch = 1h, .fixed = true});
  for (const char* command : {"scribble 2 100", "churn 1 100", "poke 8"}) host.tell(command);
  host.run_until_crash();
  EXPECT_THAT(host.differences(), Not(IsEmpty()));
  ASSERT_TRUE(host.guest().roll_back());
  EXPECT_THAT(host.differences(), IsEmpty());
  host.restart();
  host.ask("scribble 3 100");
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(RollBack, RefusesALiveGuestAndAPartlyStreamedEpoch) {
  TestHost host;
  EXPECT_FALSE(host.guest().roll_back());
  host.guest().set_pacing({.max_epoch = 1h, .fixed = true});
  host.tell("take 100000000 1");
  host.tell("poke 8");
  host.run_until_crash();
  host.drain();
  EXPECT_FALSE(host.guest().roll_back());
}

TEST(RollBack, RefusesAnEpochThatLeftPagesOpenThoughItPublishedNoChange) {
  TestHost host;
  host.ask(fmt::format("take {} 1", 3 * channel::kPoolPages * kPageSize));
  host.on_chunk = [](const channel::Chunk& chunk) { EXPECT_FALSE(chunk.changes_pages); };
  host.tell("retouch-and-abort");
  host.run_until_crash();
  host.drain();
  EXPECT_THAT(host.differences(), Not(IsEmpty()));
  EXPECT_FALSE(host.guest().roll_back());
}

TEST(RollBack, IsRightWhereverTheGuestIsKilled) {
  std::mt19937 random(1);
  int rolled_back = 0;
  for (int run = 0; run < 8; ++run) {
    TestHost host({.arguments = {"guest", "take 100000 100"}});
    host.tell("release");
    for (int kill = 0; kill < 15; ++kill) {
      host.close_epoch();
      host.guest().set_pacing({.busy_epoch = 100us});
      for (int step = 0; step < 100; ++step) {
        host.tell(fmt::format("{} {} 1", step % 2 == 0 ? "scribble" : "churn", random()));
      }
      std::this_thread::sleep_for(std::chrono::microseconds(random() % 2000));
      host.guest().stop();
      while (!host.guest().stopped()) ::sched_yield();
      while (must(host.guest().peek())) host.drain();
      EXPECT_FALSE(host.guest().check(Clock::now()));
      if (!host.guest().roll_back()) break;
      ++rolled_back;
      ASSERT_THAT(host.differences(), IsEmpty()) << "run " << run << ", kill " << kill;
      host.restart();
    }
  }
  EXPECT_GT(rolled_back, 8);
}

}  // namespace
}  // namespace ccr::testing
