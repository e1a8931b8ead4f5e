#include "copy/event_ration.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ccr::copy {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

constexpr Time kStart = Time() + 1h;

TEST(EventRation, AFloodOfOneKindSilencesNeitherOtherKindsNorOtherWorkloads) {
  EventRation ration;
  std::vector<std::string> written;
  for (uint64_t term = 1; term <= 5000; ++term) {
    const std::string text = fmt::format("term {} of gateway {:016x}", term, term * 0x9e3779b9);
    if (const auto admitted = ration.admit("book", text, kStart)) written.push_back(*admitted);
  }
  ASSERT_EQ(written.size(), 100);
  EXPECT_EQ(written.front(), "term 1 of gateway 000000009e3779b9");
  EXPECT_THAT(written.back(), HasSubstr("only in the host's log"));
  EXPECT_EQ(ration.admit("book", "dropped standby", kStart), "dropped standby");
  EXPECT_EQ(ration.admit("other", "term 1 of gateway 1", kStart), "term 1 of gateway 1");
  EXPECT_THAT(ration.admit("book", "term 1 of gateway 1", kStart + 30min), Optional(HasSubstr("after 4900")));
}

TEST(EventRation, AWeekOfEventsThatAllDifferIsBounded) {
  EventRation ration;
  int written = 0;
  std::string text = "abcdefghijkl";
  for (Time now = kStart; now < kStart + 7 * 24h; now += 10s) {
    std::ranges::next_permutation(text);
    written += ration.admit("book", text, now) ? 1 : 0;
  }
  EXPECT_GT(written, 1900);
  EXPECT_LT(written, 2100);
}

}  // namespace
}  // namespace ccr::copy
