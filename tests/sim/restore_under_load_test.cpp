// A restored primary whose record still names a dead standby, with a guest that can fill its log.
#include "tests/sim/disk_scenario.h"

namespace ccr::sim {
namespace {

class RestoreUnderLoad : public DiskScenario {
 protected:
  RestoreUnderLoad()
      : DiskScenario({.hosts = 5, .request_gap = 10ms, .chunk_time = 100us, .ballast = 512 * kKiB}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, RestoreUnderLoad, kScenarioSeeds);

// The restored log begins after what is known to be doubled, so only a second witness lets replies flow. That
// joins at the end of an epoch, which a full log must not prevent.
TEST_P(RestoreUnderLoad, ADeadStandbyKeepsNoLog) {
  stall_transfers();
  if (GetParam() % 2 == 0) cluster.power_off(cluster.etcd.machine);
  cluster.power_off(witness->machine);
  world.run_for(world.random.between(5ms, 360ms));
  cut_power();
  resume_transfers();
  cluster.shape.ring_events = 2;
  const Term term = record().term;
  start_all();
  cluster.start(cluster.etcd.machine);
  EXPECT_TRUE(cluster.run_until([&] { return record().term > term && is_released_in(record().term); }, 30s))
      << leaders_status().reason;
}

}  // namespace
}  // namespace ccr::sim
