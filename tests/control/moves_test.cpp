#include "control/moves.h"

#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using control::Move;
using protocol::Role;

// Racks a and b, each with two primary hosts and a standby host.
class Moves : public ::testing::Test {
 protected:
  Moves() {
    for (const std::string rack : {"a", "b"}) {
      for (const char* number : {"1", "2"}) {
        hosts.emplace_back(roomy_host(rack + number, rack)).roles = {Role::kPrimary, Role::kWitness};
      }
      hosts.emplace_back(roomy_host(rack + "s", rack)).roles = {Role::kStandby};
    }
  }

  void place(const std::string& primary, const std::string& standby, const std::string& witness) {
    record.primary = {1, Role::kPrimary, primary};
    record.replicas = {{2, Role::kStandby, standby}, {3, Role::kWitness, witness}};
  }
  directory::HostInfo& host(const std::string& name) {
    return *std::ranges::find(hosts, name, &directory::HostInfo::name);
  }
  std::optional<Move> next() const { return control::next_move(record, hosts, out_of_reach, 0); }

  std::vector<directory::HostInfo> hosts;
  std::set<std::string> out_of_reach;
  protocol::Record record{.spec = {.heap_bytes = kGiB, .image_bytes = kGiB, .rack = "a"}};
};

TEST_F(Moves, AWorkloadInPlaceStays) {
  place("a1", "as", "a2");
  EXPECT_FALSE(control::is_out_of_place(record, hosts));
  EXPECT_EQ(next(), std::nullopt);
}

TEST_F(Moves, AHomeWitnessIsInPlaceWhateverItsHostsRoles) {
  place("a1", "as", "a2");
  record.replicas.insert(record.replicas.begin(), {4, Role::kWitness, "a1"});
  host("a1").roles = {Role::kPrimary};
  EXPECT_FALSE(control::is_out_of_place(record, hosts));
}

TEST_F(Moves, TheSecondWitnessKeepsNoStandbyFromItsHost) {
  place("as", "bs", "a2");
  record.replicas.push_back({4, Role::kWitness, "a1"});
  EXPECT_EQ(next(), (Move{Role::kStandby, "a1"}));
}

TEST_F(Moves, AStandbyLeavesTheOnlyHostForAWitnessAndStaysAway) {
  place("a1", "a2", "a2");
  record.spec.preferred_standby = "a2";
  EXPECT_EQ(control::make_way_for_witness(record, hosts, 0), std::nullopt);
  hosts = {host("a1"), host("a2"), host("b1")};
  host("b1").disk_used = host("b1").disk_capacity;
  EXPECT_EQ(control::make_way_for_witness(record, hosts, 0), (Move{Role::kStandby, "b1"}));
  place("a1", "b1", "a2");
  EXPECT_EQ(next(), std::nullopt);
}

TEST_F(Moves, AWitnessLeavesTheOnlyHostForAStandby) {
  place("a1", "as", "a2");
  record.replicas.erase(record.replicas.begin());
  EXPECT_EQ(control::make_way_for_standby(record, hosts, 0), std::nullopt);
  hosts = {host("a1"), host("a2"), host("b1")};
  host("b1").roles = {Role::kWitness};
  EXPECT_EQ(control::make_way_for_standby(record, hosts, 0), (Move{Role::kWitness, "b1"}));
  host("a2").roles = {Role::kWitness};
  EXPECT_EQ(control::make_way_for_standby(record, hosts, 0), std::nullopt);
}

TEST_F(Moves, APrimaryLeavesAStandbyHostByWayOfItsStandby) {
  place("as", "bs", "a2");
  EXPECT_TRUE(control::is_out_of_place(record, hosts));
  EXPECT_EQ(next(), (Move{Role::kStandby, "a1"}));
  place("as", "a1", "a2");
  EXPECT_EQ(next(), (Move{Role::kPrimary, "a1"}));
}

TEST_F(Moves, APrimaryDoesNotReturnToAHostThatStarvedIt) {
  record.spec.preferred_primary = "a1";
  host("a1").short_of_cpu = true;
  place("as", "a1", "b2");
  EXPECT_EQ(next(), (Move{Role::kStandby, "a2"}));
  hosts = {host("as"), host("a1"), host("b2")};
  EXPECT_EQ(next(), std::nullopt);
  host("a1").short_of_cpu = false;
  EXPECT_EQ(next(), (Move{Role::kPrimary, "a1"}));
}

TEST_F(Moves, APrimaryReturnsToItsRackAndToItsNamedHost) {
  place("b1", "as", "a2");
  EXPECT_TRUE(control::is_out_of_place(record, hosts));
  EXPECT_EQ(next(), (Move{Role::kStandby, "a1"}));
  place("b1", "a1", "a2");
  EXPECT_EQ(next(), (Move{Role::kPrimary, "a1"}));
  record.spec.preferred_primary = "b2";
  place("a1", "as", "a2");
  EXPECT_EQ(next(), (Move{Role::kStandby, "b2"}));
  host("b2").draining = true;
  EXPECT_EQ(next(), std::nullopt);
}

TEST_F(Moves, OnlyARacksOwnStandbyCountsOnRoomThatItHasLent) {
  for (const char* name : {"as", "bs"})
    host(name).memory_lent = host(name).memory_used = host(name).memory_capacity;
  place("a1", "b1", "a2");
  EXPECT_EQ(next(), (Move{Role::kStandby, "as"}));
  host("as").memory_lent = 0;
  EXPECT_EQ(next(), std::nullopt);
}

TEST_F(Moves, AWitnessThatIsToOutliveTheRackStaysOutside) {
  record.spec.survives_rack = true;
  place("a1", "as", "b2");
  EXPECT_FALSE(control::is_out_of_place(record, hosts));
  record.spec.preferred_witness = "a2";
  EXPECT_EQ(next(), std::nullopt);
}

TEST_F(Moves, ReplicasReturnToTheirRoleAndRack) {
  place("a1", "b1", "b2");
  EXPECT_EQ(next(), (Move{Role::kStandby, "as"}));
  place("a1", "as", "b2");
  EXPECT_EQ(next(), (Move{Role::kWitness, "a2"}));
}

TEST_F(Moves, OnlyAWitnessReturnsToAHostThatAGatewayMissed) {
  out_of_reach = {"a1", "a2", "as"};
  place("as", "bs", "b2");
  EXPECT_EQ(next(), (Move{Role::kStandby, "b1"}));
  place("a1", "bs", "b2");
  EXPECT_EQ(next(), (Move{Role::kWitness, "a2"}));
}

TEST_F(Moves, ANamedHostIsTheBestPlace) {
  record.spec.preferred_witness = "b2";
  place("a1", "as", "b2");
  EXPECT_FALSE(control::is_out_of_place(record, hosts));
  place("a1", "as", "a2");
  EXPECT_EQ(next(), (Move{Role::kWitness, "b2"}));
}

TEST_F(Moves, ACopyWaitsForABusyHostAndDoesNotMoveSideways) {
  place("a1", "b1", "a2");
  host("as").resyncs = 2;
  EXPECT_EQ(next(), std::nullopt);
  host("as").draining = true;
  EXPECT_EQ(next(), (Move{Role::kStandby, "bs"}));
  place("a1", "bs", "a2");
  EXPECT_EQ(next(), std::nullopt);
}

}  // namespace
}  // namespace ccr::testing
