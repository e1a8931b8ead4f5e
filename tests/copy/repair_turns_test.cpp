#include "copy/repair_turns.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

class Turns : public testing::Test {
 protected:
  void fill() {
    for (size_t place = 0; place < RepairTurns::kAtOnce; ++place) EXPECT_TRUE(turns.ask(100 + place, 1, now));
  }

  RepairTurns turns;
  Time now{1h};
};

TEST_F(Turns, TheLeastProtectedGoesFirst) {
  fill();
  EXPECT_FALSE(turns.ask(1, 2, now));
  EXPECT_FALSE(turns.ask(2, 1, now += 10ms));
  turns.end(100);
  EXPECT_FALSE(turns.ask(1, 2, now));
  EXPECT_TRUE(turns.ask(2, 1, now));
  EXPECT_FALSE(turns.ask(1, 2, now));
}

TEST_F(Turns, ALongRepairOrOneThatNoLongerAsksDelaysNobodyForLong) {
  fill();
  for (size_t place = 0; place < RepairTurns::kAtOnce; ++place) EXPECT_FALSE(turns.ask(place, 1, now));
  EXPECT_TRUE(turns.ask(9, 2, now + RepairTurns::kLongestTurn));
}

TEST_F(Turns, ThoseThatKeepFailingStarveNoOther) {
  const Time limit = now + 1min;
  for (; now < limit; now += 30ms) {
    for (protocol::CopyId hopeless = 10; hopeless < 30; ++hopeless) turns.ask(hopeless, 1, now);
    if (turns.ask(1, 2, now)) break;
  }
  EXPECT_LT(now, limit);
}

TEST_F(Turns, TakeoversGoFirstButNotForEver) {
  turns.on_takeover(9, now);
  EXPECT_FALSE(turns.ask(1, 1, now));
  EXPECT_TRUE(turns.ask(1, 1, now += 100ms));
  const Time began = now;
  do {
    turns.on_takeover(9, now += 30ms);
  } while (!turns.ask(2, 1, now) && now - began < 1min);
  EXPECT_GT(now - began, 1s);
  EXPECT_LT(now - began, 4s);
}

TEST_F(Turns, ACrowdOfTakeoversGetsALongerHeadStart) {
  for (protocol::CopyId copy = 10; copy < 30; ++copy) turns.on_takeover(copy, now);
  EXPECT_FALSE(turns.ask(1, 1, now += 300ms));
  EXPECT_TRUE(turns.ask(1, 1, now += 300ms));
  turns.on_takeover(9, now);
  EXPECT_TRUE(turns.ask(2, 1, now += 100ms));
}

}  // namespace
}  // namespace ccr::copy
