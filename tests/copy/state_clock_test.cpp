#include "copy/state_clock.h"

#include <gtest/gtest.h>

#include "host/report_lapses.h"

namespace ccr::copy {
namespace {

TEST(StateClock, CountsEveryLapseButOneLateHeartbeat) {
  using enum StateClock::State;
  Time now{};
  StateClock clock(now);
  const auto stay = [&](StateClock::State state, Duration time) {
    for (const Time end = now + time; now < end; now += 5ms) clock.on_state(state, now);
  };
  stay(kProtected, 1s);
  stay(kHolding, protocol::kHeartbeatInterval);
  stay(kUnprotected, 10ms);
  stay(kHolding, protocol::kHeartbeatInterval + 40ms);
  stay(kProtected, 1s);
  EXPECT_EQ(clock.unprotected(), 10ms);
  EXPECT_EQ(clock.holding(), 40ms);
}

TEST(ReportLapses, CountOnlyBetweenTwoReportsOfOnePrimaryThatFindOne) {
  host::ReportLapses lapses;
  const Time start{};
  EXPECT_EQ(lapses.add(1, 7, true, start), 0s);
  EXPECT_EQ(lapses.add(1, 7, true, start + 2s), 2s);
  EXPECT_EQ(lapses.add(1, 7, true, start + 1s), 2s);  // two reports may overtake each other
  EXPECT_EQ(lapses.add(2, 8, false, start + 3s), 0s);
  EXPECT_EQ(lapses.add(1, 7, false, start + 4s), 2s);
  EXPECT_EQ(lapses.add(1, 7, true, start + 6s), 2s);
  EXPECT_EQ(lapses.add(1, 9, true, start + 8s), 0s);
}

}  // namespace
}  // namespace ccr::copy
