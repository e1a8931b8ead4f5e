#include "cli/balance.h"

#include <random>

#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using cli::Placed;
using cli::Placement;
using protocol::Role;

class Balance : public ::testing::Test {
 protected:
  void add_hosts(size_t count, const std::string& rack = "a") {
    for (; count > 0; --count) hosts.push_back(roomy_host(fmt::format("h{}", hosts.size()), rack));
  }
  Placed& add(Placement placement) {
    return workloads.emplace_back(
        Placed{{.heap_bytes = 16 * kGiB, .image_bytes = 17 * kGiB, .rack = "a"}, std::move(placement)});
  }
  // Returns how many workloads have moved.
  int rebalance() {
    const std::vector<Placement> wanted = cli::balance(workloads, hosts);
    int moved = 0;
    for (size_t index = 0; index < wanted.size(); ++index) {
      const Placement& next = wanted[index];
      EXPECT_EQ(std::set({next.primary, next.standby, next.witness}).size(), 3);
      moved += std::exchange(workloads[index].hosts, next) != next ? 1 : 0;
    }
    return moved;
  }
  int64_t copies(const std::string& host, Role role) const {
    return std::ranges::count_if(workloads, [&](const Placed& one) {
      return one.hosts[role] == host || (role == Role::kWitness && one.hosts.primary == host);
    });
  }
  int64_t spread(Role role) const {
    std::set<int64_t> counts;
    for (const directory::HostInfo& host : hosts) counts.insert(copies(host.name, role));
    return *counts.rbegin() - *counts.begin();
  }

  std::vector<directory::HostInfo> hosts;
  std::vector<Placed> workloads;
};

TEST_F(Balance, AnyFleetBecomesEvenInOneRun) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    hosts.clear();
    workloads.clear();
    add_hosts(3 + random() % 5);
    for (uint64_t count = random() % 30; count > 0; --count) {
      std::ranges::shuffle(hosts, random);
      add({hosts[0].name, hosts[1].name, hosts[2].name});
    }
    add_hosts(1 + random() % 3);
    rebalance();
    EXPECT_LE(spread(Role::kPrimary), 1);
    EXPECT_LE(spread(Role::kStandby), 2);  // the emptier host may have the primary of each that could move
    EXPECT_LE(spread(Role::kWitness), 2);
    EXPECT_EQ(rebalance(), 0);
  }
}

TEST_F(Balance, ANewHostTakesOnlyItsShare) {
  add_hosts(5);
  for (directory::HostInfo& host : hosts) host.roles = {Role::kPrimary};
  hosts[3].roles = {Role::kStandby};
  hosts[4].roles = {Role::kWitness};
  for (int index = 0; index < 6; ++index) add({hosts[index % 2].name, "h3", "h4"});
  EXPECT_EQ(rebalance(), 2);
  EXPECT_EQ(copies("h2", Role::kPrimary), 2);
  EXPECT_EQ(copies("h3", Role::kStandby), 6);
}

TEST_F(Balance, NothingGoesToAHostThatIsDrainedFullOrInAnotherRack) {
  add_hosts(5);
  add_hosts(1, "b");
  hosts[3].draining = true;
  hosts[4].memory_capacity = 20 * kGiB;
  for (int index = 0; index < 12; ++index) add({"h0", "h1", "h2"});
  rebalance();
  for (const Role role : cli::kRoles) EXPECT_EQ(copies("h3", role) + copies("h5", role), 0);
  EXPECT_EQ(copies("h4", Role::kPrimary) + copies("h4", Role::kStandby), 1);
}

TEST_F(Balance, NoPrimaryGoesToAHostThatHasStarvedOne) {
  add_hosts(4);
  hosts[3].short_of_cpu = true;
  for (int index = 0; index < 8; ++index) add({"h0", "h1", "h2"});
  rebalance();
  EXPECT_EQ(copies("h3", Role::kPrimary), 0);
}

TEST_F(Balance, ANamedHostKeepsItsCopiesAndGetsThemBack) {
  add_hosts(5);
  for (int index = 0; index < 4; ++index)
    add({index == 0 ? "h3" : "h0", "h1", "h2"}).spec.preferred_primary = "h0";
  add({"h0", "h1", "h2"}).may_move = false;
  rebalance();
  EXPECT_EQ(copies("h0", Role::kPrimary), 5);
  EXPECT_EQ(workloads.back().hosts, (Placement{"h0", "h1", "h2"}));
}

}  // namespace
}  // namespace ccr::testing
