#include "edge/canary.h"

#include <gmock/gmock.h>

#include "edge/raw_sockets.h"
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

TEST_P(Proofs, AnAddressFollowsItsDevice) {
  tcp::StandIn guest;
  Edge edge(loop_, reserve(network_->address(101)).value(), {}, guest);
  guest.inherit(edge.service(), {});
  ASSERT_TRUE(edge.start(Clock::now()));
  run("ip link set eth0 address 02:00:00:00:00:77; ip address add 10.9.0.77/24 dev eth0");
  const net::SocketAddress local = socket_address(network_->address(77).ip, 0);
  Fd socket = open_socket();
  ASSERT_EQ(::bind(socket.get(), local.get(), local.size), 0);
  ASSERT_TRUE(edge.mend(device(), 0));

  const net::SocketAddress to = socket_address(network_->address(101).ip, tcp::kEchoPort);
  std::array sockets{std::move(socket),
                     network_->inside(Network::kClients, [this] { return open_socket(); })};
  network_->enter(Network::kSecondHost);
  for (Fd& one : sockets) {
    ASSERT_TRUE(::connect(one.get(), to.get(), to.size) == 0 || errno == EINPROGRESS);
    peers_.emplace_back(loop_, std::move(one), Peer::Habits(), peers_.size());
  }
  EXPECT_TRUE(run_until([&] {
    const Time now = Clock::now();
    guest.close_epoch(now);
    guest.release_epoch(now);
    edge.set_lease(now + 1s);
    edge.tick(now);
    return peers_.front().received() > 0 && peers_.back().received() > 0;
  }));
}

}  // namespace
}  // namespace ccr::edge
