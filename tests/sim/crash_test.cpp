// A guest that keeps crashing (R10).
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class Crashes : public Scenario {
 protected:
  Gateway& gateway(size_t number) { return *cluster.gateway_on(cluster.gateway_machines.at(number)); }

  void crash_by_input() {
    const size_t before = record().crash.count;
    while (record().crash.count == before) {
      gateway(0).handle([&] { gateway(0).send_request(Request::Effect::kCrash); });
      world.run_for(300ms);
    }
  }
  void crash(const GuestCrash& crash) {
    Copy& copy = *cluster.holder(Role::kPrimary);
    step_until([&] { return copy.primary()->log().last().ends_epoch != 0; });  // so that it can be undone
    const size_t before = record().crash.count;
    copy.handle([&] { copy.primary()->on_crash(crash, primary->machine.clock()); });
    step_until([&] { return record().crash.count > before; });
    if (record().halted.empty()) step_until([&] { return copy.primary() != nullptr; });
  }
  void crash_among_resent_input(ConnectionId local) {
    const auto is_ready = [&] {
      const Primary* leader = cluster.holder(Role::kPrimary)->primary();
      return leader != nullptr && leader->gateways().careful() && leader->log().last().ends_epoch != 0;
    };
    if (record().crash.count > 0) step_until(is_ready);
    for (int count = 0; count < 20; ++count)
      gateway(0).handle([&] { gateway(0).send_request(Request::Effect::kNone); });
    crash({.reason = "bad input", .event = EventKind::kData, .connection = 1ULL << kSlotShift | local});
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, Crashes, kScenarioSeeds);

TEST_P(Crashes, ResetTheConnectionThatIsBlamed) {
  crash_by_input();
  expect_protected();
  EXPECT_GT(gateway(0).broken(), 0);
  EXPECT_EQ(gateway(1).broken(), 0);
}

TEST_P(Crashes, KeepNoDeadGatewayAlive) {
  const GatewayId dead = gateway(1).id();
  cluster.gateway_machines.at(1).pause();
  for (const Time end = world.now() + 8s; world.now() < end; world.run_for(500ms)) crash_by_input();
  step_until([&] { return cluster.holder(Role::kPrimary)->primary() != nullptr; });
  EXPECT_TRUE(cluster.holder(Role::kPrimary)->primary()->streams().is_retired(dead));
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Crashes, StarveNoDistantGateway) {
  const size_t far = GetParam() % 2;
  cluster.gateway_machines.at(far).lag = 200ms;
  for (int round = 0; round < 4; ++round) {
    const uint64_t answers = gateway(far).answers();
    const size_t crashes = record().crash.count;
    for (const Time end = world.now() + 5s; world.now() < end; world.run_for(1ms))
      gateway(1 - far).handle([&] { gateway(1 - far).send_request(Request::Effect::kCrash); });
    EXPECT_GT(gateway(far).answers(), answers);
    EXPECT_GT(record().crash.count, crashes + 2);
  }
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(Crashes, KeepNoDroppedCopyAlive) {
  const CopyId dropped = cluster.holder(Role::kStandby)->id();
  standby->machine.pause();
  expect_protected();
  crash_by_input();
  expect_protected();
  standby->machine.resume();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.find(dropped) == nullptr; }, 15s));
}

TEST_P(Crashes, CancelNoResync) {
  cluster.shape.transfer_time = 5s;
  const Role role = GetParam() % 2 == 0 ? Role::kStandby : Role::kWitness;
  const CopyId lost = cluster.holder(role)->id();
  cluster.power_off(cluster.holder(role)->host().machine);
  const auto is_replaced = [&] { return record().is_full() && !record().names(lost); };
  for (const Time end = world.now() + 20s; world.now() < end && !is_replaced();) crash_by_input();
  EXPECT_TRUE(is_replaced());
  int resyncs = 0;
  for (const auto& [text, count] : cluster.events) resyncs += text.starts_with("resyncing") ? count : 0;
  EXPECT_EQ(resyncs, 3 + 1);
}

TEST_P(Crashes, LeaveOnlyTheLastCulpritsInTheRecord) {
  for (int times = 0; times < 20; ++times) crash_by_input();
  EXPECT_LE(record().crash.poisoned.size(), 2);
}

// Each crash comes before the guest has got as far as the first culprit's abort.
TEST_P(Crashes, ManyCulpritsPushOutNoneThatTheGuestHasYetToHearOf) {
  constexpr ConnectionId kFirst = 1000;
  cluster.trading = false;
  expect_protected();
  crash({.reason = "before"});
  for (ConnectionId local = kFirst; local < kFirst + 70; ++local)
    crash({.reason = "bad close", .event = EventKind::kAbort, .connection = 1ULL << kSlotShift | local});
  EXPECT_EQ(record().crash.poisoned.at(0).connection, kFirst);

  // No input was resent, and still the aborts have an epoch each, so that no crash can undo those before it.
  const Gateways& gateways = cluster.holder(Role::kPrimary)->primary()->gateways();
  const Poison first = record().crash.poisoned.front();
  const Poison last = record().crash.poisoned.back();
  step_until([&] { return !gateways.owes_abort(last); });
  EXPECT_TRUE(gateways.careful());
  step_until([&] { return !gateways.owes_abort(first); });
  EXPECT_FALSE(gateways.careful());
}

