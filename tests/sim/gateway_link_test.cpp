// A live gateway keeps its clients, and a sound primary its place, whatever the link between them does.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class GatewayLink : public Scenario {
 protected:
  GatewayLink() : Scenario({.gateways = 1, .ring_events = 4096}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayLink, kScenarioSeeds);

TEST_P(GatewayLink, InputWhoseFramesTakeSecondsIsOnlyLate) {
  const Term term = record().term;
  cluster.trading = false;
  Machine& machine = cluster.gateway_machines.front();
  machine.out.bytes_per_second = 64'000;
  Gateway& gateway = *cluster.gateway_on(machine);
  gateway.handle([&] { gateway.send_burst(12'000); });
  EXPECT_TRUE(cluster.run_until([&] { return cluster.all_answered(); }, 30s));
  EXPECT_EQ(record().term, term);
  EXPECT_EQ(cluster.resets, 0);
}

class TwoGateways : public Scenario {
 protected:
  Copy& stop_guest() {
    Copy& copy = *cluster.holder(Role::kPrimary);
    step_until([&] { return copy.primary()->log().last().ends_epoch != 0; });
    copy.handle([&] { copy.primary()->on_crash({.reason = "bad luck"}, copy.machine().clock()); });
    return copy;
  }
  Copy& crash_guest() {
    const Term term = record().term;
    Copy& copy = stop_guest();
    step_until([&] { return copy.primary() != nullptr && copy.primary()->term() > term; });
    return copy;
  }

  Gateway& blip_behind_output() {
    Machine& machine = cluster.gateway_machines.front();
    Gateway& gateway = *cluster.gateway_on(machine);
    cluster.trading = false;
    machine.in.bytes_per_second = 100'000;
    gateway.handle([&] { gateway.send_burst(32'000); });
    world.run_for(2s);
    primary->machine.cut_off.insert(&machine);
    world.run_for(1s);
    primary->machine.cut_off.clear();
    return gateway;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, TwoGateways, kScenarioSeeds);

TEST_P(TwoGateways, ALinkThatIsResetIsNoDeath) {
  Machine& machine = cluster.gateway_machines.front();
  for (int resets = 0; resets < 20; ++resets) cluster.reset_links(machine);
  primary->machine.cut_off.insert(&machine);  // so that no dial gets through
  world.run_for(2500ms);
  primary->machine.cut_off.clear();
  expect_back_unaided();
}

TEST_P(TwoGateways, APrimaryThatWasCutOffItselfGivesThemTimeToReturn) {
  const Term term = record().term;
  for (Host& host : cluster.hosts) {
    cut(host.machine, cluster.etcd.machine);
    if (&host != primary) cut(host.machine, primary->machine);
  }
  for (Machine& machine : cluster.gateway_machines) cut(machine, primary->machine);
  world.run_for(8s);
  for (Host& host : cluster.hosts) {
    host.machine.cut_off.erase(&primary->machine);
    primary->machine.cut_off.erase(&host.machine);
  }
  world.run_for(1500ms);  // their dials are slower
  for (Machine& machine : cluster.gateway_machines) machine.cut_off.clear();
  primary->machine.cut_off = {&cluster.etcd.machine};
  expect_service();
  EXPECT_EQ(record().term, term);
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(TwoGateways, SoDoesOneThatWasCutOffWithAReplica) {
  Host* const neighbour = GetParam() % 2 == 0 ? standby : witness;
  const auto is_in_rack = [&](const Host& host) { return &host == primary || &host == neighbour; };
  for (Host& host : cluster.hosts) cut(host.machine, cluster.etcd.machine);
  for (Host* inside : {primary, neighbour}) {
    for (Host& host : cluster.hosts) {
      if (!is_in_rack(host)) cut(host.machine, inside->machine);
    }
    for (Machine& machine : cluster.gateway_machines) cut(machine, inside->machine);
  }
  world.run_for(8s);
  for (Host& host : cluster.hosts) {
    for (Host& other : cluster.hosts) host.machine.cut_off.erase(&other.machine);
  }
  world.run_for(1500ms);  // their dials are slower
  for (Machine& machine : cluster.gateway_machines) machine.cut_off.clear();
  for (Host& host : cluster.hosts) host.machine.cut_off = {&cluster.etcd.machine};
  expect_service();
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(TwoGateways, ThatTimeOutlastsACrashOfTheGuest) {
  Machine& late = cluster.gateway_machines.front();
  for (Host& host : cluster.hosts) {
    cut(host.machine, late);
    if (&host == primary) continue;
    cut(host.machine, cluster.etcd.machine);
    cut(host.machine, primary->machine);
  }
  cut(primary->machine, cluster.etcd.machine);
  world.run_for(8s);
  cluster.etcd.machine.cut_off.clear();
  for (Host& host : cluster.hosts) host.machine.cut_off = {&late};
  standby->machine.cut_off.insert(&cluster.etcd.machine);  // after a takeover now, service would await `late`
  expect_service();
  ASSERT_EQ(record().term, 1);
  standby->machine.cut_off = {&late};
  if (GetParam() % 2 == 0) {
    world.run_for(600ms);  // by when its last request to etcd has timed out, so that it restarts in place
    crash_guest();
  } else {  // the standby may be quicker
    const Term term = record().term;
    stop_guest();
    step_until([&] { return record().term > term; });
  }
  world.run_for(1s);
  late.cut_off.clear();
  for (Host& host : cluster.hosts) host.machine.cut_off.clear();
  expect_back_unaided();
}

// As one does that is nearly 500 ms away. This one only greets.
TEST_P(TwoGateways, CrashesAwaitOneThatTakesFiveLongRoundTrips) {
  const Gateway& near = *cluster.gateway_on(cluster.gateway_machines.front());
  const GatewayId far = cluster.gateway_on(cluster.gateway_machines.back())->id();
  cluster.gateway_machines.back().pause();
  crash_guest();
  Copy& copy = crash_guest();
  world.run_for(1500ms);
  const Hello hello{.term = record().term, .generation = record().generation};
  copy.handle([&] { copy.primary()->on_message(far, Lane::kGateway, hello, copy.machine().clock()); });
  const uint64_t answers = near.answers();
  world.run_for(1s);
  EXPECT_EQ(near.answers(), answers);
  world.run_for(1s);
  EXPECT_GT(near.answers(), answers);
}

TEST_P(TwoGateways, ShortCutsOfThePrimaryKeepNoDeadOneAlive) {
  const GatewayId dead = cluster.gateway_on(cluster.gateway_machines.front())->id();
  for (Host& host : cluster.hosts) cut(host.machine, cluster.etcd.machine);
  cluster.gateway_machines.front().pause();
  for (int stalls = 0; stalls < 4; ++stalls) {
    for (Host* host : {standby, witness}) host->machine.pause();
    world.run_for(600ms);
    for (Host* host : {standby, witness}) host->machine.resume();
    world.run_for(1400ms);
  }
  EXPECT_TRUE(cluster.holder(Role::kPrimary)->primary()->streams().is_retired(dead));
}

TEST_P(TwoGateways, ABlipOnASlowLinkHasNothingSentTwice) {
  Gateway& gateway = blip_behind_output();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.all_answered(); }, 60s));
  world.run_for(10s);
  EXPECT_EQ(gateway.repeated_outputs(), 0);
  EXPECT_EQ(cluster.resets, 0);
}

TEST_P(TwoGateways, OutputInOrderConnectsAGatewayWhoseWelcomeStandsBehindIt) {
  Gateway& gateway = blip_behind_output();
  step_until([&] { return !gateway.connected(); });
  step_until([&, before = gateway.answers()] { return gateway.answers() > before; });
  EXPECT_TRUE(gateway.connected());
}

TEST_P(TwoGateways, OutputThatComesAfterTheNewsOfATakeoverIsIgnored) {
  Machine& gateway = cluster.gateway_machines.front();
  for (Machine* machine : {&standby->machine, &cluster.etcd.machine}) cut(gateway, *machine);
  primary->machine.cut_off.insert(&gateway);
  world.run_for(150ms);
  primary->machine.pause();
  world.run_for(500ms);
  primary->machine.cut_off.clear();
  world.run_for(300ms);
  for (Machine* machine : cluster.machines()) machine->cut_off.clear();
  expect_back_unaided();
}

TEST_P(TwoGateways, APrimaryThatTheyKnowToBeDeposedRetiresNone) {
  const Term term = record().term;
  cut(primary->machine, cluster.etcd.machine);
  cluster.etcd.swap_delay = 7s;
  primary->machine.pause();
  step_until([&] { return record().term > term; });
  cluster.etcd.swap_delay = {};
  primary->machine.resume();
  world.run_for(8s);
  primary->machine.cut_off.clear();
  cluster.etcd.machine.cut_off.clear();
  expect_back_unaided();
}

}  // namespace
}  // namespace ccr::sim
