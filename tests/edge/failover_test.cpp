// Ordinary sockets on the real kernel keep their connections while primaries die.
#include <netinet/tcp.h>

#include "edge/raw_sockets.h"
#include "tests/edge/rig.h"

namespace ccr::edge {
namespace {

using Failover = Rig;
INSTANTIATE_TEST_SUITE_P(Families, Failover, testing::Bool(), family_name);

TEST_P(Failover, EveryKindOfPeerKeepsEveryByte) {
  for (int i = 0; i < 20; ++i) connect(tcp::kEchoPort, {.interval = 5ms});
  for (int i = 0; i < 10; ++i) connect(tcp::kEchoPort);
  connect(tcp::kEchoPort, {.message_bytes = 100'000});
  connect(tcp::kEchoPort, {.message_bytes = 100'000, .interval = 5ms, .reads = false});
  connect(tcp::kSinkPort, {.message_bytes = 1000, .interval = 5ms, .echoed = tcp::kShortBytes});
  accept_dial(7000);
  ASSERT_TRUE(run_until_all_progress());
  for (const Fault fault : {Fault::kKill, Fault::kPowerCut, Fault::kFreeze, Fault::kCutOff}) {
    connect(tcp::kEchoPort, {.total = 100});
    fail_over(fault);
  }
  finish_all();
}

TEST_P(Failover, SoDoTheyWithLossAndRealChecksums) {
  network_->make_real_packets();
  for (int i = 0; i < 10; ++i) connect(tcp::kEchoPort, {.interval = 5ms});
  connect(tcp::kEchoPort, {.message_bytes = 100'000});
  ASSERT_TRUE(run_until_all_progress());
  network_->lose(10);
  for (const Fault fault : {Fault::kKill, Fault::kFreeze}) {
    for (int i = 0; i < 20; ++i) connect(tcp::kShortPort, {.message_bytes = 1000, .total = tcp::kShortBytes});
    run_for(5ms);
    fail_over(fault);
  }
  finish_all();
}

// T7. The second kind of peer has many segments in flight, which the kernel has merged unless they are real.
TEST_P(Failover, NoPeerNeedsItsTimerUnlessTheMachineHasDied) {
  const Fault faults[] = {Fault::kKill, Fault::kFreeze, Fault::kCutOff, Fault::kKill};
  network_->run(Network::kClients,
                fmt::format("ip route add {} dev {} rto_min 60s", workload_->ip().text(), Network::kDevice));
  for (const bool are_packets_real : {false, true}) {
    if (are_packets_real) network_->make_real_packets();
    for (const size_t bytes : {101, 1460, 2000, 100'000}) connect(tcp::kEchoPort, {.message_bytes = bytes});
    ASSERT_TRUE(run_until_all_progress());
    for (const Fault fault : faults) {
      workload_->is_stalled = true;
      run_for(20ms);
      fail_over(fault);
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST_P(Failover, SoDoesOneWithoutSackOrScaling) {
  network_->run(Network::kClients, "cd /proc/sys/net/ipv4; echo 0 >tcp_sack; echo 0 >tcp_window_scaling");
  connect(tcp::kEchoPort, {.message_bytes = 100'000});
  ASSERT_TRUE(run_until_all_progress());
  fail_over(Fault::kKill);
  finish_all();
}

TEST_P(Failover, SoDoesOneWhoseNumbersWrap) {
  Fd socket = open_socket();
  for (const auto& [option, value] : {std::pair{TCP_REPAIR, 1},
                                      {TCP_REPAIR_QUEUE, TCP_SEND_QUEUE},
                                      {TCP_QUEUE_SEQ, -150'000},
                                      {TCP_REPAIR, 0}})
    ASSERT_TRUE(set_option(socket, SOL_TCP, option, value, "an option"));
  workload_->controls().is_asleep = true;
  const Peer& peer = connect(std::move(socket), tcp::kSleepyPort, {.message_bytes = 200'000});
  ASSERT_TRUE(run_until([&] { return peer.sent() == 200'000 && peer.unacknowledged() == 0; }));
  EXPECT_EQ(record().handshake.peer_first, static_cast<uint32_t>(-150'000));
  workload_->controls().is_asleep = false;
  fail_over(Fault::kKill);
  finish_all();
}

TEST_P(Failover, ParkedInputAndStoredOutputSurvive) {
  workload_->controls().is_asleep = true;
  connect(tcp::kSleepyPort, {.message_bytes = kMiB, .total = kMiB, .reads = false});
  connect(tcp::kEchoPort, {.message_bytes = 100'000, .interval = 1ms, .reads = false});
  ASSERT_TRUE(run_until(
      [&] { return workload_->checkpoint.table.held_bytes() > kMiB && record().input.size() > 200'000; }));
  ASSERT_TRUE(run_until([&] { return workload_->checkpoint.output.empty(); }));
  EXPECT_LT(workload_->checkpoint.table.held_bytes(), 8 * kMiB);
  fail_over(Fault::kKill);
  workload_->controls().is_asleep = false;
  finish_all();
}

TEST_P(Failover, ANewProcessOnTheSameMachineGoesOn) {
  connect(tcp::kEchoPort);
  connect(tcp::kEchoPort, {.interval = 1h, .reads = false});  // the kernel would reset it
  ASSERT_TRUE(run_until([&] { return peers_.back().sent() == 100 && peers_.back().unacknowledged() == 0; }));
  workload_->kill(primary_);
  workload_->start_primary(machine_);
  ASSERT_TRUE(run_until_all_progress());
  finish_all();
}

TEST_P(Failover, APeerThatHasMoreThanTheCheckpointIsReset) {
  const Peer& peer = connect(tcp::kEchoPort);
  ASSERT_TRUE(run_until([&] { return peer.received() > 0; }));
  const tcp::TestCheckpoint backup = workload_->checkpoint;
  const uint64_t later = peer.sent() + 1000;
  ASSERT_TRUE(run_until([&] { return peer.received() > later; }));
  workload_->kill(primary_);
  workload_->checkpoint = backup;
  workload_->listens_early = false;
  workload_->start_primary(Network::kSecondHost);
  ASSERT_TRUE(run_until([&] { return peer.error() != 0 && workload_->controls().rollbacks == 1; }));
  EXPECT_EQ(peer.error(), ECONNRESET);
}

}  // namespace
}  // namespace ccr::edge
