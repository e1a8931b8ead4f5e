// Servers whose threads wait by spinning. tests/posix/spin-speed times them.
#include <gmock/gmock.h>

#include <fstream>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

class Spinning : public ::testing::TestWithParam<std::string> {
 protected:
  void exchange_lines(int count) {
    for (std::string& reply = host_.received[ServerHost::kClient]; count-- > 0; reply.clear()) {
      host_.tell("\n");
      host_.run_until([&] { return reply.ends_with('\n'); });
      ASSERT_EQ(reply, std::to_string(++lines_) + "\n");
    }
  }

  // Far more turns than the longest epoch has.
  void await_turns_with_no_epoch() {
    constexpr uint64_t kTurns = 500;
    uint64_t epochs = 0, turns = 0;
    host_.run_until([&] {
      const uint64_t now = host_.guest().counters().idle_turns;
      if (std::exchange(epochs, host_.epochs) != host_.epochs || turns == 0) turns = now;
      return now >= turns + kTurns;
    });
  }

  // Had the answer to the first line ended the epoch, the second would crash each successor, and halt it.
  void undo_crash(const std::string& bad_line) {
    exchange_lines(20);
    await_turns_with_no_epoch();
    host_.close_epoch();
    for (int attempt = 0; attempt < 2; ++attempt) {
      host_.tell("\n" + bad_line + "\n");
      const channel::Crash crash = host_.run_until_crash();
      EXPECT_EQ(crash.event, EventKind::kData);
      EXPECT_EQ(crash.connection, ServerHost::kClient);
      host_.run_until([&] { return host_.guest().stopped(); });
      ASSERT_TRUE(host_.guest().roll_back());
      ASSERT_EQ(host_.received[ServerHost::kClient], "");
      host_.restart();
    }
    exchange_lines(1);
  }

  ServerHost host_{{.program = kServer, .arguments = {"", "stages_" + GetParam()}}};
  int lines_ = 0;
};

TEST_P(Spinning, AnIdleServerClosesNoEpochsAndLosesNothing) {
  for (int round = 0; round < 2; ++round) {
    exchange_lines(100);
    await_turns_with_no_epoch();
    host_.fail_over_at_rest();
  }
  exchange_lines(1);
}

TEST_P(Spinning, ACrashInALaterStageIsUndoneWithItsRequest) { undo_crash("x"); }
TEST_P(Spinning, SoIsOneAfterLongWork) { undo_crash("X"); }

TEST_P(Spinning, WorkWithoutEndHoldsNoReplyForGood) {
  exchange_lines(20);
  host_.tell("\nendless\n");
  host_.run_until([&] { return host_.received[ServerHost::kClient] == "21\n"; });
}

// With turns as long as Linux's tick, each line would cost a spinner milliseconds.
TEST_P(Spinning, ALineCostsLittleCpu) {
  exchange_lines(20);
  std::vector<Duration> costs;
  for (int line = 0; line < 101; ++line) {
    const Duration before = host_.guest().counters().busy;
    exchange_lines(1);
    costs.push_back(host_.guest().counters().busy - before);
  }
  std::ranges::sort(costs);
  EXPECT_LT(costs[costs.size() / 10], 1ms);
}

INSTANTIATE_TEST_SUITE_P(Waits, Spinning, ::testing::Values("pause", "load", "clock", "poll", "yield"),
                         [](const auto& wait) { return wait.param; });

TEST(WatchingTheClock, MayBeWorkAndSoGetsNoNaps) {
  ServerHost host({.program = kServer, .arguments = {"", "stages_clock"}});
  const auto naps_after = [&](uint64_t turns) {
    host.run_until([&] { return host.guest().counters().idle_turns >= turns; });
    std::ifstream status(fmt::format("/proc/{}/status", host.guest().pid()));
    for (std::string word; status >> word && word != "voluntary_ctxt_switches:";) continue;
    int64_t naps = -1;
    status >> naps;
    return naps;
  };
  const int64_t before = naps_after(500);
  ASSERT_GE(before, 0);
  EXPECT_LT(naps_after(2500) - before, 200);
}

TEST(ASpinnerThatARequestStarts, HoldsUpNoOtherInput) {
  ServerHost host;
  host.tell("start_a_spinner\n");
  host.tell("\n");
  EXPECT_THAT(host.await_notes(ServerHost::kClient), ::testing::EndsWith("soon\n"));
}

TEST(Pinning, SucceedsOnAnyCore) {
  ServerHost host;
  EXPECT_EQ(host.play("pin_and_lock"),
            "sched_setaffinity(0, sizeof cores, &cores) = EINVAL\n"
            "sched_setaffinity(0, sizeof cores, &cores) = 0\n"
            "mlockall(MCL_CURRENT | MCL_FUTURE) = 0\n"
            "mlockall(MCL_ONFAULT) = EINVAL\n");
  EXPECT_THAT(host.refusals(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace ccr::testing
