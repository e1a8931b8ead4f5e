// A guest whose epochs last seconds.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class LongEpochs : public Scenario {
 protected:
  void hold_guest_in_mid_epoch(Duration duration) {
    Copy& copy = *cluster.holder(Role::kPrimary);
    step_until([&] { return copy.primary()->log().last().ends_epoch == 0; });
    copy.hold_guest(duration);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LongEpochs, kScenarioSeeds);

TEST_P(LongEpochs, ARecruitWaitsForTheEndOfOne) {
  hold_guest_in_mid_epoch(3 * kDiscardAfter);
  cluster.power_off((GetParam() % 2 == 0 ? standby : witness)->machine);
  world.run_for(3 * kDiscardAfter);
  expect_protected();
  for (const auto& [text, count] : cluster.events) EXPECT_FALSE(text.starts_with("the resync of")) << text;
}

}  // namespace
}  // namespace ccr::sim
