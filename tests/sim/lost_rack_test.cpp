// Three racks of three hosts, and a workload that is to survive the loss of any (N5, W7).
#include "tests/sim/disk_scenario.h"
#include "tests/sim/run.h"

namespace ccr::sim {
namespace {

class LostRack : public DiskScenario {
 protected:
  LostRack() : DiskScenario({.hosts = 9, .racks = 3, .survives_rack = true}) {}

  std::vector<Host*> hosts_in(std::string_view rack) {
    std::vector<Host*> hosts = cluster.all_hosts();
    std::erase_if(hosts, [&](const Host* host) { return cluster.rack_of(*host) != rack; });
    return hosts;
  }
  std::multiset<std::string> racks_of(const auto& named) {
    std::multiset<std::string> racks;
    for (const auto& one : named) racks.insert(cluster.rack_of(cluster.host_named(one.host)));
    return racks;
  }
  std::multiset<std::string> witnesses_racks() { return racks_of(record().witnesses()); }
  Host& witness_in(std::string_view rack) {
    const std::vector<Host*> hosts = hosts_in(rack);
    const auto found = std::ranges::find_if(hosts, [&](const Host* host) { return witness_on(host) != 0; });
    require(found != hosts.end(), "no witness is in {}", rack);
    return **found;
  }
  void lose(std::string_view rack) {
    for (Host* host : hosts_in(rack)) cluster.power_off(host->machine);
  }
  void bring_back(std::string_view rack) {
    for (Host* host : hosts_in(rack)) cluster.start(host->machine);
  }
  void set_room_in(std::string_view rack, bool has_room) {
    for (Host* host : hosts_in(rack)) host->has_room_for_witness = has_room;
  }
  // So that one is at home, and the other in r1.
  void leave_one_witness_outside() {
    set_room_in("r2", false);
    cluster.kill(witness_in("r2").machine);
    world.run_for(2s);
    expect_protected();
    ASSERT_EQ(witnesses_racks(), std::multiset<std::string>({"r0", "r1"}));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LostRack, kScenarioSeeds);

TEST_P(LostRack, ItComesBackElsewhereWithNoFill) {
  EXPECT_EQ(witnesses_racks(), std::multiset<std::string>({"r1", "r2"}));
  lose("r0");
  expect_pause_under(4s);
  expect_back_unaided();
}

TEST_P(LostRack, AWitnessesRackCostsNoWaitForAFill) {
  stall_transfers();
  lose("r1");
  expect_pause_under(1s);
}

TEST_P(LostRack, ItOutlivesItsRackWhileAWitnessLags) {
  Host& late = witness_in("r1");
  ++late.disk_stalls;
  world.run_for(world.random.between(0ms, 1500ms));
  lose("r0");
  world.run_for(world.random.between(0ms, 3s));
  --late.disk_stalls;
  expect_service();
  expect_back_unaided();
}

TEST_P(LostRack, WithOneWitnessOutsideItIsUnprotectedUntilAThirdRackHasRoom) {
  const auto status = [&] { return leader().status(cluster.holder(Role::kPrimary)->machine().clock()); };
  leave_one_witness_outside();
  world.run_for(90s);
  EXPECT_EQ(status().state, Status::State::kUnprotected);
  EXPECT_THAT(status().reason, testing::HasSubstr("if " + witness_in("r1").machine.name() + " failed"));
  set_room_in("r2", true);
  EXPECT_TRUE(cluster.run_until([&] { return status().state == Status::State::kProtected; }, 20s));
  EXPECT_EQ(witnesses_racks(), std::multiset<std::string>({"r1", "r2"}));
}

TEST_P(LostRack, RepliesWaitForTheLastWitnessOutside) {
  leave_one_witness_outside();
  set_room_in("r1", false);
  Host& last = witness_in("r1");
  ++last.disk_stalls;
  expect_holding("outside the rack");
  EXPECT_NE(witness_on(&last), 0);
  lose("r0");
  mend_disks();
  expect_service();
  expect_back_unaided();
}

TEST_P(LostRack, AStandbyBesideTheLastWitnessOutsideReleasesNothingWithoutAnother) {
  leave_one_witness_outside();
  const auto is_free = [&](const Host* host) { return witness_on(host) == 0; };
  const std::vector<Host*> beside = hosts_in("r1");
  const std::string target = (*std::ranges::find_if(beside, is_free))->machine.name();
  cluster.holder(Role::kPrimary)->handle([&] {
    ASSERT_TRUE(leader().replicas().replace(Role::kStandby, target));
  });
  ASSERT_TRUE(cluster.run_until([&] { return record().any_standby()->host == target; }, 10s));
  world.run_for(1s);
  set_room_in("r0", false);
  cluster.kill(primary->machine);
  world.run_for(1s);
  expect_holding("outside the rack");
  mend_disks();
  expect_back_unaided();
}

// As just after `ccr set`, when W6 does not yet count a rack as one disk.
TEST_P(LostRack, TwoWitnessesInThePrimarysRackReleaseNothing) {
  SharedDisks::Racks racks = *cluster.shared_disks.racks;
  for (auto& [host, rack] : racks) rack = "r0";
  cluster.share_disks({.racks = std::make_shared<SharedDisks::Racks>(racks)});
  expect_holding("outside the rack");
}

TEST_P(LostRack, AWitnessAtHomeLeavesOnceAnotherRackHasRoom) {
  leave_one_witness_outside();
  set_room_in("r2", true);
  EXPECT_TRUE(
      cluster.run_until([&] { return witnesses_racks() == std::multiset<std::string>({"r1", "r2"}); }, 1min));
  cluster.events.clear();
  world.run_for(30s);
  EXPECT_EQ(count_events("resyncing"), 0);
}

// W5: either might have gone back, and only the other can tell.
TEST_P(LostRack, AWitnessThatHasRestartedWaitsForTheOther) {
  leave_one_witness_outside();
  Host& last = witness_in("r1");
  lose("r0");
  cluster.kill(last.machine);
  cluster.start(last.machine);
  expect_no_reply_for(15s);
  bring_back("r0");
  expect_service();
  expect_back_unaided();
}

TEST_P(LostRack, NotariesSpreadAgainOnceARackIsBack) {
  lose("r2");
  world.run_for(5s);
  EXPECT_EQ(racks_of(record().notaries).count("r0"), 3);
  bring_back("r2");
  ASSERT_TRUE(cluster.run_until([&] { return racks_of(record().notaries).count("r0") == 2; }, 10s));
  expect_protected();
  lose("r0");
  expect_service();
}

class RackStorm : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RackStorm, kScenarioSeeds);

TEST_P(RackStorm, NoReplyEverRestsOnOneRack) {
  constexpr uint64_t kRunsEach = 10;
  for (uint64_t run = 0; run < kRunsEach; ++run)
    EXPECT_NO_THROW(run_across_racks(GetParam() * kRunsEach + run, scenario_trace())) << "run " << run;
}

}  // namespace
}  // namespace ccr::sim
