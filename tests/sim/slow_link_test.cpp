// A guest that writes about 1.5 MB/s, on links that may carry less.
#include "tests/sim/scenario.h"

namespace ccr::sim {
namespace {

class SlowLink : public Scenario {
 protected:
  explicit SlowLink(const Credit& credit = {})
      : Scenario({.credit = credit, .ballast = 16 * kKiB, .ring_events = 4096}) {}

  const Gateway& burst(size_t through, size_t requests) {
    Gateway& gateway = *cluster.gateway_on(cluster.gateway_machines[through]);
    gateway.handle([&] { gateway.send_burst(requests); });
    return gateway;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowLink, kScenarioSeeds);

TEST_P(SlowLink, EndsProtectionWhileItLasts) {
  const uint64_t version = record().version;
  for (Host* host : {standby, witness}) {
    host->machine.entry_time = 30ms;
    burst(0, 500);
    world.run_for(500ms);
    EXPECT_FALSE(cluster.run_until([&] { return cluster.is_protected(); }, 2s));
    host->machine.entry_time = {};
    expect_protected();
  }
  EXPECT_EQ(record().version, version);
}

TEST_P(SlowLink, AGatewayDoesNotWaitBehindAnothersBacklog) {
  cluster.trading = false;
  standby->machine.pause();
  world.run_for(100ms);
  const Gateway& early = burst(0, 1000);
  world.run_for(2ms);
  const Gateway& late = burst(1, 1);
  world.run_for(100ms);
  standby->machine.resume();
  expect_protected();
  EXPECT_LT(late.last_answer() + 500, early.last_answer());
}

class SmallShare : public SlowLink {
 protected:
  SmallShare() : SlowLink({.bytes_per_second = 3'000'000}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, SmallShare, kScenarioSeeds);

TEST_P(SmallShare, OfAWideLinkIsNotSlow) {
  burst(0, 3000);
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.is_protected(); }, 3s));
}

}  // namespace
}  // namespace ccr::sim
