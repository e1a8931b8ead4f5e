// Which notaries a primary's next record names (N5).
#include "protocol/record/notary_panel.h"

#include <gtest/gtest.h>

#include "tests/protocol/notary_lists.h"

namespace ccr::protocol {
namespace {

using enum NotaryHealth::State;

class Panel : public testing::Test, NotaryWatch {
 protected:
  const std::optional<std::vector<Notary>>& renewal_after(Duration time) {
    for (const Time end = now_ + time; now_ <= end; now_ += 50ms) panel.tick(record, true, now_);
    return panel.renewal();
  }

  Record record = first_record(5);
  std::map<DiskId, NotaryHealth> health;  // of those that are not simply well
  std::vector<Notary> spares;
  NotaryPanel panel{*this};

 private:
  NotaryHealth notary_health(const Notary& notary) override {
    return health.contains(notary.disk) ? health.at(notary.disk) : NotaryHealth{kWell, notary};
  }
  std::vector<Notary> spare_notaries(const Record& /*record*/) override { return spares; }

  Time now_{1h};
};

TEST_F(Panel, KeepsAListThatIsWellOrNotYetHeardFrom) {
  spares = notaries_numbered({5});
  health[2] = {kUnknown};
  EXPECT_FALSE(renewal_after(1min));
}

TEST_F(Panel, NamesANewBootAndANewName) {
  health[2] = {kWell, {"renamed", "elsewhere", 2, 77}};
  EXPECT_EQ(renewal_after(0s).value().at(2), health[2].current);
}

TEST_F(Panel, ReplacesOneThatIsGoneBeforeOneThatIsLeaving) {
  health[1] = {kWell, notary_number(1), true};
  health[3] = {kGone};
  spares = notaries_numbered({4, 5});
  EXPECT_EQ(renewal_after(0s), notaries_numbered({0, 1, 2, 5, 4}));
  spares = notaries_numbered({5, 6});
  EXPECT_EQ(renewal_after(1s), notaries_numbered({0, 6, 2, 5, 4}));
}

TEST_F(Panel, GivesAWipedHostOnlyItsOwnSeat) {
  health[1] = health[3] = {kGone};
  spares = {{"h3", "", 33, kFirstBoot}};
  std::vector<Notary> expected = record.notaries;
  expected[3] = spares.front();
  EXPECT_EQ(renewal_after(0s), expected);
}

TEST_F(Panel, ShrinksLateAndToNoFewerThanThree) {
  health[0] = health[1] = health[2] = {kGone};
  EXPECT_FALSE(renewal_after(kShrinkNotariesAfter - 1s));
  EXPECT_EQ(renewal_after(2s), notaries_numbered({2, 3, 4}));
}

TEST_F(Panel, DropsThoseThatAreLeavingOnceNoSpareHasAnswered) {
  for (const DiskId number : {0, 1, 2}) health[number] = {kWell, notary_number(number), true};
  EXPECT_FALSE(renewal_after(500ms));
  EXPECT_EQ(renewal_after(1s), notaries_numbered({2, 3, 4}));
}

TEST_F(Panel, KeepsOneThatIsLeavingUntilOneThatIsGoneHasBeenDropped) {
  health[0] = {kWell, notary_number(0), true};
  health[1] = {kGone};
  EXPECT_FALSE(renewal_after(kShrinkNotariesAfter - 1s));
  EXPECT_EQ(renewal_after(2s), notaries_numbered({2, 3, 4}));
}

TEST_F(Panel, SlowOnesEndProtectionButNoSwapAndGiveWayToSpares) {
  for (const DiskId number : {3, 4}) health[number] = {kWell, notary_number(number), false, true};
  EXPECT_FALSE(renewal_after(1min));
  EXPECT_FALSE(panel.has_quorum_without("h0"));
  EXPECT_FALSE(panel.lacks_quorum_since());
  spares = notaries_numbered({5});
  EXPECT_EQ(renewal_after(1s), notaries_numbered({0, 1, 2, 5, 4}));
}

TEST_F(Panel, GrowsToNoMoreThanFive) {
  record = first_record(3);
  spares = notaries_numbered({7, 6, 5});
  EXPECT_EQ(renewal_after(0s), notaries_numbered({0, 1, 2, 7, 6}));
}

TEST_F(Panel, KnowsWhetherAQuorumIsInReach) {
  health[3] = health[4] = {kGone};
  renewal_after(0s);
  EXPECT_FALSE(panel.lacks_quorum_since());
  EXPECT_TRUE(panel.has_quorum_without("h4"));
  EXPECT_FALSE(panel.has_quorum_without("h0"));
  health[2] = {kWell, {"h2", "", 2, 77}};
  renewal_after(1s);
  EXPECT_TRUE(panel.lacks_quorum_since());
  EXPECT_EQ(panel.gone(), (std::vector<std::string>{"h3", "h4"}));
}

}  // namespace
}  // namespace ccr::protocol
