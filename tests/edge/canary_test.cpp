#include "edge/canary.h"

#include <gmock/gmock.h>

#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

// The thread is on the second host, which serves nothing.
struct Proofs : Rig {
  void SetUp() override {
    Rig::SetUp();
    if (IsSkipped()) return;
    network_->enter(Network::kSecondHost);
    canary = Canary::make().value();
  }
  void run(const std::string& command) const {
    network_->run(Network::kSecondHost, command);
    network_->enter(Network::kSecondHost);
  }
  static Device device() { return Device::find(Network::kDevice).value(); }
  bool becomes_proven() {
    const uint64_t before = canary.count_proven();
    return run_until([&] { return canary.prove(device()) && canary.count_proven() > before + 1; });
  }
  std::string objection() {
    Result<> verdict;
    EXPECT_TRUE(run_until([&] { return !(verdict = canary.prove(device())); }));
    return verdict ? "" : verdict.error().message;
  }

  Canary canary;
};
INSTANTIATE_TEST_SUITE_P(Families, Proofs, testing::Values(false), family_name);

TEST_P(Proofs, FailWhileTheFiltersAreBypassedOrTheirPlaceIsTaken) {
  for (const char* change :
       {"tc qdisc add dev eth0 ingress",
        "tc qdisc add dev eth0 clsact; tc filter add dev eth0 egress prio 1 u32 match u32 0 0 flowid 1:1"}) {
    run(change);
    EXPECT_THAT(objection(), testing::HasSubstr("eth0"));
    run("tc qdisc delete dev eth0 parent ffff:fff1");
    EXPECT_TRUE(becomes_proven());
    run("tc qdisc delete dev eth0 clsact");
  }
}

TEST_P(Proofs, ShowAnAddressThatItsProgramsHaveGone) {
  tcp::StandIn guest;
  Edge edge(loop_, reserve(network_->address(101)).value(), {}, guest);
  ASSERT_TRUE(edge.start(Clock::now()));
  run("tc qdisc delete dev eth0 clsact");
  EXPECT_TRUE(run_until([&] {
    std::ignore = canary.prove(device());
    EXPECT_TRUE(edge.mend(device(), canary.count_proven()));
    return std::system("tc filter show dev eth0 egress | grep -q 'handle 0xa090065 '") == 0;
  }));
}

}  // namespace
}  // namespace ccr::edge