TEST_P(Crashes, EachCloseGetsItsOwnTwoTries) {
  const auto crash_closing = [&](ConnectionId local) {
    crash({.reason = "bad close", .event = EventKind::kClose, .connection = 1ULL << kSlotShift | local});
    expect_protected();
    return record().crash.poisoned.size();
  };
  EXPECT_EQ(crash_closing(1000), 0);
  EXPECT_EQ(crash_closing(1001), 0);
  EXPECT_EQ(crash_closing(1001), 1);
}

TEST_P(Crashes, ResentInputGetsItsOwnTwoTries) {
  crash_among_resent_input(1000);
  crash_among_resent_input(1001);
  EXPECT_EQ(record().crash.poisoned.size(), 0);
  crash_among_resent_input(1001);
  EXPECT_EQ(record().crash.poisoned.size(), 1);
}

// Slots go to new gateways in the order of their greetings, which may differ from term to term.
TEST_P(Crashes, AGatewaysFirstInputGetsTwoTriesWhateverItsSlot) {
  cluster.trading = false;
  expect_protected();
  for (Machine& machine : cluster.gateway_machines) cluster.power_off(machine);
  for (Machine& machine : cluster.gateway_machines) {
    cluster.start(machine);
    world.run_for(5s);
  }
  cluster.gateway_machines.at(0).lag = 10ms;
  crash_by_input();
  expect_protected();
  EXPECT_EQ(record().crash.poisoned.size(), 1);
  EXPECT_EQ(record().crash.count, 2);
}

TEST_P(Crashes, CulpritsThatTakeTurnsAreClosedInTheEnd) {
  for (ConnectionId turn = 0; turn < 5; ++turn) crash_among_resent_input(1000 + turn % 2);
  EXPECT_EQ(record().crash.poisoned.size(), 1);
}

// As when a timer closes a connection that it draws at random.
TEST_P(Crashes, SoAreClosesThatNeverRepeat) {
  cluster.trading = false;
  for (ConnectionId local = 1000; local < 1005; ++local) {
    expect_protected();
    crash({.reason = "bad close", .event = EventKind::kClose, .connection = 1ULL << kSlotShift | local});
  }
  EXPECT_EQ(record().crash.poisoned.size(), 1);
}

TEST_P(Crashes, ATimerThatTakesLongToCrashAgainHalts) {
  crash({.reason = "bad timer", .in_timer = true});
  world.run_for(60s);
  crash({.reason = "bad timer", .in_timer = true, .lasted = 59s});
  EXPECT_TRUE(record().is_halted_by_timer());
}

TEST_P(Crashes, AHaltRaisesTheFloorOverEveryReply) {
  crash({.reason = "bad timer", .in_timer = true});
  expect_protected();
  const Primary& leader = *cluster.holder(Role::kPrimary)->primary();
  const Mark released{leader.term(), leader.log().last_epoch_end(leader.released())};
  crash({.reason = "bad timer", .in_timer = true, .lasted = 59s});
  ASSERT_TRUE(record().is_halted_by_timer());
  EXPECT_GE(record().floor, released);
}

TEST_P(Crashes, ATimerThatWasSoundForLongGetsAnotherTry) {
  crash({.reason = "bad timer", .in_timer = true});
  world.run_for(60s);
  crash({.reason = "bad timer", .in_timer = true, .lasted = 1s});
  expect_protected();
}

TEST_P(Crashes, OnlyManyKillsInARowAreBlamedOnTheTimer) {
  for (int kills = 0; kills < 5; ++kills) {
    ASSERT_EQ(record().halted, "");
    crash({.reason = "killed", .in_timer = true, .was_killed = true});
  }
  EXPECT_TRUE(record().is_halted_by_timer());
}

// As when it overwrites the runtime's memory, and the guest dies as it closes that epoch.
TEST_P(Crashes, AnInputThatFailsOutsideItsCallbackIsClosedInTheEnd) {
  cluster.shape.hides_culprits = true;
  cluster.trading = false;
  expect_protected();
  crash_by_input();
  expect_protected();
  EXPECT_EQ(record().crash.poisoned.size(), 1);
  EXPECT_EQ(record().crash.count, 5);
}

class Lone : public Scenario {};

INSTANTIATE_TEST_SUITE_P(Seeds, Lone, kScenarioSeeds);

TEST_P(Lone, APrimaryTellsEachObstacleOnce) {
  for (Host& host : cluster.hosts) {
    if (&host != primary) cluster.power_off(host.machine);
  }
  world.run_for(20s);
  const auto told = cluster.events;
  world.run_for(60s);
  EXPECT_EQ(cluster.events, told);
}

}  // namespace
}  // namespace ccr::sim
