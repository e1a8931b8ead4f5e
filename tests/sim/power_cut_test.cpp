// What one workload does after a power cut, all of a fleet's do at once.
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class FleetsPowerCut : public DiskScenario {
 protected:
  FleetsPowerCut() : DiskScenario({.hosts = 6, .standby_host = "h1"}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, FleetsPowerCut, kScenarioSeeds);

TEST_P(FleetsPowerCut, TheStandbyReturnsToItsHost) {
  ASSERT_EQ(record().any_standby()->host, cluster.shape.standby_host);
  expect_to_outlive_a_power_cut();
  EXPECT_EQ(record().any_standby()->host, cluster.shape.standby_host);
}

}  // namespace
}  // namespace ccr::sim
