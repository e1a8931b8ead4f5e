// One primary on the real kernel.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/wait.h>

#include <fstream>
#include <future>
#include <random>

#include "edge/filter_layout.h"
#include "edge/packets.h"
#include "edge/raw_sockets.h"
#include "net/socket.h"
#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

struct Served : Rig {
  Device device(Network::Machine machine) const {
    return network_->inside(machine, [] { return Device::find(Network::kDevice).value(); });
  }
  bool has_filter(Network::Machine machine) const {
    return network_->inside(
               machine, [] { return std::system("tc filter show dev eth0 ingress | grep -q ccr_"); }) == 0;
  }
  // The primary must go on with its commits meanwhile.
  std::optional<std::string> holder_of(const tcp::Ip& ip, Network::Machine asker, Duration patience) {
    auto holder = std::async(std::launch::async, [&] {
      return network_->inside(
          asker, [&] { return find_holder(Device::find(Network::kDevice).value(), ip, patience).value(); });
    });
    EXPECT_TRUE(run_until([&] { return holder.wait_for(0s) == std::future_status::ready; }));
    return holder.get();
  }
  Bytes frame_to_address(const tcp::Ip& from, uint16_t port, const tcp::Header& header) const {
    Bytes frame;
    Writer writer(frame);
    writer.fixed(hosts_mac);
    writer.fixed(Mac{2, 0, 0, 0, 0, 9});
    writer.fixed(htons(from.is_v4() ? 0x800 : 0x86dd));
    write_segment(frame, from, {{workload_->ip(), tcp::kEchoPort, port}, header, 1460, 7, true});
    return frame;
  }

  // Whether an announcement that bears the mark gets past the filters of the primary's machine.
  bool passes(int mark) {
    const Device host = device(machine_);
    const Fd ear = open_frame_socket(device(Network::kClients), GetParam() ? 0x86dd : 0x806, 0).value();
    const auto announce = [&](int with_mark, const tcp::Neighbour& own) {
      send_frame(network_->inside(machine_, [&] { return open_frame_socket(host, 0, with_mark).value(); }),
                 host, announcement_frame(own));
    };
    const tcp::Neighbour first{{2, 0, 0, 0, 0, 7}, workload_->ip()};
    const tcp::Neighbour last{first.mac, network_->address(77).ip};
    announce(mark, first);
    announce(0, last);
    std::vector<tcp::Neighbour> heard;
    EXPECT_TRUE(run_until([&] {
      std::array<uint8_t, kCapturedBytes> frame{};
      ::recv(ear.get(), frame.data(), frame.size(), 0);
      if (const Packet packet = parse_frame(frame); std::holds_alternative<Claim>(packet))
        heard.push_back(std::get<Claim>(packet).holder);
      return !heard.empty() && heard.back() == last;
    }));
    return std::ranges::count(heard, first) != 0;
  }

  // Its client has one request at a time, and never sends that again.
  Peer& connect_without_timer() {
    network_->run(Network::kClients,
                  fmt::format("ip route add {} dev eth0 rto_min 60s", workload_->ip().text()));
    Peer& peer = connect(tcp::kEchoPort, {.message_bytes = 3000, .total = 3000, .shuts_down = false});
    EXPECT_TRUE(run_until([&] { return peer.received() == 3000 && peer.unacknowledged() == 0; }));
    return peer;
  }
  bool clients_send_to(Network::Machine machine) const {
    const std::string look = fmt::format("ip neighbour show {} | grep -q {:02x}", workload_->ip().text(),
                                         fmt::join(device(machine).mac, ":"));
    return std::system(look.c_str()) == 0;
  }

  Mac hosts_mac{};
};
INSTANTIATE_TEST_SUITE_P(Families, Served, testing::Bool(), family_name);

