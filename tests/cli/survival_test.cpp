// What `ccr status` says of racks.
#include "cli/survival.h"

#include <gmock/gmock.h>

#include "cli/status_view.h"

namespace ccr::cli {
namespace {

using protocol::Role;
using testing::HasSubstr;
using testing::Not;

// Racks a, b and c, each with four hosts for one primary each, and a standby host for two.
class Racks : public testing::Test {
 protected:
  Racks() {
    for (const std::string rack : {"a", "b", "c"}) {
      for (const std::string number : {"1", "2", "3", "4", "s"}) {
        const bool is_standby = number == "s";
        hosts.push_back(
            {.name = rack + number,
             .roles = is_standby ? std::vector{Role::kStandby} : std::vector{Role::kPrimary, Role::kWitness},
             .rack = rack,
             .memory_capacity = is_standby ? 2 * kGiB : kGiB,
             .disk = hosts.size() + 1});
      }
    }
  }

  directory::HostInfo& host(const std::string& name) {
    return *std::ranges::find(hosts, name, &directory::HostInfo::name);
  }
  void kill(const std::string& name) {
    std::erase_if(hosts, [&](const auto& one) { return one.name == name; });
  }
  WorkloadStatus& add(const std::string& primary, const std::string& witness,
                      const std::vector<std::string>& notaries = {"a1", "as", "b1", "b2", "c1"}) {
    WorkloadStatus& status = workloads.emplace_back();
    status.report.state = control::State::kProtected;
    status.record.spec = {.name = fmt::format("w{:03}", workloads.size()), .heap_bytes = kGiB, .rack = "a"};
    status.record.primary = {1, Role::kPrimary, primary};
    status.record.replicas = {
        {2, Role::kStandby, "as"}, {3, Role::kWitness, witness}, {4, Role::kWitness, primary}};
    for (const std::string& name : notaries) status.record.notaries.push_back({name, "", host(name).disk});
    host(primary).memory_used += kGiB;
    host("as").memory_used += kGiB;
    return status;
  }
  RackStatus rack_a() const {
    const std::vector<RackStatus> racks = sum_up_racks(workloads, hosts);
    return *std::ranges::find(racks, "a", &RackStatus::name);
  }

  std::vector<directory::HostInfo> hosts;
  std::vector<WorkloadStatus> workloads;
};

TEST_F(Racks, ARackIsSurvivedWithACopyAndAQuorumOutside) {
  EXPECT_EQ(survival_of(add("a1", "a2"), hosts), Survival::kHost);
  EXPECT_EQ(survival_of(add("a1", "b1", {"a1", "a2", "as", "b1", "c1"}), hosts), Survival::kHost);
  const WorkloadStatus status = add("a1", "b1");
  EXPECT_EQ(survival_of(status, hosts), Survival::kRack);
  kill("c1");
  EXPECT_EQ(survival_of(status, hosts), Survival::kHost);
  kill("b2");
  EXPECT_EQ(survival_of(status, hosts), Survival::kNothing);
}

TEST_F(Racks, EachDeathUsesUpASpare) {
  add("a1", "a2");
  add("a2", "a1");
  EXPECT_EQ(rack_a().primary_deaths, 2);
  host("a3").memory_used = host("a3").memory_lent = kGiB;
  EXPECT_EQ(rack_a().primary_deaths, 2);
  kill("a2");
  EXPECT_EQ(rack_a().primary_deaths, 1);
  host("a4").draining = true;
  EXPECT_EQ(rack_a().primary_deaths, 0);

  EXPECT_EQ(rack_a().standby_deaths, 2);
  host("bs").memory_used = host("cs").memory_used = 2 * kGiB;
  EXPECT_EQ(rack_a().standby_deaths, 0);
}

TEST_F(Racks, ALargeFleetIsSummedUpWithItsWorstFirst) {
  while (workloads.size() < 200) add("a1", "a2");
  workloads[150].report.state = control::State::kDown;
  workloads[20].report.state = control::State::kUnprotected;
  const std::vector<RackStatus> racks = sum_up_racks(workloads, hosts);
  const std::string text = workloads_text(workloads, 0, racks);
  EXPECT_THAT(text, testing::ContainsRegex("w151 +down.*w021 +unprotected.*\na +5 +200 +1 +0 +1 "));
  EXPECT_THAT(text, Not(HasSubstr("w001")));
  EXPECT_THAT(workloads_text(workloads, 0, racks, true), HasSubstr("w001"));
}

}  // namespace
}  // namespace ccr::cli
