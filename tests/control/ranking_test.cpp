#include "control/ranking.h"

#include "channel/program.h"
#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using protocol::Role;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Ranking : public ::testing::Test {
 protected:
  std::vector<std::string> order(uint64_t seed = 0) const {
    std::vector<std::string> names;
    for (const auto& host : control::rank_hosts(hosts, need, seed).hosts) names.push_back(host.name);
    return names;
  }
  std::string obstacles() const { return control::rank_hosts(hosts, need, 0).obstacles; }

  std::vector<directory::HostInfo> hosts{roomy_host("a", "1"), roomy_host("b", "1"), roomy_host("c", "2")};
  control::Need need{{.heap_bytes = 16 * kGiB, .image_bytes = 17 * kGiB, .rack = "1"}, Role::kStandby};
};

TEST_F(Ranking, PreferenceBeatsRackWhichBeatsLoad) {
  hosts[0].standbys = 10;
  hosts[1].standbys = 20;
  EXPECT_THAT(order(), ElementsAre("a", "b", "c"));
  need.spec.preferred_standby = "c";
  EXPECT_THAT(order(), ElementsAre("c", "a", "b"));
}

TEST_F(Ranking, AnOldImageBeatsLoadButNotAfterAPrimaryWasDeposed) {
  need.spec.rack.clear();
  hosts[1].standbys = 20;
  hosts[2].standbys = 100;
  hosts[2].spares = {{need.spec.id, kGiB}};
  EXPECT_THAT(order(), ElementsAre("c", "a", "b"));
  need.deposed_on = "a";
  hosts[0].spares = hosts[2].spares;
  EXPECT_THAT(order(), ElementsAre("b", "c", "a"));
}

TEST_F(Ranking, SaysWhyEachHostCannot) {
  for (const char* name : {"d", "e", "f"}) hosts.push_back(roomy_host(name));
  need.spec.cpu_features = 1;
  for (auto& host : hosts) host.cpu_features = 3;
  need.avoid = {"a"};
  hosts[1].draining = true;
  hosts[2].roles = {Role::kWitness};
  hosts[3].cpu_features = 2;
  hosts[4].memory_used = 1009 * kGiB;
  hosts[5].uplink_capacity = hosts[5].uplink_used = 100;
  EXPECT_THAT(order(), IsEmpty());
  EXPECT_EQ(obstacles(),
            "a: another copy is there; b: draining; e: less than 16GiB of memory free; c: no standby role; "
            "d: the CPU lacks sse3, which the guest may use; f: the link is full");
}

TEST_F(Ranking, AHostWithTheMostCopiesTakesOnlyOneForWhichRepliesWait) {
  hosts.resize(1);
  hosts[0].primaries = hosts[0].witnesses = control::kMaxCopiesPerHost / 2;
  EXPECT_EQ(obstacles(), "a: it has 500 copies, the most that a host takes");
  need.exposed = true;
  EXPECT_THAT(order(), ElementsAre("a"));
}

TEST_F(Ranking, AGatewayWithTheMostWorkloadsBarsMoreInItsRack) {
  directory::GatewayInfo gateway{.name = "edge", .rack = "1"};
  gateway.serving.resize(control::kMaxWorkloadsPerGateway - 1);
  EXPECT_TRUE(control::check_gateways({gateway}, need.spec));
  gateway.serving.push_back(1);
  EXPECT_THAT(error_of(control::check_gateways({gateway}, need.spec)),
              ::testing::HasSubstr("edge serves 1000"));
  EXPECT_TRUE(control::check_gateways({gateway}, {.rack = "2"}));
}

TEST_F(Ranking, AHostThatIsOlderThanTheGuestIsNamedAsSuch) {
  need.spec.cpu_features = channel::kRunsVersion2;
  EXPECT_THAT(obstacles(), ::testing::HasSubstr("it runs ccr 0.3"));
  for (auto& host : hosts) host.cpu_features = channel::kRunsVersion2;
  need.spec.cpu_features = channel::kRuntimeFeatures;
  EXPECT_THAT(obstacles(), ::testing::HasSubstr("it runs ccr 0.4"));
}

