// What the host does about code that runs before the runtime's own sandbox closes.
#include <gmock/gmock.h>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using ::testing::ContainsRegex;

TEST(Confinement, EarlyCodeGetsNoFileSocketProgramOrBreak) {
  EXPECT_EQ(TestHost({"ccr-early-guest-opens"}).ask("?"), fmt::format("{0} {0} {0} 0 {0} {0} 1", -EACCES));
}

TEST(Confinement, AGuestWithMemoryOutsideItsImageIsNeverReady) {
  const std::string reason = "1MiB of memory outside its image.*mmap";
  TestHost host({"ccr-early-guest-maps"});
  ASSERT_FALSE(host.guest().ready());
  EXPECT_THAT(host.run_until_crash().reason, ContainsRegex(reason));

  const auto standby = host.park(host.image());
  standby->resume();
  standby->set_pacing({});
  standby->push({EventKind::kOpen, TestHost::kClient});
  standby->flush();
  std::optional<channel::Crash> crash;
  while (!crash) crash = standby->check(Clock::now());
  EXPECT_THAT(crash->reason, ContainsRegex(reason));
  EXPECT_FALSE(standby->ready());
  EXPECT_FALSE(must(standby->peek()));
}

}  // namespace
}  // namespace ccr::testing
