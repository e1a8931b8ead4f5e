#include <gtest/gtest.h>

#include "peers/path_probe.h"

namespace ccr::peers {
namespace {

using enum Finding;

Tally after(std::initializer_list<Finding> findings) {
  Tally tally;
  for (const Finding finding : findings) tally.add(finding);
  return tally;
}

TEST(Tally, OnlyLateTrainsInARowShowAThinPath) {
  EXPECT_TRUE(after({kLate, kLate, kLate}).is_thin());
  EXPECT_FALSE(after({kLate, kLate, kInTime, kLate}).is_thin());
  EXPECT_FALSE(after({kLate, kUnclear, kLate, kUnclear, kLate}).is_thin());
}

TEST(Tally, OnlyATrainInTimeClearsAThinPath) {
  EXPECT_TRUE(after({kLate, kLate, kLate, kUnclear}).is_thin());
  EXPECT_FALSE(after({kLate, kLate, kLate, kInTime}).is_thin());
}

TEST(Tally, APathIsNeverClearBetweenBlockedAndThin) {
  Tally tally = after({kStuck, kStuck, kStuck, kStuck});
  EXPECT_FALSE(tally.is_blocked());
  for (const Finding finding : {kStuck, kLate, kLate}) {
    tally.add(finding);
    EXPECT_TRUE(tally.is_blocked());
  }
  tally.add(kLate);
  EXPECT_TRUE(tally.is_thin() && !tally.is_blocked());
}

TEST(Tally, APathIsThinAtOnceUnlessItHasCarriedATrain) {
  EXPECT_FALSE(after({}).counts_as_thin());
  EXPECT_TRUE(after({kStuck}).counts_as_thin());
  EXPECT_TRUE(after({kLate}).counts_as_thin());
  EXPECT_TRUE(
      after({kLate}).is_in_doubt());  // so the next train follows soon, and any that arrives clears it
  EXPECT_FALSE(after({kLate, kUnclear}).counts_as_thin());
  EXPECT_FALSE(after({kInTime, kStuck, kLate, kLate}).counts_as_thin());
}

TEST(ThinRounds, ComeNoMoreOftenForManyPathsThanForOne) {
  for (const size_t paths : {1, 6, 400}) {
    ThinRounds rounds;
    std::vector<Time> due(paths, Time(1h));
    for (size_t count = 0; count < paths + 1000; ++count) {
      Time& next = *std::ranges::min_element(due);
      next += rounds.book(next);
    }
    EXPECT_EQ(std::ranges::min(due), Time(1h) + 1001 * ThinRounds::kSpacing) << paths;
  }
}

}  // namespace
}  // namespace ccr::peers
