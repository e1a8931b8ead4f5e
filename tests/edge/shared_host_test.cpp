// Other tools and users change the machine on which an address is served.
#include <netinet/in.h>

#include "base/hash.h"
#include "edge/raw_sockets.h"
#include "net/local_socket.h"
#include "net/socket.h"
#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

struct SharedHost : Rig {
  void run_on_hosts(const std::string& command) const {
    for (const Network::Machine host : {Network::kFirstHost, Network::kSecondHost})
      network_->run(host, command);
  }
  const char* family() const { return GetParam() ? "ip6" : "ip"; }

  // Of that machine's, as `nstat` names them.
  bool has_counted(Network::Machine machine, const char* counter, int least) const {
    const std::string look =
        fmt::format("test $(nstat -asz {} | awk 'NR == 2 {{ print $2 }}') -ge {}", counter, least);
    return network_->inside(machine, [&] { return std::system(look.c_str()); }) == 0;
  }
};
INSTANTIATE_TEST_SUITE_P(Families, SharedHost, testing::Bool(), family_name);

// Nothing puts the filter back here, so no check can help.
TEST_P(SharedHost, WhatGoesAroundTheFilterAcknowledgesNothing) {
  Peer& peer = connect(tcp::kEchoPort, {.total = 100, .shuts_down = false});
  ASSERT_TRUE(run_until([&] { return peer.received() == 100 && peer.unacknowledged() == 0; }));
  workload_->is_stalled = true;
  network_->run(machine_, "tc filter delete dev eth0 egress");
  peer.allow(200);
  ASSERT_TRUE(run_until([&] {
    return peer.sent() == 200 &&
           (peer.unacknowledged() == 0 || has_counted(machine_, "TcpExtDelayedACKLost", 1));
  })) << "the request never came twice";
  EXPECT_EQ(peer.unacknowledged(), 100);
  fail_over(Fault::kKill);
  EXPECT_TRUE(run_until([&] { return peer.received() == 200; }));
}

TEST_P(SharedHost, ItsFirewallJudgesNewClientsAndKnowsInheritedOnes) {
  const tcp::Ip unlisted = network_->address(78).ip;
  network_->run(Network::kClients, fmt::format("ip address add {} dev eth0 preferred_lft 0 {}",
                                               network_->address(78).text(), GetParam() ? "nodad" : ""));
  run_on_hosts(
      fmt::format("nft 'add table inet wall; add chain inet wall in {{ type filter hook input priority 0; "
                  "policy drop; }}; "
                  "add rule inet wall in meta l4proto ipv6-icmp accept; add rule inet wall in ct state "
                  "established accept; "
                  "add rule inet wall in {} saddr {} tcp flags syn accept'; "
                  "echo 0 >/proc/sys/net/netfilter/nf_conntrack_tcp_loose",
                  family(), network_->address(1).ip.text()));
  Fd socket = open_socket();
  const net::SocketAddress from = socket_address(unlisted, 0);
  ASSERT_EQ(::bind(socket.get(), from.get(), from.size), 0);
  const Peer& stranger = connect(std::move(socket), tcp::kEchoPort, {.reads = false});
  const Peer& listed = connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until([&] { return listed.received() > 1000; }));
  fail_over(Fault::kKill);
  EXPECT_EQ(stranger.sent(), 0);
  EXPECT_EQ(workload_->checkpoint.table.records().size(), 1);
  EXPECT_EQ(listed.state(), Peer::State::kRunning);
}

TEST_P(SharedHost, ItsRulesAndTranslationsStopNoClient) {
  network_->run(
      Network::kSecondHost,
      fmt::format(
          "echo 1 >/proc/sys/net/ipv4/conf/all/src_valid_mark; ip -{0} rule add priority 20 lookup main; "
          "nft 'add table {1} nat; add chain {1} nat out {{ type nat hook postrouting priority 100; }}; "
          "add rule {1} nat out oifname eth0 meta l4proto tcp masquerade'",
          GetParam() ? 6 : 4, family()));
  connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until_all_progress());
  fail_over(Fault::kKill);
  connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until_all_progress());
  finish_all();
}

TEST_P(SharedHost, AGoodbyeShutsNoPortOutAndLetsNoneIn) {
  run_on_hosts(
      "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; "
      "add rule inet wall in ct state established accept; "
      "add rule inet wall in meta l4proto tcp ct state invalid drop'");
  const auto connect_from = [&](uint16_t port) -> Peer& {
    Fd socket = open_socket();
    const net::SocketAddress from = socket_address(network_->address(1).ip, port);
    EXPECT_TRUE(run_until([&] { return ::bind(socket.get(), from.get(), from.size) == 0; }));
    return connect(std::move(socket), tcp::kSinkPort,
                   {.message_bytes = tcp::kShortBytes, .interval = 1h, .echoed = tcp::kShortBytes});
  };
  for (const uint16_t port : {5555, 5556}) {  // the guest closes first, so each is free again at once
    const Peer& peer = connect_from(port);
    ASSERT_TRUE(run_until([&] { return peer.has_seen_end(); }));
    finish_all();
  }
  network_->run(Network::kSecondHost, "nft add rule inet wall in tcp sport 5556 drop");
  fail_over(Fault::kPowerCut);
  const Peer& banned = connect_from(5556);
  const Peer& welcome = connect_from(5555);
  EXPECT_TRUE(run_until([&] { return welcome.has_seen_end(); }));
  EXPECT_EQ(banned.sent(), 0);
}

