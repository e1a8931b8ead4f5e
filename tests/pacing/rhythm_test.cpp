#include "pacing/rhythm.h"

#include <gtest/gtest.h>

namespace ccr::pacing {
namespace {

void release(Rhythm& rhythm, int epochs, Duration held) {
  for (int epoch = 0; epoch < epochs; ++epoch) rhythm.on_release(held);
}

TEST(Rhythm, DistanceAloneWidensNoGap) {
  Rhythm rhythm;
  EXPECT_EQ(rhythm.gap(1ms), 1ms);
  release(rhythm, 1000, 20ms);
  EXPECT_EQ(rhythm.gap(1ms), 1ms);
  EXPECT_EQ(rhythm.gap(0ms), 0ms);
}

TEST(Rhythm, ReadsAreAsFarApartAsEpochsQueue) {
  Rhythm rhythm;
  release(rhythm, 100, 500us);
  release(rhythm, 200, 4500us);
  EXPECT_GT(rhythm.gap(1ms), 3900us);
  EXPECT_LE(rhythm.gap(1ms), 4ms);

  release(rhythm, 200, 2s);
  EXPECT_EQ(rhythm.gap(1ms), Rhythm::kLongestGap);

  release(rhythm, 200, 500us);
  EXPECT_EQ(rhythm.gap(0ms), 0ms);
}

TEST(Rhythm, WithSpareCoresAReplicaThatTurnsSlowStillGetsSeveralEpochsAtATime) {
  Rhythm rhythm;
  release(rhythm, 100, 500us);
  EXPECT_EQ(rhythm.gap_with_spare_cores(250us), 250us);
  release(rhythm, 200, 3ms);
  EXPECT_EQ(rhythm.gap_with_spare_cores(250us), rhythm.gap(250us));

  release(rhythm, 300, 24ms);
  EXPECT_GT(rhythm.gap(1ms), 23ms);
  EXPECT_GT(rhythm.gap_with_spare_cores(1ms), 2900us);
  EXPECT_LE(rhythm.gap_with_spare_cores(1ms), 3ms);

  release(rhythm, 200, 2s);
  EXPECT_EQ(rhythm.gap_with_spare_cores(1ms), Rhythm::kLongestGap);
}

TEST(Rhythm, OneStallChangesNothing) {
  Rhythm rhythm;
  release(rhythm, 200, 500us);
  rhythm.on_release(1s);
  EXPECT_EQ(rhythm.gap(0ms), 0ms);
}

TEST(Rhythm, AReplicaThatHasMovedAwayIsNoQueueForGood) {
  Rhythm rhythm;
  release(rhythm, 200, 500us);
  release(rhythm, 20'000, 10ms);
  EXPECT_EQ(rhythm.gap(1ms), 1ms);
}

}  // namespace
}  // namespace ccr::pacing
