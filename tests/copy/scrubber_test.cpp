#include "copy/scrubber.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

TEST(Scrubber, RestsNineTimesAsLongAsItReadButBeginsAPassEachHalfHour) {
  EXPECT_EQ(rest_after_scrub(1ms), 5s);
  EXPECT_EQ(rest_after_scrub(10s), 90s);
  EXPECT_EQ(rest_after_scrub(10min), 20min);
  EXPECT_EQ(rest_after_scrub(35min), 5s);
}

TEST(Scrubber, AFirstPassIsSpreadOverOneRestUnlessTheCopyIsSmallOrHuge) {
  const uint64_t late = Duration(84s).count();
  EXPECT_EQ(delay_of_first_scrub(10 * kScrubBytesPerSecond, late), 84s);
  EXPECT_LT(delay_of_first_scrub(10 * kScrubBytesPerSecond, late + Duration(2s).count()), 1s);
  EXPECT_EQ(delay_of_first_scrub(4 * kMiB, late), 0s);
  EXPECT_EQ(delay_of_first_scrub(16 * kGiB, late), 0s);
}

}  // namespace
}  // namespace ccr::copy
