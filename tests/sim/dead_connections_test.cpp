// After a restore, the guest hears of dead connections before any new input (R7).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class DeadConnections : public Scenario {};

INSTANTIATE_TEST_SUITE_P(Seeds, DeadConnections, kScenarioSeeds);

TEST_P(DeadConnections, CloseBeforeANewClientIsAnsweredAfterAPowerCut) {
  std::vector<GatewayId> dead;
  for (Machine& machine : cluster.gateway_machines) {
    dead.push_back(cluster.gateway_on(machine)->id());
    cluster.power_off(machine);
    cluster.start(machine);
    if (GetParam() % 2 == 0) break;
  }
  restart_all();
  ASSERT_TRUE(cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, 10s));
  for (const GatewayId id : dead)
    EXPECT_TRUE(cluster.holder(Role::kPrimary)->primary()->streams().is_retired(id));
  expect_protected();
}

}  // namespace
}  // namespace ccr::sim
