#include "pacing/timer_slack.h"

#include <gtest/gtest.h>

namespace ccr::pacing {
namespace {

class Slack : public testing::Test {
 protected:
  // In one second, of a loop that wants one every 2 ms.
  int count_wakes(Duration lateness, bool is_in_crowd) {
    int wakes = 0;
    for (const Time end = due_ + 1s; due_ < end; ++wakes) {
      const Time woke = due_ + lateness;
      due_ = std::max(woke + 2ms, slack_.on_wake(due_, woke, is_in_crowd));
    }
    return wakes;
  }

  TimerSlack slack_{35ms};
  Time due_{1h};
};

TEST_F(Slack, ACrowdThatIsLateWakesSeldomUntilItIsOnTime) {
  EXPECT_NEAR(count_wakes(5ms, true), 25, 1);
  EXPECT_GT(count_wakes(50us, true), 400);
}

TEST_F(Slack, ALoneLoopKeepsItsTimers) { EXPECT_NEAR(count_wakes(5ms, false), 143, 1); }

TEST_F(Slack, AMessageNeverPutsOffATimer) {
  const Time earliest = slack_.on_wake(due_, due_ + 5ms, true);
  EXPECT_EQ(slack_.on_wake(earliest, earliest - 1ms, true), earliest);
}

}  // namespace
}  // namespace ccr::pacing
