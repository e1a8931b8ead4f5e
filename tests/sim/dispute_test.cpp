// `ccr verify` has found the primary outvoted by both replicas, and the choice is the operator's.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Outvoted : public Scenario {
 protected:
  Primary& leader() { return *cluster.holder(Role::kPrimary)->primary(); }
  // Of the standby, the far witness and the other. The primary's is 1.
  void compare(const std::vector<uint64_t>& digests, std::optional<size_t> asker = {}) {
    std::vector<Digested> replicas;
    for (const Member& one : record().replicas) replicas.push_back({one.id, digests.at(replicas.size())});
    if (asker) replicas.at(*asker).has_asked = true;
    leader().on_compared(1, replicas);
  }
  void verify() {
    compare({2, 2, 2});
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

TEST_P(Outvoted, AStandbyKeepsItsVoteIfItLagsSinceItsDigest) {
  const std::vector<Member> replicas = record().replicas;
  standby->machine.pause();
  step_until([&] { return leader().replicas().find(replicas[0].id)->is_lagging(); });
  leader().on_compared(1, {{replicas[0].id, 2}, {replicas[1].id, 2}, {replicas[2].id, 1}});
  standby->machine.resume();
  world.run_for(3s);
  EXPECT_TRUE(record().dispute.open);
  EXPECT_EQ(record().replicas, replicas);
}

TEST_P(Outvoted, SoDoesOneThatSidesWithThePrimary) {
  const std::vector<Member> replicas = record().replicas;
  standby->machine.pause();
  step_until([&] { return leader().replicas().find(replicas[0].id)->is_lagging(); });
  for (int run = 0; run < 2; ++run)  // the first only opens the dispute
    leader().on_compared(1, {{replicas[0].id, 1}, {replicas[1].id, 2}, {replicas[2].id, 2}});
  EXPECT_TRUE(leader().replicas().find(replicas[1].id)->is_broken());
}

TEST_P(Outvoted, AComparisonThatOneMissedSettlesNothing) {
  verify();
  const std::vector<Member> replicas = record().replicas;
  leader().on_compared(1, {{replicas[1].id, 1}, {replicas[2].id, 1}});
  EXPECT_TRUE(leader().dispute().is_open());
}

TEST_P(Outvoted, NorOneWhoseSuccessorWaitedForEtcd) {
  const std::vector<Member> before = record().replicas;
  ASSERT_TRUE(leader().replicas().replace(GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness, ""));
  step_until([&] { return leader().replicas().is_resyncing(); });
  cluster.etcd.machine.powered = false;
  world.run_for(3s);
  compare({2, 2, 2});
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
  compare({2, 2});
  ASSERT_TRUE(cluster.run_until([&] { return status().in_sync; }, 10s));
  EXPECT_FALSE(leader().switch_over(primary->machine.clock()));
}

TEST_P(Outvoted, ANewWitnessDoesNotOutvoteTheStandby) {
  const uint64_t second = 1 + GetParam() % 2;
  compare({2, 2, second});
  const CopyId kept = record().replica(Role::kStandby)->id;
  const CopyId lost = record().replica(Role::kWitness)->id;
  cluster.power_off(witness->machine);
  ASSERT_TRUE(cluster.run_until([&] { return !record().names(lost) && status().in_sync; }, 10s));
  compare({2, 1, second});
  world.run_for(1s);
  EXPECT_TRUE(record().has_replica(kept));
  EXPECT_TRUE(record().dispute.open);
  EXPECT_TRUE(leader().switch_over(primary->machine.clock()));
}

// The last witness to be filled may be a copy of a primary that had already changed.
TEST_P(Outvoted, NorDoesOneWitnessOutvoteTheStandbyAndTheOther) {
  const std::vector<Member> before = record().replicas;
  GetParam() % 2 == 0 ? compare({2, 2, 1}) : compare({2, 1, 2});
  world.run_for(3s);
  EXPECT_TRUE(record().dispute.open);
  EXPECT_EQ(record().replicas, before);
}

// So may the standby.
TEST_P(Outvoted, TwoWitnessesThatAgreeAreReplacedOnlyOnceTheOperatorKnows) {
  const std::vector<Member> before = record().replicas;
  compare({1, 2, 2}, GetParam() % 2 == 0 ? std::optional<size_t>(1) : std::nullopt);
  compare({1, 2, 2}, 2);
  world.run_for(3s);
  EXPECT_TRUE(record().dispute.open);
  EXPECT_EQ(record().replicas, before);

  compare({1, 2, 2});
  expect_protected();
  for (const Member& one : before) EXPECT_EQ(record().names(one.id), one.role == Role::kStandby);
}

TEST_P(Outvoted, AComparisonThatAReplicaAskedForSettlesNothing) {
  compare({2, 2, 2}, 0);
  compare({1, 1, 1}, 0);
  EXPECT_TRUE(leader().dispute().is_open());
}

TEST_P(Outvoted, OthersThatDifferFromThePrimaryAndAReplicaAreReplaced) {
  for (const std::vector<uint64_t>& digests :
       {std::vector<uint64_t>{2, 1, 1}, {1, 2, 1}, {1, 1, 2}, {2, 3, 1}}) {
    const std::vector<Member> before = record().replicas;
    compare(digests);
    expect_protected();
    for (size_t place = 0; place < before.size(); ++place)
      EXPECT_EQ(record().names(before[place].id), digests[place] == 1) << place;
    world.run_for(10s);
  }
}

}  // namespace
}  // namespace ccr::sim
