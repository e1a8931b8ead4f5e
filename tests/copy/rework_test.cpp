#include "copy/rework.h"

#include <gmock/gmock.h>

namespace ccr::copy {
namespace {

using testing::HasSubstr;
using testing::Optional;

class ReworkTest : public testing::Test {
 protected:
  void pass(Duration duration, bool is_working) {
    for (const Time end = now + duration; now < end; now += 25ms) rework.on_look(is_working, now);
  }
  void add_epoch(int entries) {
    for (; entries > 0; --entries) rework.on_entry(++last, entries == 1);
  }

  Rework rework;
  Time now{1h};
  protocol::Index last = 0;
};

TEST_F(ReworkTest, ALongEpochCountsUntilItIsReleased) {
  pass(300ms, true);
  EXPECT_FALSE(rework.why_slow(now));
  pass(200ms, true);
  EXPECT_THAT(rework.why_slow(now), Optional(HasSubstr("run it again")));
  add_epoch(3);
  rework.on_released(last - 1, now);
  EXPECT_TRUE(rework.why_slow(now));
  rework.on_released(last, now);
  EXPECT_FALSE(rework.why_slow(now));
}

TEST_F(ReworkTest, IdleTimeAndShortEpochsDoNotCount) {
  for (int epochs = 0; epochs < 10; ++epochs) {
    pass(5s, false);
    pass(300ms, true);
    add_epoch(200);
    EXPECT_FALSE(rework.why_slow(now));
  }
}

TEST_F(ReworkTest, ALargeEpochCountsUntilTheStandbyCanSpeakForItself) {
  add_epoch(2000);
  pass(5s, false);
  rework.on_released(last, now);
  pass(500ms, false);
  EXPECT_THAT(rework.why_slow(now), Optional(HasSubstr("apply it")));
  pass(200ms, false);
  rework.on_released(last, now);
  EXPECT_FALSE(rework.why_slow(now));
}

}  // namespace
}  // namespace ccr::copy
