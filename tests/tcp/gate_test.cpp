// The gate's rules that only save time. The simulation checks the others.
#include "protocol/tcp/gate.h"

#include <gtest/gtest.h>

#include "protocol/tcp/cookie.h"

namespace ccr::protocol::tcp {
namespace {

struct GateTest : testing::Test {
  Verdict leave(Header wanted, uint64_t now_ns = 1) {
    return pass_leaving(&gate, &(header = wanted), socket_next, now_ns);
  }
  Verdict arrive(Header sent) { return pass_arriving(&gate, &(header = sent)); }

  Gate gate{
      .ack_limit = 100, .edge_limit = 5000, .is_open = 1, .is_heard = 1, .sent_ack = 100, .sent_end = 7};
  Header header{};
  uint32_t socket_next = 7;
};

TEST_F(GateTest, SwallowsALoweredAckThatSaysNothingNew) {
  EXPECT_EQ(leave({7, 150, 0, 9000, kAck}), kSwallow);
  gate.ack_limit = 120;
  EXPECT_EQ(leave({7, 150, 0, 9000, kAck}), kPassWithoutSack);
  EXPECT_EQ(header.ack, 120);
  EXPECT_EQ(header.window, 4880);
}

TEST_F(GateTest, PassesTheSocketsOwnDuplicatesAndProbes) {
  EXPECT_EQ(leave({7, 100, 0, 9000, kAck}), kPass);
  EXPECT_EQ(leave({6, 150, 0, 9000, kAck}), kPassWithoutSack);
}

TEST_F(GateTest, ShutsTheWindowOfAPeerThatIsHeldForASecond) {
  EXPECT_EQ(leave({7, 150, 0, 9000, kAck}, 1), kSwallow);
  EXPECT_EQ(leave({7, 150, 0, 9000, kAck}, 2 + kStallNs), kPassWithoutSack);
  EXPECT_EQ(header.ack, 100);
  EXPECT_EQ(header.window, 0);
}

TEST_F(GateTest, LowersAnAckToWhatTheSocketHasSentThoughItsQueueDroppedMore) {
  gate.inherited_end = 207;
  gate.is_catching_up = 1;
  leave({7, 100, 100, 9000, kAck});
  socket_next = 107;
  leave({107, 100, 100, 9000, kAck});  // which is dropped, so the socket's timer resends the first
  leave({7, 100, 100, 9000, kAck});
  EXPECT_EQ(arrive({100, 207, 0, 9000, kAck}), kPass);
  EXPECT_EQ(header.ack, 107);
}

TEST_F(GateTest, OutputThatThePeerHasTellsItNoWindow) {
  gate.inherited_end = gate.peer_ack = 207;
  gate.is_catching_up = 1;
  EXPECT_EQ(leave({7, 100, 100, 9000, kAck}), kPass);
  EXPECT_EQ(gate.sent_edge, 0);
}

// From `openssl mac -macopt hexkey:000102…0f -macopt size:8 SIPHASH`, of the bytes 0 to 19.
TEST(Cookie, IsSipHash) {
  const CookieKey key{{0x0706050403020100, 0x0f0e0d0c0b0a0908}};
  const uint32_t words[] = {0x03020100, 0x07060504, 0x0b0a0908, 0x0f0e0d0c};
  EXPECT_EQ(sip_hash(&key, words, 0x13121110), 0xbed65cf21aa2ee98);
}

TEST_F(GateTest, AMutedSocketTakesDataAndSaysNothing) {
  gate = {.ack_limit = 100,
          .first_unacked = 7,
          .inherited_end = 500,
          .is_open = 1,
          .kernel_unacked = 7,
          .sent_end = 7,
          .is_muted = 1};
  EXPECT_EQ(arrive({100, 500, 10, 9000, kAck}), kPass);
  EXPECT_EQ(header.ack, 6);
  for (const uint32_t of_another_connection : {501U, 1U << 30, -1U})
    EXPECT_EQ(arrive({100, of_another_connection, 10, 9000, kAck}), kSwallow);
  EXPECT_EQ(leave({6, 110, 0, 9000, kAck}), kSwallow);
  EXPECT_EQ(gate.kernel_ack, 110);
  EXPECT_FALSE(gate.is_heard);
}

// Its number might hide that the peer has had more than the checkpoint (T5).
TEST_F(GateTest, ALateCopyIsNoAnswerToAProbe) {
  gate = {.ack_limit = 100,
          .first_unacked = 7,
          .inherited_end = 7,
          .is_open = 1,
          .is_inherited = 1,
          .kernel_unacked = 7};
  EXPECT_EQ(arrive({100, 7, 10, 9000, kAck, 1}), kPass);
  EXPECT_FALSE(header.is_late_copy);
  EXPECT_FALSE(gate.is_heard);
  EXPECT_EQ(arrive({110, 8, 10, 9000, kAck, 1}), kSwallow);
  EXPECT_EQ(gate.excess, kNoExcess);
}

TEST_F(GateTest, APeerIsAheadOnlyIfItSaysSoAgainToAProbe) {
  gate = {.first_unacked = 7, .inherited_end = 7, .is_open = 1, .is_inherited = 1};
  for (const uint32_t ack : {8, 8, 9}) {
    EXPECT_EQ(arrive({100, ack, 0, 9000, kAck}), kSwallowAndTell);
    EXPECT_EQ(gate.excess, kExcessSeen);
  }
  gate.excess = kExcessProbed;
  arrive({100, 9, 10, 9000, kAck});
  EXPECT_FALSE(gate.peer_is_ahead) << "an earlier connection's upload has one number throughout";
  arrive({100, 9, 0, 9000, kAck});
  EXPECT_TRUE(gate.peer_is_ahead);
}

TEST_F(GateTest, PassesAnUrgentByteOnlyOnceItIsMarked) {
  EXPECT_EQ(arrive({100, 7, 10, 9000, kAck | kUrg, 0, 11}), kPass);
  EXPECT_EQ(header.flags, kAck);
  EXPECT_FALSE(gate.has_had_urgent) << "that byte is in a later segment";
  EXPECT_EQ(arrive({100, 1U << 30, 1, 9000, kAck | kUrg, 0, 1}), kSwallowAndTell) << "a blind guess";
  for (uint32_t i = 0; i <= kUrgentSlots; ++i)
    EXPECT_EQ(arrive({100 + i, 7, 1, 9000, kAck | kUrg, 0, 1}), i < kUrgentSlots ? kPass : kSwallowAndTell);
  EXPECT_EQ(gate.urgent_marks[1], urgent_mark_of(101));
}

TEST_F(GateTest, LeavesAnAckOfWhatNobodyHasSentToTheSocket) {
  gate.is_catching_up = 1;
  gate.inherited_end = 50;
  arrive({100, 50, 0, 10, kAck});
  EXPECT_EQ(header.ack, 7);
  EXPECT_EQ(header.window, 53);
  arrive({100, 51, 0, 10, kAck});
  EXPECT_EQ(header.ack, 51);
}

TEST_F(GateTest, TakesTheAckOfAFinThatLeftWhileTheSocketCaughtUp) {
  gate.is_catching_up = gate.is_finishing = 1;
  gate.inherited_end = gate.finish_at = 50;
  EXPECT_EQ(arrive({100, 51, 0, 10, kAck}), kPassAndTell);
  EXPECT_EQ(header.ack, 7);
}

}  // namespace
}  // namespace ccr::protocol::tcp