TEST_P(Served, NothingIsSaidWithoutACommit) {
  const Peer& talker = connect(tcp::kEchoPort, {.interval = 1ms});
  Peer& leaver = connect(tcp::kEchoPort, {.interval = 1h});
  ASSERT_TRUE(run_until([&] { return talker.received() > 0 && leaver.received() > 0; }));
  workload_->is_stalled = true;
  leaver.finish();
  const Peer& newcomer = connect(tcp::kEchoPort);
  const Peer& stranger = connect(tcp::kClosedPort);
  run_for(300ms);
  EXPECT_LE(talker.sent() - talker.unacknowledged(), record().input.end());
  EXPECT_GT(talker.unacknowledged(), 0);
  EXPECT_EQ(leaver.unacknowledged(), 1);
  EXPECT_EQ(newcomer.sent(), 0);
  EXPECT_EQ(stranger.error(), 0);
  workload_->is_stalled = false;
  ASSERT_TRUE(run_until([&] { return stranger.error() == ECONNREFUSED; }));
  peers_.pop_back();
  finish_all();
}

TEST_P(Served, APeerOutwaitsAStallThatIsLongerThanItsPatience) {
  network_->run(Network::kClients, "echo 2 >/proc/sys/net/ipv4/tcp_retries2");  // 1.4 s
  connect(tcp::kEchoPort, {.interval = 10ms});
  ASSERT_TRUE(run_until_all_progress());
  workload_->is_stalled = true;
  run_for(4s);
  workload_->is_stalled = false;
  finish_all();
}

TEST_P(Served, APeerUsesItsPortAgainAfterTheGuestHasClosedFirst) {
  for (int i = 0; i < 3; ++i) {
    Fd socket = open_socket();
    const net::SocketAddress from = socket_address(network_->address(1).ip, 5555);
    ASSERT_TRUE(run_until([&] { return ::bind(socket.get(), from.get(), from.size) == 0; }));
    Peer& peer = connect(std::move(socket), tcp::kSinkPort,
                         {.message_bytes = tcp::kShortBytes, .interval = 1h, .echoed = tcp::kShortBytes});
    ASSERT_TRUE(run_until([&] { return peer.has_seen_end(); }));
    finish_all();
  }
  EXPECT_TRUE(run_until([&] { return workload_->checkpoint.table.records().empty(); }));
}

TEST_P(Served, ResetsGoBothWays) {
  const Peer& peer = connect(tcp::kResetPort, {.message_bytes = 1000});
  ASSERT_TRUE(run_until([&] { return peer.error() != 0; }));
  EXPECT_EQ(peer.error(), ECONNRESET);
  const Peer& quitter = connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until([&] { return quitter.received() > 0; }));
  net::reset_now(quitter.socket().get());
  const tcp::Status& status = workload_->checkpoint.table.records().at(2).status;
  ASSERT_TRUE(run_until([&] { return status.phase == tcp::Phase::kReset; }));
  EXPECT_EQ(status.error, ECONNRESET);
  EXPECT_FALSE(status.input_ended);
}

TEST_P(Served, AFloodOfSynsAndNoiseStopsNobody) {
  hosts_mac = device(machine_).mac;
  const Device own = device(Network::kClients);
  const Fd wire = open_frame_socket(own, 0, 0).value();
  const Peer& steady = connect(tcp::kEchoPort);
  std::mt19937 random(1);
  const auto flood = [&] {
    for (int i = 0; i < 20; ++i) {
      const tcp::Ip from = network_->address(200 + static_cast<int>(random() % 8)).ip;
      Bytes frame =
          frame_to_address(from, random(), {.seq = static_cast<uint32_t>(random()), .flags = tcp::kSyn});
      send_frame(wire, own, frame);
      frame[14 + random() % 8] ^= random() % 2 * random();
      for (int j = 0; j < 3; ++j) frame[frame.size() - 1 - random() % 32] = random();
      frame.resize(frame.size() - random() % 2 * (random() % 32));
      send_frame(wire, own, frame);
    }
  };
  ASSERT_TRUE(run_until([&] { return flood(), workload_->controls().challenged > 5000; }));
  const Peer& newcomer = connect(tcp::kEchoPort);
  const uint64_t goal = steady.received() + 1000;
  ASSERT_TRUE(run_until([&] { return flood(), newcomer.received() > 0 && steady.received() > goal; }));
  EXPECT_LT(workload_->checkpoint.table.records().size(), 2100);
  finish_all();
}

