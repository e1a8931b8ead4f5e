// A guest's crash may destroy the copy that it runs on, which must then not be the last.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class LastCopy : public Scenario {};

INSTANTIATE_TEST_SUITE_P(Seeds, LastCopy, kScenarioSeeds);

TEST_P(LastCopy, RunsNoCallbackUntilAnotherIsRecorded) {
  cluster.power_off(witness->machine);
  cluster.kill(primary->machine);
  const auto successor = [&]() -> Primary* {
    Copy* holder = cluster.holder(Role::kPrimary);
    return holder != nullptr && &holder->host() == standby ? holder->primary() : nullptr;
  };
  step_until([&] { return successor() != nullptr; });
  const Record inherited = record();
  while (std::ranges::all_of(record().replicas, [&](const Member& one) { return inherited.names(one.id); })) {
    ASSERT_TRUE(successor()->guest_must_pause(standby->machine.clock()));
    ASSERT_LT(world.now(), cluster.last_reply + 20s);
    world.run_for(1ms);
  }
  expect_service();
}

}  // namespace
}  // namespace ccr::sim