TEST_P(SharedHost, ItsFirewallsResetRefusesAClient) {
  network_->run(machine_,
                "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; "
                "add rule inet wall in meta l4proto tcp reject with tcp reset'");
  const Peer& peer = connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until([&] { return peer.state() == Peer::State::kFailed; }));
  EXPECT_EQ(peer.error(), ECONNREFUSED);
}

TEST_P(SharedHost, ItsMasqueradeStopsNoDial) {
  network_->run(
      machine_,
      fmt::format(
          "nft 'add table {0} nat; add chain {0} nat out {{ type nat hook postrouting priority 100; }}; "
          "add rule {0} nat out oifname eth0 meta l4proto tcp masquerade'",
          family()));
  accept_dial(4000);
  EXPECT_TRUE(run_until_all_progress());
}

TEST_P(SharedHost, ItsCheckOfSourcesByMarkStopsNoLocalClient) {
  network_->run(
      machine_,
      "nft 'add table inet wall; add chain inet wall early { type filter hook prerouting priority 10; }; "
      "add rule inet wall early meta l4proto tcp fib saddr . mark . iif oif missing drop'");
  connect(network_->inside(machine_, [this] { return open_socket(); }), tcp::kEchoPort, {});
  EXPECT_TRUE(run_until_all_progress());
}

// A reset for the ports' last connection may close the entry that a new SYN has made. Nor can the tracking
// follow a handshake on a bridge. Here it misses the SYN.
TEST_P(SharedHost, AnAcceptedClientIsEstablishedWhateverItsTrackingHasSeen) {
  network_->run(
      machine_,
      "nft 'add table inet wall; add chain inet wall early { type filter hook prerouting priority -300; }; "
      "add rule inet wall early tcp flags syn notrack; "
      "add chain inet wall in { type filter hook input priority 0; }; "
      "add rule inet wall in meta l4proto tcp ct state invalid drop'; "
      "echo 0 >/proc/sys/net/netfilter/nf_conntrack_tcp_loose");
  connect(tcp::kEchoPort);
  EXPECT_TRUE(run_until_all_progress());
}

TEST_P(SharedHost, AConnectionKeepsTheMarkThatItsFirewallGaveIt) {
  network_->run(machine_,
                "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; "
                "add rule inet wall in tcp flags syn ct mark set 7; "
                "add rule inet wall in meta l4proto tcp ct mark != 7 drop'");
  connect(tcp::kEchoPort);
  EXPECT_TRUE(run_until_all_progress());
}

TEST_P(SharedHost, ItsRoutesBySourceServeAFarClient) {
  network_->add_router(1500);
  network_->run(
      machine_,
      fmt::format("ip -{0} route delete default; ip route add default via {1} table 9; ip -{0} rule add from "
                  "{2} lookup 9; echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter",
                  GetParam() ? 6 : 4, network_->address(1).ip.text(), network_->address(100).text()));
  connect(network_->inside(Network::kFarClients, [this] { return open_socket(); }), tcp::kEchoPort, {});
  EXPECT_TRUE(run_until_all_progress());
}

// Any user may take the name that 0.6.0 locked.
TEST_P(SharedHost, NoLocalNameKeepsASuccessorFromItsAddress) {
  const tcp::Ip& ip = workload_->ip();
  const uint32_t handle = ip.is_v4() ? ntohl(Reader(ip.wire()).fixed<uint32_t>()) : checksum(ip.wire()) | 1;
  const Result<Fd> squatter = network_->inside(Network::kSecondHost, [&] {
    return net::listen_locally(
        fmt::format("@ccr-address/{}/{:x}", Device::find(Network::kDevice)->index, handle));
  });
  ASSERT_TRUE(squatter);
  connect(tcp::kEchoPort);
  fail_over(Fault::kKill);
  finish_all();
}

TEST_P(SharedHost, AClientLeavesThePortToOtherListeners) {
  connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until_all_progress());
  const tcp::Ip any = tcp::Ip::parse(GetParam() ? "::" : "0.0.0.0").value();
  EXPECT_TRUE(
      network_->inside(machine_, [&] { return net::listen_on(socket_address(any, tcp::kEchoPort)); }));
}

}  // namespace
}  // namespace ccr::edge
