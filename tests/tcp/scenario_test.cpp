// What the simulation's random peers do not do, and what they do not measure.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/tcp/world.h"

namespace ccr::protocol::tcp {
namespace {

using State = ModelTcp::State;

struct Scenario : testing::Test {
  Scenario() { world.run_for(2s); }
  void TearDown() override { EXPECT_TRUE(world.verdict()) << world.verdict().error().message; }

  ModelPeer& connect_and_stay(uint16_t port, uint64_t total, ModelPeer::Habits habits = {.message = 50'000}) {
    habits.total = total;
    habits.shuts_down_from = Time::max();
    return world.connect(port, habits);
  }
  void finish() {
    const Result<> verdict = world.finish();
    EXPECT_TRUE(verdict) << verdict.error().message;
  }
  const ConnectionRecord& record() const { return world.checkpoint.table.records().begin()->second; }
  void flood(int syns) {
    for (int i = 0; i < syns; ++i) {
      const Tuple tuple{Ip::parse(fmt::format("10.9.{}.9", i / 60000)).value(),
                        static_cast<uint16_t>(1 + i % 60000), kEchoPort};
      world.send_from_nowhere({tuple, {.seq = 1, .flags = kSyn}});
    }
  }

  World world{1};
};

TEST_F(Scenario, ARequestThatAKilledPrimaryMissedNeedsNoTimer) {
  ModelPeer& peer = connect_and_stay(kEchoPort, 100);
  world.run_for(2s);
  world.fail_over(World::Fault::kKill, 10ms);
  peer.habits.total = 200;
  EXPECT_TRUE(world.run_until([&] { return peer.received == 200; }, 100ms));
}

TEST_F(Scenario, APeerThatHasMoreThanTheCheckpointIsResetAndReported) {
  ModelPeer& peer = connect_and_stay(kEchoPort, 100);
  ModelPeer& idle = connect_and_stay(kEchoPort, 100);
  world.run_for(2s);
  const TestCheckpoint backup = world.checkpoint;
  peer.habits.total = 200;
  world.run_for(2s);
  world.fail_over(World::Fault::kPowerCut, 10ms);
  world.restore(backup);
  peer.habits.total = 1000;  // which must not draw new output from the older history
  world.run_for(1s);
  EXPECT_EQ(peer.tcp->state(), State::kReset);
  EXPECT_EQ(peer.received, 200);
  EXPECT_EQ(world.service().take_rollbacks(), std::vector{peer.tuple});
  const RollbackSign sign{RollbackSign::Kind::kHasOutput, peer.tuple};
  EXPECT_EQ(world.service().take_rollback_signs(), std::vector{sign});
  EXPECT_EQ(idle.tcp->state(), State::kEstablished);
}

TEST_F(Scenario, AnIdlePeerHearsOfAnAbortBeforeTheStart) {
  const ModelPeer& peer = connect_and_stay(
      kEchoPort, 100'000, {.message = 50'000, .reads_from = Time::max(), .traits = {.receive_buffer = 8000}});
  world.run_for(2s);
  world.fail_over(World::Fault::kPowerCut, 1ms);
  world.run_for(2ms);
  for (Connection* connection : world.service().inherited()) connection->abort(ECONNRESET);
  world.run_for(1s);
  EXPECT_EQ(peer.tcp->state(), State::kReset);
}

TEST_F(Scenario, SoDoesOneOfAnotherHistory) {
  const ModelPeer& peer = connect_and_stay(kEchoPort, 100);
  world.run_for(2s);
  const Table former = world.checkpoint.table;
  world.fail_over(World::Fault::kPowerCut, 1ms);
  world.restore({});
  world.run_for(2ms);
  world.service().reset_peers_of(former);
  world.run_for(7s);
  EXPECT_EQ(peer.tcp->state(), State::kReset);
  EXPECT_TRUE(world.checkpoint.table.records().empty());
}

TEST_F(Scenario, AfterAnOutageItLearnsWhichPeersHaveEnded) {
  ModelPeer& leaver = connect_and_stay(kSleepyPort, 100);
  connect_and_stay(kSleepyPort, 100);
  world.run_for(1s);
  world.set_asleep(true);
  world.fail_over(World::Fault::kPowerCut, 5s);
  leaver.habits.shuts_down_from = world.now();
  world.run_for(5s + 2ms);
  EXPECT_EQ(world.service().unanswered().size(), 2);
  ASSERT_TRUE(world.run_until([&] { return world.service().unanswered().empty(); }, 200ms));
  EXPECT_EQ(world.service().unsettled().size(), 1) << "the leaver has answered, but its timer has backed off";
  ASSERT_TRUE(world.run_until([&] { return world.service().unsettled().empty(); }, 3s));
  EXPECT_TRUE(world.service().find(1)->has_input_ended());
  EXPECT_FALSE(world.service().find(2)->has_input_ended());
}

TEST_F(Scenario, APeerThatHasVanishedInAnOutageEnds) {
  connect_and_stay(kEchoPort, 100);
  world.run_for(1s);
  world.conditions.loss_percent = 100;
  world.fail_over(World::Fault::kPowerCut, 1ms);
  world.run_for(50s);
  EXPECT_EQ(record().status.phase, Phase::kOpen);
  ASSERT_TRUE(world.run_until([&] { return record().status.phase == Phase::kReset; }, 20s));
  EXPECT_EQ(record().status.error, ETIMEDOUT);
}

TEST_F(Scenario, InputThatTheGuestLeavesIsParkedUpToTheWindow) {
  world.set_asleep(true);
  const ModelPeer& peer = world.connect(
      kSleepyPort,
      {.total = 2 * kWindow, .message = kWindow, .traits = {.receive_buffer = 0}});  // so no reply opens it
  world.run_for(3s);
  EXPECT_GT(record().input.size(), kWindow - (1 << kOwnScale));
  EXPECT_EQ(peer.tcp->unacknowledged(), 2 * kWindow - record().input.size());
  world.set_asleep(false);
  EXPECT_TRUE(world.run_until([&] { return record().input.end() > kWindow; }, 20ms))
      << "the window stays shut";
}

TEST_F(Scenario, ABacklogPutsOffParkingButNotUntilTheWindowShuts) {
  world.set_asleep(true);
  ModelPeer& peer = connect_and_stay(kSleepyPort, 100);
  const auto is_parked_within = [&](Duration patience, bool is_behind) {
    const auto is_parked = [&] {
      if (is_behind) world.service().put_off_parking(world.now());
      return peer.sent == peer.habits.total && peer.tcp->unacknowledged() == 0;
    };
    return world.run_until(is_parked, patience);
  };
  world.run_for(2s);
  peer.habits.total += 100;
  EXPECT_FALSE(is_parked_within(300ms, true));
  EXPECT_TRUE(is_parked_within(100ms, false));

  world.run_for(2s);
  peer.habits.total += 100;
  EXPECT_FALSE(is_parked_within(700ms, true));
  EXPECT_TRUE(is_parked_within(200ms, true));
}

TEST_F(Scenario, InputThatBringsNoReplyIsAcknowledgedAtItsRelease) {
  ModelPeer& peer = connect_and_stay(kSinkPort, kShortBytes);
  world.run_for(1s);
  peer.habits.total += 10'000;
  world.stall_commits(60ms);
  world.run_for(59ms);
  EXPECT_EQ(peer.tcp->unacknowledged(), 10'000);
  EXPECT_TRUE(world.run_until([&] { return peer.tcp->unacknowledged() == 0; }, 10ms));
}

TEST_F(Scenario, APeerThatDoesNotReadHoldsNobodyElsesOutput) {
  connect_and_stay(kEchoPort, 500'000,
                   {.message = 50'000, .reads_from = Time::max(), .traits = {.receive_buffer = 8000}});
  world.connect(kEchoPort, {.total = 1'000'000, .message = 100, .interval = 1ms});
  world.run_for(3s);
  EXPECT_EQ(record().output.end(), 500'000);
  EXPECT_GT(record().output.begin(), 7000);
  EXPECT_LT(world.checkpoint.output.size(), 15'000);
}

TEST_F(Scenario, TheLargestOfTooManySlowPeersIsReset) {
  world.service().set_most_stored_bytes(700'000);
  const ModelPeer::Habits deaf{
      .message = 50'000, .reads_from = Time::max(), .traits = {.receive_buffer = 8000}};
  const ModelPeer& small = connect_and_stay(kEchoPort, 300'000, deaf);
  const ModelPeer& large = connect_and_stay(kEchoPort, 600'000, deaf);
  world.run_for(3s);
  EXPECT_EQ(small.tcp->state(), State::kEstablished);
  EXPECT_EQ(large.tcp->state(), State::kReset);
  EXPECT_LT(world.checkpoint.table.held_bytes(), 300'000);
}

TEST_F(Scenario, APeerThatHasTimedOutInATakeoverGetsANarrowWindowOnce) {
  ModelPeer& peer = connect_and_stay(kEchoPort, 100);
  world.run_for(1s);
  world.fail_over(World::Fault::kPowerCut, 10ms);
  peer.habits.total = 20'000;
  world.run_for(100ms);
  world.records = true;
  // A real peer resends one segment, and the model its whole flight.
  world.send_from_nowhere(
      {peer.tuple,
       {record().handshake.peer_first + 101, record().handshake.own_first + 101, 1460, 100, kAck}});
  peer.habits.reads_from = Time::max();  // those bytes are zeros
  world.run_for(30ms);
  EXPECT_EQ(world.said.back().header.window, 1);
  world.run_for(40ms);
  EXPECT_GT(world.said.back().header.window, 1000);
}

TEST_F(Scenario, ASuccessorTakesAWholeFlightBeforeItMaySpeak) {
  ModelPeer& peer = connect_and_stay(kEchoPort, 100);
  world.run_for(1s);
  world.fail_over(World::Fault::kKill, 10ms);
  peer.habits.total = 20'000;
  peer.habits.message = 19'900;
  world.records = true;
  world.run_for(50ms);
  EXPECT_TRUE(world.said.empty());
  EXPECT_EQ(world.service().find(1)->consumed(), 20'000);
  world.run_for(100ms);
  EXPECT_EQ(peer.received, 20'000);
}

TEST_F(Scenario, AndTheSynsThatCameMeanwhile) {
  world.run_for(1s);
  world.fail_over(World::Fault::kKill, 10ms);
  const ModelPeer& peer = world.connect(kEchoPort, {.total = 100});
  world.run_for(150ms);
  EXPECT_EQ(peer.received, 100);
}

TEST_F(Scenario, ARequestCostsAFewBytesAndNoSecondCopy) {
  for (int i = 0; i < 50; ++i) world.connect(kEchoPort, {.total = 1'000'000, .interval = 2ms});
  world.run_for(1s);
  world.change_bytes = 0;
  world.run_for(1s);
  EXPECT_LT(world.change_bytes, 50 * 500 * 4);
  EXPECT_EQ(world.service().counters().parked_bytes + world.service().counters().stored_bytes, 0);
}

TEST_F(Scenario, IdleConnectionsCostNoCommits) {
  connect_and_stay(kEchoPort, 100);
  world.run_for(3s);
  const uint64_t commits = world.commits();
  world.run_for(20s);
  EXPECT_LE(world.commits() - commits, 10);  // one for each time that a neighbour asks
}

TEST_F(Scenario, AFloodIsBoundedAndARealPeerGetsThrough) {
  flood(100'000);
  const ModelPeer& peer = world.connect(kEchoPort);
  const uint64_t commits = world.commits();
  ASSERT_TRUE(world.run_until([&] { return peer.is_done(); }, 400ms));
  EXPECT_LT(world.service().count_records(), 1100);
  EXPECT_LT(world.commits() - commits, 50);
  finish();
}

TEST_F(Scenario, StraySegmentsGetABoundedNumberOfResets) {
  world.records = true;
  for (uint16_t port = 1; port < 5000; ++port)
    world.send_from_nowhere({{Ip::parse("10.9.9.9").value(), port, kEchoPort}, {.ack = 5, .flags = kAck}});
  world.run_for(1s);
  EXPECT_EQ(world.said.size(), 256);
}

TEST_F(Scenario, APeerBeyondTheLimitIsRefused) {
  world.conditions.most_connections = 1;
  connect_and_stay(kEchoPort, 100);
  world.run_for(100ms);
  const ModelPeer& second = world.connect(kEchoPort);
  world.run_for(100ms);
  EXPECT_EQ(second.tcp->state(), State::kReset);
  EXPECT_EQ(world.service().counters().refused, 1);
}

TEST_F(Scenario, APeerUsesItsPortAgainAtOnce) {
  for (int i = 0; i < 5; ++i) {
    const ModelPeer& peer =
        world.connect(i < 3 ? kEchoPort : kShortPort, {.total = kShortBytes, .message = 1000}, 5555);
    ASSERT_TRUE(world.run_until([&] { return peer.is_done(); }, 400ms)) << i;
    EXPECT_EQ(peer.received, kShortBytes);
    world.run_for(2ms);
    if (i == 1) world.fail_over(World::Fault::kKill, 1ms), world.run_for(100ms);
  }
  finish();
}

TEST_F(Scenario, ARecalledSynTakesNoPortsFromALaterConnection) {
  const ModelPeer& peer = world.connect(kEchoPort, {}, 5555);
  ASSERT_TRUE(world.run_until([&] { return peer.is_done(); }, 2s));
  world.send_from_nowhere({peer.tuple, {.seq = 1, .flags = kSyn, .is_late_copy = 1}});
  world.run_for(100ms);
  EXPECT_EQ(world.service().count_records(), 1);
}

TEST_F(Scenario, APeerThatHasRestartedReplacesItsConnection) {
  world.connect(kEchoPort, {.shuts_down_from = Time::max()}, 5555);
  world.run_for(1s);
  const ModelPeer& again = world.connect(kEchoPort, {}, 5555);
  ASSERT_TRUE(world.run_until([&] { return again.is_done(); }, 1s));
  EXPECT_EQ(again.received, 1000);
}

TEST_F(Scenario, ADialFailsWithItsCause) {
  const auto dial = [&](uint16_t number, const char* ip) -> Connection& {
    Connection& connection = world.service().dial(kOutboundBit | number, "a peer");
    world.service().resolve(connection, Ip::parse(ip).value(), number);
    return connection;
  };
  world.set_asleep(true);
  EXPECT_EQ(dial(1, "fd00::1").error(), ENETUNREACH);
  world.records = true;
  const Connection& unanswered = dial(2, "10.9.9.9");
  ASSERT_TRUE(world.run_until([&] { return !world.said.empty(); }, 2s));
  const Connection& refused = dial(3, "10.9.9.9");
  ASSERT_TRUE(world.run_until([&] { return world.said.back().tuple == refused.tuple(); }, 3s));
  world.send_from_nowhere({refused.tuple(), {.ack = world.said.back().header.seq + 1, .flags = kRst | kAck}});
  ASSERT_TRUE(world.run_until([&] { return is_over(refused.phase()); }, 10ms));
  EXPECT_EQ(refused.error(), ECONNREFUSED);
  ASSERT_TRUE(world.run_until([&] { return is_over(unanswered.phase()); }, 15s));
  EXPECT_EQ(unanswered.error(), ETIMEDOUT);
}

TEST_F(Scenario, AClosedConnectionWhosePeerStaysIsResetInTheEnd) {
  const ModelPeer& peer = connect_and_stay(kShortPort, kShortBytes);
  world.run_for(110s);
  EXPECT_TRUE(peer.tcp->has_fin());
  EXPECT_EQ(peer.tcp->state(), State::kEstablished);
  world.run_for(20s);
  EXPECT_EQ(peer.tcp->state(), State::kReset);
  EXPECT_TRUE(world.checkpoint.table.records().empty());
}

TEST_F(Scenario, APeerThatMissedTheLastAckGetsAnother) {
  ModelPeer& peer = connect_and_stay(kShortPort, kShortBytes);
  ASSERT_TRUE(world.run_until([&] { return peer.tcp && peer.tcp->has_fin(); }, 2s));
  peer.habits.shuts_down_from = world.now();
  ASSERT_TRUE(world.run_until([&] { return peer.has_shut_down; }, 1s));
  world.conditions.loss_percent = 100;  // its FIN is under way
  world.run_for(1s);
  ASSERT_FALSE(peer.is_done());
  world.conditions.loss_percent = 0;
  ASSERT_TRUE(world.run_until([&] { return peer.is_done(); }, 3s));
  EXPECT_EQ(peer.tcp->state(), State::kClosed);
}

TEST_F(Scenario, APeerThatGoesOnWritingAfterTheCloseIsReset) {
  const ModelPeer& peer = connect_and_stay(kShortPort, 1'000'000, {.message = 1000, .interval = 100ms});
  world.run_for(4s);
  EXPECT_EQ(peer.received, kShortBytes);
  EXPECT_EQ(peer.tcp->state(), State::kEstablished);
  world.run_for(3s);
  EXPECT_EQ(peer.tcp->state(), State::kReset);
}

}  // namespace
}  // namespace ccr::protocol::tcp
