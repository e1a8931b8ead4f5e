// A guest that dies outside its callbacks, as when one has overwritten the runtime's memory (R10).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class RuntimeDeaths : public Scenario {
 protected:
  // The guest closes no epoch for `lasting`, and then dies.
  void die(const GuestCrash& crash, Duration lasting) {
    Copy& copy = *cluster.holder(Role::kPrimary);
    step_until([&] { return copy.primary()->log().last().ends_epoch != 0; });  // so that it can be undone
    copy.hold_guest(1h);
    world.run_for(lasting);
    const size_t before = record().crash.count;
    copy.handle([&] { copy.primary()->on_crash(crash, primary->machine.clock()); });
    step_until([&] { return record().crash.count > before; });
    if (record().halted.empty()) step_until([&] { return copy.primary() != nullptr; });
  }
  void stop_trading() {
    cluster.trading = false;
    expect_protected();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RuntimeDeaths, kScenarioSeeds);

TEST_P(RuntimeDeaths, TheFifthInARowHalts) {
  stop_trading();
  for (int deaths = 0; deaths < 5; ++deaths) {
    ASSERT_EQ(record().halted, "");
    die({"damaged"}, 100ms);
  }
  EXPECT_TRUE(record().is_halted_by_guest());
  EXPECT_TRUE(record().crash.may_be_timers());
  EXPECT_TRUE(record().crash.poisoned.empty());
}

TEST_P(RuntimeDeaths, TheyEndThoughInputWaits) {
  for (int deaths = 0; deaths < 20 && record().halted.empty(); ++deaths) die({"damaged"}, 300ms);
  EXPECT_TRUE(record().is_halted_by_guest());
  EXPECT_LE(record().crash.poisoned.size(), 1);
}

TEST_P(RuntimeDeaths, AGuestThatServesBetweenThemGoesOn) {
  for (int deaths = 0; deaths < 10; ++deaths) {
    die({"damaged"}, 0ms);
    ASSERT_EQ(record().halted, "");
    expect_protected();
  }
}

TEST_P(RuntimeDeaths, AnIdleGuestThatIsKilledGoesOn) {
  stop_trading();
  for (int deaths = 0; deaths < 10; ++deaths) {
    die({.reason = "killed", .was_killed = true}, 100ms);
    ASSERT_EQ(record().halted, "");
  }
}

}  // namespace
}  // namespace ccr::sim
