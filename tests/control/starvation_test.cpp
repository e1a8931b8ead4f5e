#include "control/starvation.h"

#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using control::has_more_cpu;
using protocol::Role;

control::PrimaryReport report_of(Duration backlog, double core_wait_share) {
  control::PrimaryReport report;
  report.waits.oldest_us = backlog / 1us;
  report.waits.guest.p99_us = 900'000;  // it lasts for seconds
  report.guest_core_wait_share = core_wait_share;
  return report;
}

// Or 600.
int seconds_to_tell(const std::vector<control::PrimaryReport>& cycle, double stolen_share = 0) {
  control::Starvation starvation;
  int seconds = 0;
  for (; seconds < 600 && !starvation.lasts(); ++seconds)
    starvation.add(cycle[seconds % cycle.size()], {.stolen_share = stolen_share});
  return seconds;
}

TEST(Starvation, ShowsInSecondsWhoeverTakesTheCores) {
  EXPECT_EQ(seconds_to_tell({report_of(300ms, 0.4)}), 4);
  EXPECT_EQ(seconds_to_tell({report_of(300ms, 0.02)}, 0.4), 4);
  EXPECT_LT(seconds_to_tell({report_of(300ms, 0.4), report_of(90ms, 0.3), report_of(9ms, 0.1)}), 10);
}

TEST(Starvation, ABurstInEveryOtherSecondIsNone) {
  EXPECT_EQ(seconds_to_tell({report_of(300ms, 0.6), report_of(9ms, 0.6)}), 600);
}

TEST(Starvation, NorIsAGuestThatIsSlowByItselfOrKeepsUp) {
  EXPECT_EQ(seconds_to_tell({report_of(5s, 0.1)}, 0.05), 600);
  EXPECT_EQ(seconds_to_tell({report_of(20ms, 0.3)}, 0.3), 600);
}

TEST(Starvation, NorAreRepliesThatWaitForReplicas) {
  control::PrimaryReport report = report_of(300ms, 0.4);
  report.waits.guest.p99_us = 9'000;
  EXPECT_EQ(seconds_to_tell({report}), 600);
}

TEST(Starvation, OneThatKeepsUpIsStolenFromOnlyWhileBusyAndForSecondsOnEnd) {
  control::Starvation starvation;
  control::PrimaryReport report = report_of(5ms, 0);
  const auto after = [&](int seconds, double stolen_share) {
    while (seconds-- > 0) starvation.add(report, {.stolen_share = stolen_share});
    return starvation.is_stolen_from();
  };
  EXPECT_FALSE(after(60, 0.5));
  report.epochs_per_second = 500;
  EXPECT_FALSE(after(3, 0.5));
  EXPECT_FALSE(after(60, 0.25));
  EXPECT_FALSE(after(3, 0.5));
  EXPECT_TRUE(after(1, 0.5));
  EXPECT_FALSE(starvation.lasts());
}

TEST(Starvation, ItLeavesOnlyIfMostOtherPrimariesLoseFarLess) {
  using control::is_stolen_from_alone;
  EXPECT_TRUE(is_stolen_from_alone({1.2, 0.52}, {{1.4, 0.03}, {1.4, 0.45}, {1.3, 0.07}}));
  EXPECT_FALSE(is_stolen_from_alone({1.2, 0.4}, {{1.4, 0.03}, {1.4, 0.3}}));
  EXPECT_FALSE(is_stolen_from_alone({1.2, 0.4}, {{1.4, 0.2}, {1.4, 0.2}, {1.3, 0.2}}));
  EXPECT_FALSE(is_stolen_from_alone({1.2, 0.4}, {}));
}

TEST(Starvation, ABetterHostHasIdleCoresThatAreNotAsStolen) {
  EXPECT_TRUE(has_more_cpu({1.9, 0.01}, {0.4, 0.0}));
  EXPECT_TRUE(has_more_cpu({1.9, 0.15}, {6.0, 0.4}));
  EXPECT_FALSE(has_more_cpu({0.9, 0.0}, {0.0, 0.4}));
  EXPECT_FALSE(has_more_cpu({5.0, 0.3}, {0.2, 0.4}));
  EXPECT_FALSE(has_more_cpu({12, 0.0}, {9, 0.04}));
  EXPECT_FALSE(has_more_cpu({}, {0.0, 0.4}));  // as 0.4.0 answers
}

TEST(Starvation, AStandbyHostOnTheWayNeedOnlyBeNoWorse) {
  EXPECT_TRUE(control::can_pass_through({2.7, 0.45}, {0.9, 0.51}));
  EXPECT_TRUE(control::can_pass_through({1.9, 0.01}, {0.4, 0.0}));
  EXPECT_FALSE(control::can_pass_through({2.7, 0.55}, {0.9, 0.51}));
  EXPECT_FALSE(control::can_pass_through({0.9, 0.0}, {0.9, 0.51}));
}

class StarvedRack : public ::testing::Test {
 protected:
  StarvedRack() {
    for (int number = 0; number < 21; ++number) {
      hosts.push_back(roomy_host(fmt::format("h{}", number), ""));
      hosts.back().primaries = number < 20 ? 1 : 0;
      if (number < 20) hosts.back().memory_used = hosts.back().memory_capacity;
    }
    for (const char* name : {"s1", "s2"}) hosts.emplace_back(roomy_host(name, "")).roles = {Role::kStandby};
    record.primary = {1, Role::kPrimary, "h0"};
    record.replicas = {{2, Role::kStandby, "s1"}, {3, Role::kWitness, "h1"}};
  }

  std::vector<directory::HostInfo> hosts;
  protocol::Record record{.spec = {.heap_bytes = kGiB, .image_bytes = kGiB}};
};

TEST_F(StarvedRack, AShortageIsCommonBeyondAQuarterOfTheBusyHosts) {
  hosts[20].short_of_cpu = true;  // its primary has left
  for (int number = 0; number < 5; ++number) hosts[number].short_of_cpu = true;
  EXPECT_FALSE(control::is_shortage_common(hosts));
  hosts[5].short_of_cpu = true;
  EXPECT_TRUE(control::is_shortage_common(hosts));
  EXPECT_FALSE(control::is_shortage_common({hosts[0], hosts[21]}));
}

TEST_F(StarvedRack, OnlyASoundPrimaryHostWithRoomIsAHome) {
  EXPECT_EQ(control::likely_homes(record, hosts, 0), std::vector{hosts[20]});
  hosts[20].short_of_cpu = true;
  EXPECT_TRUE(control::likely_homes(record, hosts, 0).empty());
}

}  // namespace
}  // namespace ccr::testing
