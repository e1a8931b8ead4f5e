#include "cli/upgrade.h"

#include <gtest/gtest.h>

#include "base/json.h"

namespace ccr::cli {
namespace {

// Two releases call themselves 0.5.0, and only the later reports can_fence.
TEST(Restarts, NoEarlierHostIsAskedToEndAProgram) {
  Json report = control::HostReport{.can_fence = true, .doubts_restarts = true};
  EXPECT_TRUE(check_doubts_restarts(report));
  for (const char* mark : {"doubts_restarts", "can_fence"}) {
    ASSERT_EQ(report.erase(mark), 1);
    EXPECT_FALSE(check_doubts_restarts(report));
  }
}

}  // namespace
}  // namespace ccr::cli
