// What arrives on the real kernel counts only for its own connection, and only as its peer meant it.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "edge/packets.h"
#include "edge/raw_sockets.h"
#include "net/socket.h"
#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

struct Identity : Rig {
  Fd dial(uint16_t port) {
    Fd socket = open_socket();
    const net::SocketAddress to = socket_address(workload_->ip(), port);
    CCR_CHECK(::connect(socket.get(), to.get(), to.size) == 0 || errno == EINPROGRESS);
    return socket;
  }
  void say(const Fd& socket, std::string_view text, int flags = 0) {
    EXPECT_TRUE(
        run_until([&] { return ::send(socket.get(), text.data(), text.size(), flags) == std::ssize(text); }));
  }
  std::string hear_until(const Fd& socket, char last) {
    std::string heard;
    EXPECT_TRUE(run_until([&] {
      for (char byte = 0; !heard.ends_with(last) && ::recv(socket.get(), &byte, 1, 0) == 1;) heard += byte;
      return heard.ends_with(last);
    }));
    return heard;
  }
  bool is_acknowledged(const Fd& socket) {
    return run_until([&] { return net::delivery_of(socket.get()).outstanding_bytes == 0; });
  }

  Peer& connect_from(uint16_t port, uint32_t first_number, const Peer::Habits& habits) {
    Fd socket = open_socket();
    for (const auto& [option, value] : {std::pair<int, uint32_t>{TCP_REPAIR, 1},
                                        {TCP_REPAIR_QUEUE, TCP_SEND_QUEUE},
                                        {TCP_QUEUE_SEQ, first_number},
                                        {TCP_REPAIR, 0}})
      EXPECT_TRUE(set_option(socket, SOL_TCP, option, value, "an option"));
    const net::SocketAddress from = socket_address(network_->address(1).ip, port);
    EXPECT_EQ(::bind(socket.get(), from.get(), from.size), 0);
    return connect(std::move(socket), tcp::kEchoPort, habits);
  }

  // A segment of the first peer's, which acknowledges `more` than it has had.
  Bytes frame_to(Network::Machine machine, uint32_t more) const {
    const tcp::Handshake& handshake = record().handshake;
    const auto sent = static_cast<uint32_t>(peers_.front().sent());
    Bytes frame;
    Writer writer(frame);
    writer.fixed(network_->inside(machine, [] { return Device::find(Network::kDevice)->mac; }));
    writer.fixed(Device::find(Network::kDevice)->mac);
    writer.fixed(htons(GetParam() ? 0x86dd : 0x800));
    write_segment(
        frame, handshake.tuple.peer,
        {{workload_->ip(), handshake.tuple.own_port, handshake.tuple.peer_port},
         {handshake.peer_first + 1 + sent, handshake.own_first + 1 + sent + more, 0, 100, tcp::kAck}});
    return frame;
  }
};
INSTANTIATE_TEST_SUITE_P(Families, Identity, testing::Bool(), family_name);

TEST_P(Identity, AnUrgentByteIsNoInput) {
  const Fd socket = dial(tcp::kSleepyPort);
  say(socket, "a");
  say(socket, "!", MSG_OOB);
  EXPECT_TRUE(is_acknowledged(socket));
  say(socket, "b.");
  EXPECT_EQ(hear_until(socket, '.'), "ab.");

  workload_->controls().is_asleep = true;
  say(socket, "cd!", MSG_OOB);
  say(socket, "e");
  EXPECT_TRUE(is_acknowledged(socket)) << "parked";
  workload_->is_stalled = true;
  const std::string lengthy(1450, 'f');  // a keeper cuts that up
  say(socket, lengthy + "!", MSG_OOB);
  fail_over(Fault::kKill);
  workload_->controls().is_asleep = false;
  say(socket, "g.");
  EXPECT_EQ(hear_until(socket, '.'), "cde" + lengthy + "g.");
}

// Linux sets the flag on all its segments until that byte has left.
TEST_P(Identity, APeerWithAnUnsentUrgentByteIsHeard) {
  workload_->controls().is_asleep = true;
  const Fd socket = dial(tcp::kSleepyPort);
  ASSERT_TRUE(set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, int{kMiB}, "SO_SNDBUFFORCE"));
  const std::string backlog(tcp::kWindow + 10'000, 'a');
  say(socket, backlog);
  say(socket, "!", MSG_OOB);
  say(socket, ".");
  ASSERT_TRUE(run_until([&] { return workload_->checkpoint.table.held_bytes() > tcp::kWindow - 2000; }));
  fail_over(Fault::kKill);
  workload_->controls().is_asleep = false;
  EXPECT_TRUE(hear_until(socket, '.') == backlog + ".");
}

// The old segments lie right where the new connections expect their own. There are many, so that some of
// their ACKs would be near a random number.
TEST_P(Identity, AConnectionGetsNoneOfTheSegmentsThatItsPortsHadBefore) {
  const auto connect_all = [&](uint32_t first_number, uint64_t bytes) {
    for (uint16_t port = 5000; port < 5200; ++port)
      connect_from(port, first_number, {.message_bytes = bytes, .total = bytes, .shuts_down = false});
    return run_until([&] {
      return std::ranges::all_of(peers_, [&](const Peer& peer) { return peer.has_reached(bytes); });
    });
  };
  ASSERT_TRUE(connect_all(1000, 1000));
  for (const Peer& peer : peers_) net::reset_now(peer.socket().get());
  peers_.clear();
  ASSERT_TRUE(connect_all(1001, 100));
  fail_over(Fault::kKill);
  for (Peer& peer : peers_) peer.allow(2000);
  ASSERT_TRUE(run_until(
      [&] { return std::ranges::all_of(peers_, [](const Peer& peer) { return peer.has_reached(2000); }); }));
  for (const Peer& peer : peers_) EXPECT_EQ(peer.error(), 0);
  EXPECT_EQ(workload_->controls().rollbacks, 0);
}

// The peer's own segments are dropped meanwhile, so these are the successor's first.
TEST_P(Identity, ADamagedOrLoneAckProvesNoRollback) {
  Peer& peer = connect(tcp::kEchoPort, {.total = 100, .shuts_down = false});
  ASSERT_TRUE(run_until([&] { return peer.received() == 100; }));
  network_->run(Network::kClients,
                "nft 'add table inet mute; add chain inet mute out { type filter hook output priority 0; }; "
                "add rule inet mute out meta l4proto tcp drop'");
  fail_over(Fault::kKill);
  const Device own = Device::find(Network::kDevice).value();
  const Fd wire = open_frame_socket(own, 0, 0).value();
  const Bytes stray = frame_to(machine_, 1 << 20);
  Bytes damaged = stray;
  damaged.back() ^= 0x10;
  const Peer& other =
      connect(network_->inside(Network::kFirstHost, [this] { return open_socket(); }), tcp::kEchoPort, {});
  send_frame(wire, own, stray);
  ASSERT_TRUE(run_until([&] { return send_frame(wire, own, damaged), other.received() > 1000; }));
  network_->run(Network::kClients, "nft delete table inet mute");
  peer.allow(200);
  ASSERT_TRUE(run_until([&] { return peer.has_reached(200); }));
  EXPECT_EQ(peer.error(), 0);
  EXPECT_EQ(workload_->controls().rollbacks, 0);
}

}  // namespace
}  // namespace ccr::edge
