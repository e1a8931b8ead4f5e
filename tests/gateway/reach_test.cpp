#include "gateway/reach.h"

#include <gmock/gmock.h>

namespace ccr::gateway {
namespace {

class GatewayReach : public ::testing::Test {
 protected:
  Reach reach{.reached = {1}, .missed = {{2, "book", "a"}}};
  Listings listed{{{.name = "a", .primaries = 1}}, {{.serving = {1, 2}}}};
  directory::GatewayInfo& other = listed.gateways[0];
};

TEST_F(GatewayReach, FailsIfAnotherDoesBetter) {
  EXPECT_EQ(check_reach(reach, listed).error().message,
            "the gateway is cut off from the primary of book on a");
}

TEST_F(GatewayReach, NoFaultTakesAWorkloadThatIsServedFromTheLoadBalancer) {
  EXPECT_TRUE(check_reach(reach, fail("no etcd")));
  for (const protocol::WorkloadId id : {1, 2}) {
    other.failures = {{id, "cannot reach it"}};
    EXPECT_TRUE(check_reach(reach, listed));
  }
  other = {.serving = {1, 2}, .draining = true};
  EXPECT_TRUE(check_reach(reach, listed));
  other = {.serving = {1, 2}, .record_format = 1};
  EXPECT_TRUE(check_reach(reach, listed));
}

TEST_F(GatewayReach, OneThatReachesNothingFailsUnlessNothingRuns) {
  reach.reached.clear();
  listed.gateways.clear();
  EXPECT_FALSE(check_reach(reach, listed));
  EXPECT_FALSE(check_reach(reach, fail("no etcd")));
  listed.hosts[0].primaries = 0;
  EXPECT_TRUE(check_reach(reach, listed));
  EXPECT_TRUE(check_reach(reach, Listings{}));
}

}  // namespace
}  // namespace ccr::gateway