TEST_F(Ranking, AWitnessNeedsOnlyDiskAndOvercommitReservesNothing) {
  need.role = Role::kWitness;
  need.spec.cpu_features = 1;
  for (auto& host : hosts) host.memory_used = host.memory_capacity;
  hosts[0].disk_used = hosts[1].disk_used = 1020 * kGiB;
  hosts[1].overcommit = true;
  EXPECT_THAT(order(), ElementsAre("b", "c"));
}

TEST_F(Ranking, ARecordWithNotariesKeepsAwayFromHostsOfVersion04) {
  hosts[0].record_format = hosts[1].record_format = 1;
  hosts[2].record_format = directory::kNotarisedFormat;
  need = control::need_for({.spec = need.spec, .notaries = {{"c"}}}, Role::kStandby);
  EXPECT_THAT(order(), ElementsAre("c"));
  EXPECT_EQ(obstacles(), "a, b: it runs ccr 0.4, which cannot read the record");
}

TEST_F(Ranking, AnAddressNeedsItsSubnetToRunAndThisVersionToBeKept) {
  need.spec.address = "10.0.5.17/24";
  hosts[0].client_subnets = hosts[1].client_subnets = {"fd00::2/64", "10.0.5.2/24"};
  hosts[1].record_format = directory::kNotarisedFormat;
  hosts[2].client_subnets = {"10.0.6.2/24"};
  need.role = Role::kStandby;
  EXPECT_THAT(order(), ElementsAre("a"));
  need.role = Role::kWitness;
  EXPECT_THAT(order(), ::testing::UnorderedElementsAre("a", "c"));
}

TEST_F(Ranking, ASecondWitnessTakesAnyDiskButANotarysAndADrainingOneLast) {
  hosts[0].draining = true;
  hosts[1].roles = {};
  hosts[2].roles = {Role::kStandby};
  need = control::need_of_disk(need.spec, {}, kGiB);
  EXPECT_THAT(order(), ElementsAre("c", "a"));
  need.wanted = "b";
  EXPECT_EQ(obstacles(), "b: no witness role");
}

TEST_F(Ranking, APrimaryPrefersAHostWithRoomForItsHomeWitness) {
  need.role = Role::kPrimary;
  hosts[0].disk_used = hosts[0].disk_capacity;
  hosts[1].primaries = 10;
  EXPECT_THAT(order(), ElementsAre("b", "a", "c"));
}

TEST_F(Ranking, OtherRolesStandInOnlyAsALastResort) {
  hosts[0].roles = {Role::kPrimary};
  hosts[1].roles = {Role::kWitness};
  hosts[2].roles = {Role::kStandby};
  EXPECT_THAT(order(), ElementsAre("c", "a"));
  need.role = Role::kPrimary;
  EXPECT_THAT(order(), ElementsAre("a"));
  need.source.emplace();
  EXPECT_THAT(order(), ElementsAre("a", "c"));
  need.wanted = "c";
  EXPECT_EQ(obstacles(), "c: no primary role");
  need.wanted = "z";
  EXPECT_EQ(obstacles(), "z: no such host is running");
}

TEST_F(Ranking, SparesAHostThatAnotherRoleNeeds) {
  need.spec.rack.clear();
  hosts[0].roles = hosts[2].roles = {Role::kPrimary, Role::kStandby};
  need.spec.preferred_primary = "c";
  hosts[0].standbys = 50;
  for (uint64_t seed = 0; seed < 20; ++seed) EXPECT_EQ(order(seed)[0], "a");
}

TEST_F(Ranking, SimultaneousChoosersSpread) {
  hosts.clear();
  for (int index = 0; index < 20; ++index) hosts.push_back(roomy_host(std::to_string(index)));
  std::map<std::string, int> chosen;
  for (uint64_t seed = 0; seed < 20; ++seed) EXPECT_LE(++chosen[order(seed)[0]], 4);

  for (auto& host : hosts) host.standbys = 20;
  hosts[0].standbys = 18;
  int to_the_emptiest = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) to_the_emptiest += order(seed)[0] == "0" ? 1 : 0;
  EXPECT_THAT(to_the_emptiest, ::testing::AllOf(::testing::Gt(100), ::testing::Lt(500)));
}

}  // namespace
}  // namespace ccr::testing
