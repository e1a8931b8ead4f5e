// NextExpectedMsgSeqNum in a Logon.
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

// A rests an order and leaves. B fills it, which is A's message 3.
class NextExpected : public ::testing::Test {
 protected:
  NextExpected() {
    trader.log_on();
    trader.request("35=D|11=a|55=S1|54=1|38=10|40=2|44=20");
    trader.reconnect();
    other.log_on();
    other.request("35=D|11=b|55=S1|54=2|38=10|40=2|44=20");
  }

  Venue venue{{.history_bytes = 64 << 10}};
  Trader trader{venue, "A"};
  Trader other{venue, "B"};
};

TEST_F(NextExpected, ALowerOneBringsWhatWasMissedAndAGapFillOverTheLogon) {
  EXPECT_THAT(trader.log_on("108=30|789=3"),
              Are("35=A|34=4|789=4", "35=8|34=3|43=Y|150=F", "35=4|34=4|43=Y|123=Y|36=5"));
  EXPECT_THAT(trader.send("35=1|112=x"), Are("35=0|34=5"));
}

TEST_F(NextExpected, TheLowestBringsEverything) {
  EXPECT_THAT(trader.log_on("108=30|789=1"),
              Are("35=A", "35=4|34=1|36=2", "35=8|34=2|150=0", "35=8|34=3|150=F", "35=4|34=4|36=5"));
}

TEST_F(NextExpected, AnEqualOneBringsOnlyTheLogon) {
  EXPECT_THAT(trader.log_on("108=30|789=4"), Are("35=A|34=4|789=4"));
}

TEST_F(NextExpected, ALogonWithoutItIsAnsweredWithoutIt) {
  EXPECT_THAT(trader.log_on(), Are("35=A|34=4|789="));
}

TEST_F(NextExpected, AHigherOneGetsALogout) {
  EXPECT_THAT(trader.log_on("108=30|789=5"),
              Are("35=5|34=4|58=NextExpectedMsgSeqNum too high, expecting at most 4 but received 5"));
  EXPECT_TRUE(trader.closed());
}

TEST_F(NextExpected, OneThatIsNoSequenceNumberGetsALogout) {
  for (const std::string value : {"0", "-1", "x"}) {
    EXPECT_THAT(trader.log_on("108=30|789=" + value), Are("35=5")) << value;
    trader.reconnect();
  }
}

TEST_F(NextExpected, WithAResetItMustBeOne) {
  EXPECT_THAT(trader.log_on("34=1|108=30|141=Y|789=3"), Are("35=5|34=4"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=1|108=30|141=Y|789=1"), Are("35=A|34=1|141=Y|789=2", "35=8|34=2|150=F"));
  EXPECT_THAT(trader.log_on("34=1|108=30|141=Y|789=1"), Are("35=A|34=1|141=Y|789=2", "34=2|150=F|97=Y"));
}

TEST_F(NextExpected, AnInboundGapIsLeftForTheTraderToFill) {
  EXPECT_THAT(trader.log_on("34=4|108=30|789=3"), Are("35=A|34=4|789=3", "35=8|34=3", "35=4|34=4|36=5"));
  const std::string again = "43=Y|122=" + timestamp(-1s);
  EXPECT_THAT(trader.request(again + "|35=D|34=3|11=c|55=S1|54=1|38=1|40=2|44=20"), Are("35=8|11=c"));
  EXPECT_THAT(trader.send(again + "|35=4|34=4|123=Y|36=5"), Are());
  EXPECT_THAT(trader.send("35=1|34=5|112=x"), Are("35=0|112=x"));
}

TEST_F(NextExpected, AnInboundGapThatStaysOpenIsAskedFor) {
  EXPECT_THAT(trader.log_on("34=4|108=30|789=4"), Are("35=A|789=3"));
  EXPECT_THAT(trader.send("35=0|34=5"), Are("35=2|7=3|16=0"));
}

TEST_F(NextExpected, ReportsThatAreNoLongerHeldAreNamed) {
  for (int count = 0; count < 1000; ++count) other.request("35=H|11=b|55=S1|54=2");
  EXPECT_THAT(trader.log_on("108=30|789=2"),
              Are("35=A|34=4", "35=4|34=2|36=3", "35=8|34=3|150=F", "35=4|34=4|36=5", "35=B|34=5"));
}

}  // namespace
}  // namespace ccr::testing
