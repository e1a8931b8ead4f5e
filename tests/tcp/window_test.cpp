// Windows under overload, and what a successor tells peers that wait on their own timers.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/tcp/world.h"

namespace ccr::protocol::tcp {
namespace {

struct Windows : testing::Test {
  Windows() { world.run_for(2s); }
  void TearDown() override { EXPECT_TRUE(world.verdict()) << world.verdict().error().message; }

  std::vector<ModelPeer*> connect_idle(size_t count, uint16_t port, const ModelTcp::Traits& traits = {}) {
    std::vector<ModelPeer*> peers(count);
    for (ModelPeer*& peer : peers)
      peer = &world.connect(
          port, {.total = 0, .message = kWindow, .shuts_down_from = Time::max(), .traits = traits});
    world.run_for(1s);
    return peers;
  }
  uint64_t parked() const { return world.checkpoint.table.held_bytes(); }

  World world{1};
};

TEST_F(Windows, ABacklogWaitsAtItsPeersWithNothingUnacknowledged) {
  const std::vector<ModelPeer*> peers = connect_idle(100, kSleepyPort);
  world.set_asleep(true);
  for (ModelPeer* peer : peers) peer->habits.total = kWindow;
  world.run_for(4s);
  EXPECT_LT(parked(), 12 * kMiB) << "of 25";
  for (const ModelPeer* peer : peers) EXPECT_EQ(peer->tcp->next_new(), peer->tcp->first_unacked());

  world.set_asleep(false);
  const auto is_served = [](const ModelPeer* peer) { return peer->received == kWindow; };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(peers, is_served); }, 2s));
}

// Bug 16701. Four times the usual input comes for 200 ms, which is twice what the guest can take.
TEST_F(Windows, ABurstAfterACalmIsServedInTheOrderInWhichItCame) {
  world.conditions.standing_bytes = 0;
  const std::vector<ModelPeer*> peers = connect_idle(40, kEchoPort, {.flight_bytes = kWindow});
  world.conditions.time_per_byte = 100ns;
  const auto send_for = [&](Duration time, uint64_t first_peers_bytes_per_ms) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(1ms)) {
      for (size_t i = 0; i < peers.size(); ++i) peers[i]->habits.total += first_peers_bytes_per_ms / (i + 5);
    }
  };
  send_for(2500ms, 1000 * 9 / 4);
  send_for(200ms, 1000 * 9);
  const uint64_t sent = peers.front()->habits.total;
  send_for(300ms, 1000 * 9 / 4);
  EXPECT_GE(peers.front()->received, sent);
}

TEST(Budget, IsLargerAfterACalmButNotInALastingOverload) {
  Budget budget;
  Time now(1h);
  const auto release_for = [&](Duration time) {
    for (const Time end = now + time; now < end; now += 1ms) budget.on_released(5000, 0ms, now);
    return budget.size();
  };
  budget.charged = kGiB;
  const uint64_t strict = release_for(3s);
  EXPECT_NEAR(strict, 75 * 5000, 5000);
  budget.charged = 0;
  EXPECT_NEAR(release_for(2100ms), 5 * strict, 5000);
  budget.charged = kGiB;
  EXPECT_NEAR(release_for(1100ms), strict, 5000);
}

TEST_F(Windows, ALoanIsTakenBackFromAPeerThatRests) {
  world.conditions.standing_bytes = 0;
  ModelPeer& peer = *connect_idle(1, kEchoPort).front();
  world.records = true;
  peer.habits.total = 100'000;
  ASSERT_TRUE(world.run_until([&] { return peer.received == 100'000; }, 100ms));
  EXPECT_GT(world.said.back().header.window << kOwnScale, 200'000);
  world.run_for(300ms);
  EXPECT_EQ(world.said.back().header.window, 3 * 1460 >> kOwnScale);
}

TEST_F(Windows, APeerThatOverrunsItsWindowShutsNobodyElses) {
  world.conditions.standing_bytes = 0;
  const ModelPeer& rude = *connect_idle(1, kSleepyPort).front();
  ModelPeer& other = *connect_idle(1, kEchoPort).front();
  world.set_asleep(true);
  const Handshake handshake = world.checkpoint.table.records().begin()->second.handshake;
  for (uint32_t offset = 0; offset < 2 * kWindow; offset += 1024) {
    world.send_from_nowhere(
        {rude.tuple, {handshake.peer_first + 1 + offset, handshake.own_first + 1, 1024, 100, kAck}});
  }
  other.habits.total = 4 * kWindow;
  EXPECT_TRUE(world.run_until([&] { return other.received == 4 * kWindow; }, 1s));
}

TEST_F(Windows, AfterAnOutageAnEndIsFoundBehindAStandingWindow) {
  world.conditions.standing_bytes = 0;
  ModelPeer& leaver = *connect_idle(1, kSleepyPort).front();
  world.set_asleep(true);
  world.fail_over(World::Fault::kPowerCut, 3s);
  leaver.habits.total = 200'000;
  leaver.habits.shuts_down_from = world.now();
  world.run_for(3s + 2ms);
  world.service().set_gathering(true);
  ASSERT_TRUE(world.run_until([&] { return world.service().unsettled().empty(); }, 3s));
  EXPECT_TRUE(world.run_until([&] { return world.service().find(1)->has_input_ended(); }, 250ms));
}

TEST_F(Windows, ASuccessorOpensOneThatItsPeerTakesForShut) {
  ModelPeer& peer = *connect_idle(1, kSleepyPort, {.receive_buffer = 0}).front();  // so no reply opens it
  world.set_asleep(true);
  peer.habits.total = 2 * kWindow;
  world.run_for(5s);
  const Time probed = peer.tcp->due();
  world.run_until([&] { return world.now() > probed + 10ms; }, 2s);
  const size_t waiting = peer.tcp->unacknowledged();
  world.conditions.loss_percent = 100;
  world.set_asleep(false);
  world.run_for(20ms);
  world.fail_over(World::Fault::kPowerCut, 1ms);
  world.conditions.loss_percent = 0;
  EXPECT_TRUE(world.run_until([&] { return peer.tcp->unacknowledged() < waiting; }, 150ms));
}

TEST_F(Windows, AClosedConnectionOutlastsAPeerThatDoesNotRead) {
  ModelPeer& peer = world.connect(kEchoPort, {.total = 100'000,
                                              .message = 50'000,
                                              .reads_from = world.now() + 200s,
                                              .traits = {.receive_buffer = 8000}});
  world.run_for(201s);
  EXPECT_EQ(peer.received, 100'000);
  EXPECT_TRUE(peer.tcp->has_fin());
}

}  // namespace
}  // namespace ccr::protocol::tcp
