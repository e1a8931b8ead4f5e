// The states that each version of the matcher saved still load.
#include <fstream>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

class SavedSample : public ::testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Versions, SavedSample,
                         ::testing::Values("matcher-v1", "matcher-v2", "matcher-v3", "matcher-v4",
                                           "matcher-v5", "matcher-v6"));

// In each, A has sold 1 of 100 to B, reset its numbers amid its connection, and then skipped a number.
TEST_P(SavedSample, KeepsOrdersNumbersAndFills) {
  Venue venue({.history_bytes = 64 << 10});
  Trader trader(venue, "A");
  std::ifstream file(CCR_SAMPLES "/" + GetParam() + "/state", std::ios::binary);
  venue.load({std::istreambuf_iterator<char>(file), {}});
  trader.next_sequence = 2;
  EXPECT_THAT(trader.request("35=H|11=offer|55=S1|54=2"), Are("150=I|39=1|14=1"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0|789=1"), ::testing::Contains(Has("150=F|97=Y|14=1")));
}

}  // namespace
}  // namespace ccr::testing
