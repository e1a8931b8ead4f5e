// `ccr verify` has found the primary outvoted by both replicas, and the choice is the operator's.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Outvoted : public Scenario {
 protected:
  Primary& leader() { return *cluster.holder(Role::kPrimary)->primary(); }
  void verify() {
    leader().on_compared(1, {{record().replicas.at(0).id, 2}, {record().replicas.at(1).id, 2}});
    step_until([&] { return record().dispute.open; });
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Outvoted, kScenarioSeeds);

TEST_P(Outvoted, NoReplicaMoves) {
  const Role role = GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness;
  const std::vector<Member> before = record().replicas;
  ASSERT_TRUE(leader().replicas().replace(role, ""));
  step_until([&] { return leader().replicas().is_resyncing(); });
  verify();
  world.run_for(3s);
  EXPECT_EQ(record().replicas, before);
  EXPECT_FALSE(leader().replicas().replace(role, ""));
  EXPECT_TRUE(leader().switch_over(primary->machine.clock()));
  expect_protected();
}

TEST_P(Outvoted, NorOneWhoseSuccessorWaitedForEtcd) {
  const std::vector<Member> before = record().replicas;
  ASSERT_TRUE(leader().replicas().replace(GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness, ""));
  step_until([&] { return leader().replicas().is_resyncing(); });
  cluster.etcd.machine.powered = false;
  world.run_for(3s);
  leader().on_compared(1, {{before.at(0).id, 2}, {before.at(1).id, 2}});
  cluster.etcd.machine.powered = true;
  world.run_for(10s);
  EXPECT_TRUE(record().dispute.open);
  EXPECT_EQ(record().replicas, before);
}

TEST_P(Outvoted, ASwitchoverDoesNotPassACopyOfThePrimaryOffAsTheReplicas) {
  verify();
  cluster.power_off(standby->machine);
  world.run_for(1s);
  ASSERT_TRUE(cluster.run_until([&] { return status().in_sync; }, 10s));
  EXPECT_FALSE(leader().switch_over(primary->machine.clock()));
}

TEST_P(Outvoted, NorAfterAComparisonThatTheStandbyMissed) {
  if (GetParam() % 2 == 0) verify();
  cluster.power_off(standby->machine);
  step_until([&] { return record().replica(Role::kStandby) == nullptr; });
  leader().on_compared(1, {{record().replica(Role::kWitness)->id, 2}});
  ASSERT_TRUE(cluster.run_until([&] { return status().in_sync; }, 10s));
  EXPECT_FALSE(leader().switch_over(primary->machine.clock()));
}

TEST_P(Outvoted, ANewWitnessDoesNotOutvoteTheStandby) {
  verify();
  const CopyId kept = record().replica(Role::kStandby)->id;
  const CopyId lost = record().replica(Role::kWitness)->id;
  cluster.power_off(witness->machine);
  ASSERT_TRUE(cluster.run_until([&] { return !record().names(lost) && status().in_sync; }, 10s));
  leader().on_compared(1, {{kept, 2}, {record().replica(Role::kWitness)->id, 1}});
  world.run_for(1s);
  EXPECT_TRUE(record().has_replica(kept));
  EXPECT_TRUE(record().dispute.open);
  EXPECT_TRUE(leader().switch_over(primary->machine.clock()));
}

}  // namespace
}  // namespace ccr::sim
