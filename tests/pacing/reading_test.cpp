#include "pacing/reading.h"

#include <gmock/gmock.h>

#include <deque>
#include <vector>

namespace ccr::pacing {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

struct Reads {
  std::vector<Duration> gaps;
  size_t with_replies = 0;
};

// The reads of the second of two seconds, in which each batch is answered `wait` after it was read. Some of
// its replies come earlier, as the guest works through it.
Reads follow(Duration period, Duration wait) {
  const Time start = Time() + 1h;
  Reading reading;
  Reads reads;
  std::deque<Time> batches;
  Time last = start;
  for (Time now = start; now < start + 2s; now += 100us) {
    const bool is_answered = !batches.empty() && now - batches.front() >= wait;
    const bool at_tick = (now - start) % period == 0ns && reading.at_tick(period, now);
    const bool has_replies = is_answered || (wait < 1s && (now - start) % 7ms == 0ns);
    const bool with_replies = has_replies && reading.with_replies(period, now);
    if (is_answered) batches.pop_front();
    if (at_tick || with_replies) {
      batches.push_back(now);
      const Duration gap = now - std::exchange(last, now);
      if (now >= start + 1s) reads.gaps.push_back(gap);
      if (now >= start + 1s && with_replies) ++reads.with_replies;
    }
    reading.set_oldest(batches.empty() ? std::nullopt : std::optional(batches.front()));
  }
  return reads;
}

TEST(Reading, KeepsEveryTickWhileAnswersAreQuick) {
  for (const Duration period : {2ms, 5ms, 16ms}) {
    for (const Duration wait : {1ms, 7ms, 15ms}) EXPECT_THAT(follow(period, wait).gaps, Each(period));
  }
  EXPECT_THAT(follow(2ms, 19ms).gaps, Each(2ms));
}

TEST(Reading, KeepsEveryTickWhileCoresAreNotShort) { EXPECT_THAT(follow(1ms, 300ms).gaps, Each(1ms)); }

TEST(Reading, ReadsSeldomAndWithRepliesWhileBehind) {
  for (const Duration period : {4ms, 16ms}) {
    const Reads reads = follow(period, 130ms);
    EXPECT_THAT(reads.gaps, Each(AllOf(Ge(20ms), Le(40ms + period))));
    EXPECT_GT(reads.with_replies, reads.gaps.size() * 3 / 4);
  }
}

TEST(Reading, GoesOnReadingWhenNothingIsAnswered) { EXPECT_THAT(follow(4ms, 1h).gaps, Each(40ms)); }

TEST(Reading, ReturnsToItsTicksOnceAllIsAnswered) {
  const Time start = Time() + 1h;
  Reading reading;
  reading.set_oldest(start);
  ASSERT_TRUE(reading.at_tick(4ms, start + 100ms));
  ASSERT_FALSE(reading.at_tick(4ms, start + 104ms));
  reading.set_oldest(std::nullopt);
  EXPECT_FALSE(reading.with_replies(4ms, start + 107ms));
  EXPECT_TRUE(reading.at_tick(4ms, start + 108ms));
  EXPECT_TRUE(reading.at_tick(4ms, start + 112ms));
}

}  // namespace
}  // namespace ccr::pacing
