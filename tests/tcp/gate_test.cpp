// The gate's rules that only save time. The simulation checks the others.
#include "protocol/tcp/gate.h"

#include <gtest/gtest.h>

namespace ccr::protocol::tcp {
namespace {

struct GateTest : testing::Test {
  Verdict leave(Header wanted, uint64_t now_ns = 1) {
    return pass_leaving(&gate, &(header = wanted), now_ns);
  }
  Verdict arrive(Header sent) { return pass_arriving(&gate, &(header = sent)); }

  Gate gate{
      .ack_limit = 100, .edge_limit = 5000, .is_open = 1, .is_heard = 1, .sent_ack = 100, .sent_end = 7};
  Header header{};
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

TEST_F(GateTest, TakesUrgentDataAsOrdinary) {
  EXPECT_EQ(arrive({100, 7, 1, 9000, kAck | kUrg}), kPass);
  EXPECT_EQ(header.flags, kAck);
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