// The kernel holds what is sent to them while it asks for their MACs, here for good.
TEST_P(Served, AFloodFromManyAbsentNeighboursStopsNobody) {
  network_->run(machine_,
                "ip ntable change name arp_cache dev eth0 retrans 60000 queue 100000; "
                "ip ntable change name ndisc_cache dev eth0 retrans 60000 queue 100000");
  hosts_mac = device(machine_).mac;
  const Device own = device(Network::kClients);
  const Fd wire = open_frame_socket(own, 0, 0).value();
  uint16_t port = 0;
  const auto flood = [&] {
    for (int i = 0; i < 50; ++i)
      send_frame(wire, own, frame_to_address(network_->address(200 + i).ip, ++port, {.flags = tcp::kSyn}));
  };
  ASSERT_TRUE(run_until([&] { return flood(), workload_->controls().challenged > 50'000; }));
  const Peer& newcomer = connect(tcp::kEchoPort);
  EXPECT_TRUE(run_until([&] { return flood(), newcomer.received() > 0; }));
}

TEST_P(Served, AFloodThatOutrunsThePrimaryLeavesRoomForNeighbours) {
  if (GetParam()) GTEST_SKIP() << "its answer to a probe looks like any announcement";
  hosts_mac = device(machine_).mac;
  const Device own = device(Network::kClients);
  const Fd wire = open_frame_socket(own, 0, 0).value();
  ::kill(primary_, SIGSTOP);
  ASSERT_EQ(::waitpid(primary_, nullptr, WUNTRACED), primary_);
  const Bytes syn = frame_to_address(network_->address(200).ip, 5555, {.flags = tcp::kSyn});
  for (size_t i = 0; i < kRingBytes / sizeof(Capture); ++i) send_frame(wire, own, syn);
  const Fd ear = open_frame_socket(own, 0x806, 0).value();
  const Mac asker{2, 0, 0, 0, 0, 8};
  send_frame(wire, own, probe_frame(asker, workload_->ip()));
  ::kill(primary_, SIGCONT);
  EXPECT_TRUE(run_until([&] {
    Mac recipient{};
    return ::recv(ear.get(), recipient.data(), recipient.size(), 0) > 0 && recipient == asker;
  }));
}

// The primary reads nothing, so only the filter can draw the client's reset, which brings its next SYN at
// once.
TEST_P(Served, AFloodThatOutrunsThePrimaryLosesNoSyn) {
  hosts_mac = device(machine_).mac;
  const Device own = device(Network::kClients);
  const Fd wire = open_frame_socket(own, 0, 0).value();
  const auto count_resets = [] {
    std::ifstream counters("/proc/thread-self/net/snmp");
    std::string word;
    for (int seen = 0; seen < 2 && counters >> word;) seen += word == "Tcp:";
    for (int column = 0; column < 14; ++column) counters >> word;  // OutRsts
    return std::stoi(word);
  };
  connect(tcp::kEchoPort);  // so the client knows the host's MAC
  ASSERT_TRUE(run_until_all_progress());
  for (const bool are_packets_real : {false, true}) {
    if (are_packets_real) network_->make_real_packets();
    ::kill(primary_, SIGSTOP);
    ASSERT_EQ(::waitpid(primary_, nullptr, WUNTRACED), primary_);
    for (size_t i = 0; i < kRingBytes / sizeof(Capture); ++i)
      send_frame(wire, own, frame_to_address(network_->address(200).ip, 1 + i, {.flags = tcp::kSyn}));
    const int before = count_resets();
    const Peer& newcomer = connect(tcp::kEchoPort);
    ASSERT_TRUE(run_until([&] { return count_resets() > before; }));
    ::kill(primary_, SIGCONT);
    ASSERT_TRUE(run_until([&] { return newcomer.received() > 0; }));
  }
}

TEST_P(Served, TwoAddressesShareADeviceAndAPortAndDialEachOther) {
  Workload& other = add_workload(101, machine_);
  connect(tcp::kEchoPort);
  connect(tcp::kEchoPort, {}, &other);
  other.controls().host_to_dial = 100;
  other.controls().port_to_dial = tcp::kEchoPort;
  const auto has_open = [](const Workload& workload, const tcp::Ip& peer) {
    return std::ranges::any_of(workload.checkpoint.table.records(), [&](const auto& entry) {
      return entry.second.handshake.tuple.peer == peer && entry.second.status.phase == tcp::Phase::kOpen;
    });
  };
  ASSERT_TRUE(
      run_until([&] { return has_open(*workload_, other.ip()) && has_open(other, workload_->ip()); }));
  fail_over(Fault::kKill);
  finish_all();
}

TEST_P(Served, APeerOnAHostIsLikeAnyOther) {
  network_->make_real_packets();
  for (const Network::Machine machine : {Network::kFirstHost, Network::kSecondHost}) {
    connect(network_->inside(machine, [this] { return open_socket(); }), tcp::kEchoPort, {.interval = 1ms});
    ASSERT_TRUE(run_until_all_progress());
  }
  workload_->is_stalled = true;
  run_for(100ms);
  EXPECT_LE(peers_.front().sent() - peers_.front().unacknowledged(), record().input.end());
  fail_over(Fault::kKill);
  fail_over(Fault::kFreeze);
  finish_all();
}

TEST_P(Served, APeerBehindARouterWithASmallMtuIsServed) {
  network_->add_router(1280);
  connect(network_->inside(Network::kFarClients, [this] { return open_socket(); }), tcp::kEchoPort,
          {.message_bytes = 20'000});
  ASSERT_TRUE(run_until_all_progress());
  EXPECT_GT(record().handshake.mss, 1400);
  fail_over(Fault::kKill);
  finish_all();
}

TEST_P(Served, AnIdlePrimaryAnswersForItsAddress) {
  const std::string mac = fmt::format("{:02x}", fmt::join(device(machine_).mac, ":"));
  uint64_t entries = 0;
  while (std::exchange(entries, workload_->entries) != workload_->entries)
    run_for(200ms);  // the lease runs out
  EXPECT_EQ(holder_of(workload_->ip(), Network::kSecondHost, 15s), mac);
  EXPECT_EQ(holder_of(workload_->ip(), Network::kFirstHost, 15s), mac);
  EXPECT_TRUE(holder_of(network_->address(1).ip, Network::kSecondHost, 15s));
  EXPECT_FALSE(holder_of(network_->address(77).ip, Network::kSecondHost, 50ms));

  const bool is_v4 = workload_->ip().is_v4();
  network_->run(Network::kClients, "echo 0 0 >/proc/sys/net/ipv4/ping_group_range; ip neighbour flush all");
  const Fd socket(::socket(is_v4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK, is_v4 ? 1 : 58));
  std::array<uint8_t, 64> ping{static_cast<uint8_t>(is_v4 ? 8 : 128)};
  const net::SocketAddress to = socket_address(workload_->ip(), 0);
  ASSERT_EQ(::sendto(socket.get(), ping.data(), ping.size(), 0, to.get(), to.size), 64);
  EXPECT_TRUE(run_until([&] { return ::recv(socket.get(), ping.data(), ping.size(), 0) == 64; }));
}

TEST_P(Served, ASuccessorHasWhatItCaughtAsAStandby) {
  Peer& peer = connect_without_timer();
  network_->set_plugged(machine_, false);
  workload_->kill(primary_);
  workload_->controls().only_catches = true;
  workload_->start_primary(Network::kSecondHost);
  ASSERT_TRUE(run_until([&] { return clients_send_to(Network::kSecondHost); }));
  peer.allow(6000);
  ASSERT_TRUE(run_until([&] { return peer.sent() == 6000; }));
  workload_->controls().only_catches = false;
  EXPECT_TRUE(run_until([&] { return peer.received() == 6000; }));
}

TEST_P(Served, APrimaryGetsBackWhatAStandbyCaughtInVain) {
  Peer& peer = connect_without_timer();
  network_->enter(Network::kSecondHost);
  Reservation standby = reserve(network_->address(100)).value();
  ::kill(primary_, SIGSTOP);
  ASSERT_EQ(::waitpid(primary_, nullptr, WUNTRACED), primary_);
  ASSERT_TRUE(standby.catch_packets());
  network_->enter(Network::kClients);
  ASSERT_TRUE(run_until([&] { return clients_send_to(Network::kSecondHost); }));
  peer.allow(6000);
  ASSERT_TRUE(run_until([&] { return peer.sent() == 6000; }));
  standby.stop_catching();
  ::kill(primary_, SIGCONT);
  EXPECT_TRUE(run_until([&] { return peer.received() == 6000; }));
}

// The keeper answers in order, so its next challenge shows that a question got nothing.
TEST_P(Served, ASynIsGivenBackOnlyForAFreshProof) {
  hosts_mac = device(machine_).mac;
  const Device own = device(Network::kClients);
  const tcp::Neighbour asker{own.mac, workload_->ip()};
  const Fd wire = open_frame_socket(own, ETH_P_ALL, 0).value();
  workload_->kill(primary_);
  Keeper keeper;
  const auto count_given_for = [&](const Bytes& question) {
    send_frame(wire, own, frame_to_address(network_->address(200).ip, 5555, {.flags = tcp::kSyn}));
    send_frame(wire, own, question);
    send_frame(wire, own, who_keeps_frame(asker, hosts_mac, 7));
    int count = 0;
    EXPECT_TRUE(run_until([&] {
      std::array<uint8_t, kCapturedBytes> frame{};
      ::recv(wire.get(), frame.data(), frame.size(), 0);
      const Packet packet = parse_frame(frame);
      if (const auto* given = std::get_if<tcp::Segment>(&packet); given && given->header.is_late_copy) {
        ++count;
        EXPECT_EQ(given->tuple.peer_port, 5555);
        EXPECT_EQ(given->header.flags, tcp::kSyn);
        EXPECT_EQ(Reader(frame).fixed<Mac>(), own.mac);
      }
      if (std::holds_alternative<Keeper>(packet)) keeper = std::get<Keeper>(packet);
      return std::holds_alternative<Keeper>(packet);
    }));
    return count;
  };
  EXPECT_EQ(count_given_for(recall_frame(asker, {hosts_mac}, {})), 0);
  EXPECT_EQ(count_given_for(recall_frame(asker, keeper, {{1, 2}})), 0);
  const Bytes proven = recall_frame(asker, keeper, {});
  EXPECT_EQ(count_given_for(proven), 3);
  EXPECT_EQ(count_given_for(proven), 0);
}

// R6. The primary lives, keeps its lease and goes on releasing.
TEST_P(Served, AFilterThatGivesItsReceiptPassesNothingMore) {
  const Device own = device(Network::kClients);
  const tcp::Neighbour asker{own.mac, workload_->ip()};
  const auto receipt_for = [&](uint64_t order) {
    const Fd wire = open_frame_socket(own, kRecallType, 0).value();
    send_frame(wire, own, dismissal_frame(asker, order, 0));
    send_frame(wire, own, who_keeps_frame(asker, kBroadcast, 7));
    uint64_t word = 0;
    EXPECT_TRUE(run_until([&] {
      std::array<uint8_t, kCapturedBytes> frame{};
      ::recv(wire.get(), frame.data(), frame.size(), 0);
      const Packet packet = parse_frame(frame);
      if (const auto* receipt = std::get_if<Receipt>(&packet)) word = receipt->word;
      return std::holds_alternative<Keeper>(packet);
    }));
    return word;
  };
  for (const uint64_t order : {uint64_t{kNotDismissible}, uint64_t{kIsDismissed}, dismissal_of(2).order})
    EXPECT_EQ(receipt_for(order), 0);
  Peer& peer = connect(tcp::kEchoPort, {.total = 100, .shuts_down = false});
  ASSERT_TRUE(run_until([&] { return peer.received() == 100; }));

  EXPECT_EQ(receipt_for(dismissal_of(1).order), dismissal_of(1).receipt);
  peer.allow(200);
  ASSERT_TRUE(run_until([&] { return record().input.begin() == 200; }));
  EXPECT_FALSE(passes(kClaimMark));
  run_for(50ms);
  EXPECT_EQ(peer.received(), 100);
  EXPECT_EQ(peer.unacknowledged(), 100);
  workload_->kill(primary_);
  EXPECT_EQ(receipt_for(dismissal_of(1).order), dismissal_of(1).receipt) << "the first may have been lost";
}

TEST_P(Served, ASuccessorGetsTheReceiptOfADeadOrFrozenPrimary) {
  connect(tcp::kEchoPort);
  workload_->controls().dismisses = true;
  for (const Fault fault : {Fault::kKill, Fault::kFreeze, Fault::kCutOff}) {
    workload_->controls().has_receipt = false;
    fail_over(fault);
    EXPECT_TRUE(run_until([&] { return workload_->controls().has_receipt.load(); }));
  }
  finish_all();
}

TEST_P(Served, AnIcmpErrorUndoesAPeersBackoff) {
  Peer& peer = connect(tcp::kEchoPort, {.total = 100, .shuts_down = false});
  ASSERT_TRUE(run_until([&] { return peer.received() == 100; }));
  workload_->kill(primary_);
  peer.allow(200);
  const auto backoffs = [&] {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(peer.socket().get(), SOL_TCP, TCP_INFO, &info, &size);
    return info.tcpi_backoff;
  };
  ASSERT_TRUE(run_until([&] { return backoffs() >= 2; }));
  const int before = backoffs();
  PacketQueue queue = network_->inside(
      machine_, [&] { return PacketQueue::open(*Device::find(Network::kDevice), workload_->ip()).value(); });
  const tcp::Handshake& handshake = record().handshake;
  EXPECT_TRUE(run_until([&] {
    write_unreachable(queue.add(handshake.tuple.peer), workload_->ip(), handshake.tuple,
                      handshake.peer_first + 101);
    queue.flush();
    return backoffs() < before;
  }));
  EXPECT_EQ(peer.state(), Peer::State::kRunning);
}

TEST_P(Served, APrimaryWithoutALeaseDoesNot) {
  workload_->is_stalled = true;
  run_for(100ms);
  EXPECT_FALSE(holder_of(workload_->ip(), Network::kSecondHost, 150ms));
  EXPECT_FALSE(passes(kClaimMark)) << "as after a thaw";
  EXPECT_TRUE(passes(kOwnMark));
}

TEST_P(Served, ALeaseHoldsInATimeNamespace) {
  const Fd home(::open("/proc/self/ns/time", O_RDONLY | O_CLOEXEC));
  for (const int seconds_ahead : {-5, 60}) {
    if (::unshare(CLONE_NEWTIME) != 0) GTEST_SKIP() << "needs CONFIG_TIME_NS";
    std::ofstream("/proc/self/timens_offsets") << fmt::format("monotonic {} 0\n", seconds_ahead);
    workload_->kill(primary_);
    primary_ = workload_->start_primary(machine_);
    ASSERT_EQ(::setns(home.get(), CLONE_NEWTIME), 0);
    ASSERT_TRUE(run_until([&] { return workload_->is_served(); }));
    EXPECT_TRUE(holder_of(workload_->ip(), Network::kSecondHost, 15s));
    workload_->is_stalled = true;
    EXPECT_TRUE(run_until([&] { return !passes(kClaimMark); }));
    workload_->is_stalled = false;
  }
}

TEST_P(Served, OnlyADeadProcessesFilterIsRemoved) {
  const auto tidy = [&] {
    return network_->inside(machine_,
                            [] { return remove_leftovers(Device::find(Network::kDevice).value()); });
  };
  ASSERT_TRUE(tidy());
  EXPECT_TRUE(has_filter(machine_));
  workload_->kill(primary_);
  EXPECT_TRUE(has_filter(machine_));
  const Leftovers none;
  ASSERT_TRUE(network_->inside(
      machine_, [&] { return remove_leftovers(Device::find(Network::kDevice).value(), &none); }));
  EXPECT_TRUE(has_filter(machine_)) << "a successor may yet recall its segments";
  ASSERT_TRUE(tidy());
  EXPECT_FALSE(has_filter(machine_));
  EXPECT_FALSE(passes(kSocketMark)) << "as for a packet that has waited for a neighbour";
}

TEST_P(Served, OneMachineServesAnAddressOnce) {
  const Device host = device(machine_);
  network_->enter(machine_);
  tcp::StandIn guest;
  Edge second(loop_, reserve(network_->address(100)).value(), {}, guest);
  EXPECT_EQ(second.start(Clock::now()).error().code, EADDRINUSE);
  workload_->kill(primary_);
  ASSERT_TRUE(second.start(Clock::now()));
  Edge third(loop_, std::move(second).stop(), {}, guest);
  EXPECT_TRUE(has_filter(machine_)) << "it stays for a successor's recalls";
  network_->enter(machine_);
  ASSERT_TRUE(remove_leftovers(host));
  EXPECT_FALSE(has_filter(machine_));
  network_->enter(machine_);
  EXPECT_TRUE(third.start(Clock::now()));
}

TEST_P(Served, ADeviceSaysWhyItCannotServe) {
  const auto reason = [&](const tcp::Subnet& address) {
    return device(machine_).can_serve(address).error().message;
  };
  EXPECT_THAT(reason(tcp::Subnet::parse("10.8.0.5/24").value()),
              testing::HasSubstr("no address in the subnet"));
  EXPECT_THAT(reason(network_->address(2)), testing::HasSubstr("own address"));
  if (GetParam()) {
    network_->run(machine_, "ip address flush dev eth0 scope link");
    EXPECT_THAT(reason(network_->address(100)), testing::HasSubstr("link-local"));
  }
  network_->run(Network::kSwitch, "ip link set port1 down");
  ASSERT_TRUE(run_until([&] { return !device(machine_).has_carrier; }));
  EXPECT_THAT(reason(network_->address(100)), testing::HasSubstr("carrier"));
  EXPECT_THAT(Device::find("lo").error().message, testing::HasSubstr("not an Ethernet device"));
  EXPECT_EQ(Device::find("absent").error().code, ENODEV);
}

TEST(Support, NamesWhatIsMissing) {
  const auto check_as_nobody = [] {
    if (::geteuid() == 0) CCR_CHECK(::setuid(65534) == 0);
    fmt::print(stderr, "{}", check_support().error().message);
    std::_Exit(0);
  };
  EXPECT_EXIT(check_as_nobody(), testing::ExitedWithCode(0), "CAP_NET_ADMIN and CAP_NET_RAW and CAP_BPF");
  EXPECT_EQ(check_support().has_value(), Network::is_possible());
}

}  // namespace
}  // namespace ccr::edge
