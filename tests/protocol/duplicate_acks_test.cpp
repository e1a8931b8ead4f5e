#include "protocol/liveness/duplicate_acks.h"

#include <gtest/gtest.h>

namespace ccr::protocol {
namespace {

// Of a hundred rounds, each of that many entries a millisecond apart, and then a pause.
int count_duplicates(int entries, Duration pause) {
  DuplicateAcks acks;
  int count = 0;
  Time now(1000s);
  for (int round = 0; round < 100; ++round) {
    for (int step = 0; step < entries + pause / 1ms; ++step, now += 1ms) {
      if (step < entries) acks.on_entry(now);
      count += acks.take(now) ? 1 : 0;
    }
  }
  return count;
}

TEST(DuplicateAcks, ASteadyStreamNeedsNoneAtAnyRate) {
  for (const Duration pause : {0ms, 3ms, 15ms, 24ms, 200ms}) EXPECT_EQ(count_duplicates(1, pause), 0);
}

TEST(DuplicateAcks, OneThatStopsGetsAFew) { EXPECT_EQ(count_duplicates(1000, 1s), 100 * 4); }

}  // namespace
}  // namespace ccr::protocol
