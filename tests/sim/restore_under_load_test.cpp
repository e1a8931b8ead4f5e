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

// The hosts go dark and return one by one. The standby's is empty then, or stays away.
TEST_P(RestoreUnderLoad, NothingWaitsForAStandbyThatIsDeadOrEmpty) {
  const auto in_any_order = [&](Duration longest_gap, const auto& act) {
    for (std::vector<Host*> left = cluster.all_hosts(); !left.empty();) {
      const auto next = left.begin() + static_cast<ptrdiff_t>(world.random.below(left.size()));
      act(**next);
      left.erase(next);
      world.run_for(world.random.between(0ms, longest_gap));
    }
  };
  cluster.power_off(standby->machine);
  in_any_order(GetParam() % 2 == 0 ? 1ms : 300ms, [&](Host& host) { cluster.power_off(host.machine); });
  cluster.shape.ring_events = 2;
  const bool returns = world.random.one_in(2);
  if (returns) cluster.wipe(*standby);
  standby->has_room_for_witness = world.random.one_in(2);
  const Term term = record().term;
  in_any_order(2s, [&](Host& host) {
    if (returns || &host != standby) cluster.start(host.machine);
  });
  EXPECT_TRUE(cluster.run_until([&] { return record().term > term && is_released_in(record().term); }, 30s));
}

}  // namespace
}  // namespace ccr::sim
