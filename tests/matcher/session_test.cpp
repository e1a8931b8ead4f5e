// The acceptor's cases from the FIX session-level test cases, and what a failover adds to them.
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

const std::string kOrder = "35=D|11=a|55=S1|54=1|38=10|40=2|44=20";

std::string duplicate(const std::string& fields) { return "43=Y|122=" + timestamp(-1s) + "|" + fields; }

TEST(Logon, IsAnsweredInKind) {
  Venue venue;
  EXPECT_THAT(Trader(venue, "A").log_on(), Are("35=A|34=1|98=0|108=30|141="));
  EXPECT_THAT(Trader(venue, "B").log_on("108=5|141=Y|553=user|554=word"), Are("35=A|34=1|108=5|141=Y"));
}

TEST(Logon, AStrangerIsDroppedInSilence) {
  Venue venue;
  for (const std::string& first :
       {std::string("35=0"), std::string("35=A|56=OTHER|98=0|108=30"), std::string("35=A|49=|98=0|108=30"),
        "35=A|98=0|108=30|49=" + std::string(65, 'x')}) {
    Trader trader(venue, "A");
    EXPECT_THAT(trader.send(first), Are()) << first;
    EXPECT_TRUE(trader.closed()) << first;
  }
}

TEST(Logon, AnInvalidOneGetsALogout) {
  Venue venue;
  for (const std::string fields :
       {"98=0", "98=1|108=30", "98=0|108=-1", "98=0|108=99999999", "34=0|98=0|108=30",
        "34=2|98=0|108=30|141=Y", "52=20200101-00:00:00|98=0|108=30"}) {
    Trader trader(venue, "A");
    EXPECT_THAT(trader.send("35=A|" + fields), Are("35=5")) << fields;
    EXPECT_TRUE(trader.closed()) << fields;
  }
}

TEST(Logon, MustComeWithinTenSeconds) {
  Venue venue;
  Trader trader(venue, "A");
  venue.run_for(9s);
  EXPECT_THAT(trader.send_bytes("garbage 8=FIX"), Are());
  EXPECT_FALSE(trader.closed());
  venue.run_for(2s);
  EXPECT_TRUE(trader.closed());
}

TEST(Logon, AheadOfSequenceAsksForAResend) {
  Venue venue;
  Trader trader(venue, "A");
  EXPECT_THAT(trader.log_on("34=5|108=30"), Are("35=A", "35=2|7=1|16=0"));
  EXPECT_THAT(trader.send(duplicate("35=4|34=1|123=Y|36=6")), Are());
  EXPECT_THAT(trader.send("35=1|34=6|112=x"), Are("35=0|112=x"));
}

class Session : public ::testing::Test {
 protected:
  Session() { trader.log_on(); }

  void expect_in_step() { EXPECT_THAT(trader.send("35=1|112=probe"), Are("35=0|112=probe")); }

  Venue venue{{.history_bytes = 64 << 10}};
  Trader trader{venue, "A"};
};

TEST_F(Session, ASecondConnectionDoesNotDisturbTheFirst) {
  Trader second(venue, "A");
  EXPECT_THAT(second.log_on("108=30|141=Y"), Are());
  EXPECT_TRUE(second.closed());
  second.reconnect();
  EXPECT_THAT(trader.send("35=1|112=x"), Are("35=0|34=2"));
}

TEST_F(Session, NumbersOutliveTheConnectionUnlessReset) {
  EXPECT_THAT(trader.send("35=5"), Are("35=5|34=2"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=1|108=30"),
              Are("35=5|34=3|58=MsgSeqNum too low, expecting 3 but received 1"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on(), Are("35=A|34=4"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=1|108=30|141=Y"), Are("35=A|34=1|141=Y"));
}

TEST_F(Session, ALogonInMidSessionResetsOrIsRejected) {
  EXPECT_THAT(trader.log_on(), Are("35=3|45=2"));
  trader.next_sequence = 1;
  EXPECT_THAT(trader.log_on("108=30|141=Y"), Are("35=A|34=1|141=Y"));
  expect_in_step();
  EXPECT_THAT(trader.send("35=2|7=1|16=0"), Are("35=4|34=1|36=3"));
}

TEST_F(Session, NothingAfterALogoutIsRead) {
  const std::string logout = trader.encode("35=5");
  EXPECT_THAT(trader.send_bytes(logout + trader.encode(kOrder + "|60=" + timestamp())), Are("35=5"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on(), Are("35=A|34=3", "35=2|7=3"));
}

TEST_F(Session, AGapIsAskedForOnceAndFilledInOrder) {
  EXPECT_THAT(trader.request(kOrder + "|34=4"), Are("35=2|7=2|16=0"));
  EXPECT_THAT(trader.send("35=0|34=5"), Are());
  EXPECT_THAT(trader.send(duplicate("35=4|34=2|123=Y|36=4")), Are());
  EXPECT_THAT(trader.request(duplicate(kOrder + "|34=4")), Are("35=8|150=0"));
  EXPECT_THAT(trader.request(duplicate(kOrder + "|34=4")), Are());
}

TEST_F(Session, AGapInTheResendIsAskedForAgain) {
  EXPECT_THAT(trader.send("35=0|34=5"), Are("35=2|7=2"));
  EXPECT_THAT(trader.send(duplicate("35=4|34=3|123=Y|36=6")), Are("35=2|7=2"));
}

TEST_F(Session, AGapThatResendsNeverCloseEndsTheSession) {
  for (int round = 0; round < 4; ++round) EXPECT_THAT(trader.send(duplicate("35=0|34=3")), Are("35=2|7=2"));
  EXPECT_THAT(trader.send(duplicate("35=0|34=3")), Are("35=5|58=Resends do not close the gap"));
  EXPECT_TRUE(trader.closed());
}

TEST_F(Session, AResendRequestBeyondAGapIsServedAndOursRepeated) {
  EXPECT_THAT(trader.send("35=2|34=9|7=1|16=0"), Are("35=4|34=1|36=2", "35=2|34=2|7=2"));
  EXPECT_THAT(trader.send("35=2|34=10|7=2|16=0"), Are("35=4|34=2|36=3", "35=2|34=3|7=2"));
}

TEST_F(Session, ALogoutBeyondAGapIsConfirmedOnceTheGapIsClosed) {
  EXPECT_THAT(trader.send("35=5|34=3"), Are("35=2|7=2|16=0"));
  EXPECT_THAT(trader.request(duplicate(kOrder + "|34=2")), Are("35=8|150=0", "35=5|58="));
  EXPECT_THAT(trader.send(duplicate("35=4|34=3|123=Y|36=4")), Are());
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=4|108=30"), Are("35=A"));
}

TEST_F(Session, ALogoutBeyondAGapThatStaysIsConfirmedAfterTenSeconds) {
  EXPECT_THAT(trader.send("35=5|34=3"), Are("35=2"));
  venue.run_for(9s);
  EXPECT_THAT(trader.replies(), Are());
  venue.run_for(2s);
  EXPECT_THAT(trader.replies(), Are("35=5"));
  EXPECT_TRUE(trader.closed());
}

TEST_F(Session, AfterALogoutOnlyResendsAreSentUntilTheTraderGoes) {
  trader.request(kOrder);
  EXPECT_THAT(trader.send("35=5"), Are("35=5|34=3"));
  Trader seller(venue, "B");
  seller.log_on();
  seller.request("35=D|11=b|55=S1|54=2|38=4|40=1");
  EXPECT_THAT(trader.send("35=2|7=2|16=2"), Are("35=8|34=2|43=Y"));
  venue.run_for(1s);
  EXPECT_FALSE(trader.closed());
  venue.run_for(2s);
  EXPECT_TRUE(trader.closed());
  EXPECT_THAT(trader.replies(), Are());
}

TEST_F(Session, AConnectionThatHasLoggedOutIsNotInTheWayOfTheNext) {
  trader.send("35=5");
  Trader next(venue, "A");
  next.next_sequence = trader.next_sequence;
  EXPECT_THAT(next.log_on(), Are("35=A|34=3"));
  EXPECT_THAT(trader.send("35=2|34=4|7=1|16=0"), Are());
  EXPECT_TRUE(trader.closed());
  trader.reconnect();
  EXPECT_THAT(next.send("35=1|112=x"), Are("35=0|34=4"));
}

TEST_F(Session, AResentSessionMessageCountsOnlyForItsNumber) {
  for (const std::string fields : {"35=1|112=x", "35=2|7=1|16=0", "35=5", "35=A|98=0|108=30"})
    EXPECT_THAT(trader.send(duplicate(fields)), Are()) << fields;
  expect_in_step();
  EXPECT_THAT(trader.send(duplicate("35=2|34=20|7=1|16=0")), Are("35=2|7=7"));
}

TEST_F(Session, APossibleDuplicateNeedsASaneOrigSendingTime) {
  EXPECT_THAT(trader.send("35=0|34=1|43=Y"), Are("35=3|45=1|371=122|373=1"));
  EXPECT_THAT(trader.send("35=0|43=Y"), Are("35=3|45=2|371=122|373=1"));
  expect_in_step();
  EXPECT_THAT(trader.send("35=0|34=1|43=Y|122=" + timestamp(5s)), Are("35=3|373=10", "35=5"));
}

TEST_F(Session, APossibleResendOfAKnownOrderGetsItsStatus) {
  EXPECT_THAT(trader.request("97=Y|" + kOrder + "|59=3"), Are("150=0", "150=4"));
  EXPECT_THAT(trader.request("97=Y|" + kOrder + "|59=3"), Are("150=I|39=4"));
}

TEST_F(Session, AGapFillOnlyMovesForward) {
  EXPECT_THAT(trader.send("35=4|123=Y|36=2"), Are("35=3|371=36|373=5"));
  EXPECT_THAT(trader.send("35=4|34=1|43=Y|123=Y|36=20"), Are());
  expect_in_step();
  EXPECT_THAT(trader.send("35=4|34=1|123=Y|36=20"), Are("35=5"));
}

TEST_F(Session, AResetIgnoresItsOwnNumber) {
  EXPECT_THAT(trader.send("35=4|34=0|36=10"), Are());
  EXPECT_THAT(trader.send("35=4|34=99|123=N|36=10"), Are());
  EXPECT_THAT(trader.send("35=4|34=10|36=9"), Are("35=3|371=36|373=5"));
  trader.next_sequence = 10;
  expect_in_step();
}

TEST_F(Session, AResendRepeatsReportsAndRejectsAndFillsTheRest) {
  Fields original = trader.request(kOrder).at(0);
  expect_in_step();
  expect_in_step();
  trader.send("35=1");
  expect_in_step();
  venue.run_for(1s);
  const Replies resent = trader.send("35=2|7=1|16=0");
  ASSERT_THAT(resent,
              Are("35=4|34=1|43=Y|123=Y|36=2", "35=8", "35=4|34=3|36=5", "35=3|34=5|43=Y", "35=4|34=6|36=7"));
  original[122] = std::exchange(original[52], timestamp());
  original[43] = "Y";
  EXPECT_EQ(resent[1], original);

  EXPECT_THAT(trader.send("35=2|7=2|16=3"), Are("35=8|34=2", "35=4|34=3|36=4"));
  EXPECT_THAT(trader.send("35=2|7=6|16=999999"), Are("35=4|34=6|36=7"));
  EXPECT_THAT(trader.send("35=2|7=7|16=0"), Are("35=3|34=7|371=7|373=5"));
  EXPECT_THAT(trader.send("35=2|7=3|16=2"), Are("35=3|371=16|373=5"));
}

TEST_F(Session, WhatTheHistoryHasLostGetsAGapFillAndIsAnnounced) {
  for (int order = 0; order < 1000; ++order) trader.request(kOrder + "|59=3");
  Replies resent = trader.send("35=2|7=2|16=0");
  ASSERT_GT(resent.size(), 400);
  const Fields news = resent.back();
  resent.pop_back();
  const size_t oldest = 2002 - (resent.size() - 1);
  EXPECT_THAT(news, Has("35=B|34=2002|43=|148=Reports from 2 to " + std::to_string(oldest - 1) +
                        " are no longer held"));
  EXPECT_THAT(trader.send("35=2|7=2001|16=2001"), Are("35=8|34=2001"));
  EXPECT_THAT(resent[0], Has("35=4|34=2|36=" + std::to_string(oldest)));
  for (size_t index = 1; index < resent.size(); ++index) {
    ASSERT_THAT(resent[index], Has("35=8|11=a|34=" + std::to_string(oldest + index - 1)));
  }
}

TEST_F(Session, AFillMadeWhileAwayComesByResend) {
  trader.request(kOrder);
  trader.reconnect();
  Trader seller(venue, "B");
  seller.log_on();
  seller.request("35=D|11=b|55=S1|54=2|38=4|40=1");
  EXPECT_THAT(trader.log_on(), Are("35=A|34=4"));
  EXPECT_THAT(trader.send("35=2|7=3|16=3"), Are("35=8|34=3|43=Y|150=F|32=4|151=6"));
}

TEST_F(Session, AGarbledMessageIsIgnoredAndLeavesAGap) {
  std::string garbled = trader.encode("35=1|112=lost");
  garbled[garbled.size() - 2] ^= 1;
  EXPECT_THAT(trader.send_bytes(garbled + "noise"), Are());
  EXPECT_THAT(trader.send("35=0"), Are("35=2|7=2"));
}

TEST_F(Session, AnInvalidMessageIsRejectedAndUsesItsNumber) {
  const std::string status = "35=H|11=a|55=S1|54=1|";
  const std::map<std::string, std::string> cases{{"35=0|5000=x", "371=5000|373=0"},
                                                 {"35=0|x=1", "373=0"},
                                                 {"35=0|52=", "371=52|373=1"},
                                                 {kOrder, "371=60|372=D|373=1"},
                                                 {"35=0|55=S1", "371=55|373=2"},
                                                 {"35=1|112=", "371=112|373=4"},
                                                 {"35=H|11=a|55=S1|54=Z", "371=54|373=5"},
                                                 {"35=0|52=today", "371=52|373=6"},
                                                 {"35=D|38=+5", "371=38|373=6"},
                                                 {"35=*", "372=*|373=11"},
                                                 {"35=1|112=a|112=b", "371=112|373=13"},
                                                 {"35=1|112=a|50=desk", "371=50|373=14"},
                                                 {status + "453=1|447=D|448=p", "371=447|373=15"},
                                                 {status + "453=2|448=p|447=D", "371=453|373=16"}};
  for (const auto& [fields, reject] : cases) {
    const std::string sequence = std::to_string(trader.next_sequence);
    EXPECT_THAT(trader.send(fields),
                ::testing::ElementsAre(::testing::AllOf(Has("35=3|45=" + sequence), Has(reject))))
        << fields;
  }
  EXPECT_THAT(trader.send(status + "453=2|448=p|802=1|523=s|448=q|452=1"), Are("35=8"));
}

TEST_F(Session, OtherMessagesGetABusinessRejectAndRejectsGetNothing) {
  EXPECT_THAT(trader.send("35=V|262=x"), Are("35=j|45=2|372=V|380=3"));
  EXPECT_THAT(trader.send("35=AE"), Are("35=j|372=AE"));
  EXPECT_THAT(trader.send("35=3|45=1"), Are());
  EXPECT_THAT(trader.send("35=j|372=8|380=0"), Are());
  expect_in_step();
}

TEST(FatalMessage, EndsTheSession) {
  const auto answer = [](const std::function<std::string(Trader&)>& make) {
    Venue venue;
    Trader trader(venue, "A");
    trader.log_on();
    Replies replies = trader.send_bytes(make(trader));
    EXPECT_TRUE(trader.closed());
    return replies;
  };
  const auto answer_to = [&](const std::string& fields) {
    return answer([&](Trader& trader) { return trader.encode(fields); });
  };
  EXPECT_THAT(answer_to("35=0|34=1"), Are("35=5"));
  EXPECT_THAT(answer_to("35=0|34="), Are("35=5"));
  EXPECT_THAT(answer_to("35=0|49=B"), Are("35=3|371=49|373=9", "35=5"));
  EXPECT_THAT(answer_to("35=0|56=B"), Are("35=3|371=56|373=9", "35=5"));
  EXPECT_THAT(answer_to("35=0|52=" + timestamp(-121s)), Are("35=3|373=10", "35=5"));
  EXPECT_THAT(answer_to("35=0|52=" + timestamp(121s)), Are("35=3|373=10", "35=5"));
  EXPECT_THAT(answer_to("35=1|112=" + std::string(1 << 20, 'x')),
              Are("35=3|45=2", "35=5|58=Message is longer than 4096 bytes"));
  EXPECT_THAT(answer([](Trader&) { return frame("35=0|34=2|", "FIX.4.2"); }),
              Are("35=5|58=Incorrect BeginString"));
}

TEST_F(Session, SilenceBringsAHeartbeatThenATestRequestThenALogout) {
  venue.run_for(29s);
  EXPECT_THAT(trader.replies(), Are());
  venue.run_for(1s);
  EXPECT_THAT(trader.replies(), Are("35=0"));
  venue.run_for(6s);
  EXPECT_THAT(trader.replies(), Are("35=1|112=3"));
  trader.send("35=0|112=3");
  venue.run_for(72s);
  EXPECT_THAT(trader.replies(), Are("35=0", "35=1", "35=0", "35=5"));
  EXPECT_TRUE(trader.closed());
}

TEST_F(Session, OnlyAHeartbeatWithItsIdAnswersATestRequest) {
  venue.run_for(37s);
  ASSERT_THAT(trader.replies(), Are("35=0", "35=1|112=3"));
  Replies replies;
  for (int second = 0; second < 75 && !trader.closed(); ++second) {
    trader.send(second % 2 == 0 ? "35=0" : "35=0|112=other");
    venue.run_for(1s);
    replies = trader.replies();
  }
  EXPECT_THAT(replies, Are("35=5|58=No answer to a TestRequest"));
}

TEST_F(Session, TheAnswerToATestRequestMayStandBehindABacklog) {
  venue.run_for(37s);
  std::vector<std::string> backlog(10);
  for (std::string& message : backlog) message = trader.encode("35=0");
  backlog.push_back(trader.encode("35=0|112=3"));
  for (const std::string& message : backlog) {
    venue.run_for(30s);
    venue.upgrade();
    trader.send_bytes(message);
  }
  venue.run_for(30s);
  EXPECT_FALSE(trader.closed());
}

TEST_F(Session, AnIntervalOfZeroTurnsHeartbeatsOff) {
  trader.reconnect();
  trader.log_on("108=0");
  venue.run_for(100s);
  EXPECT_THAT(trader.replies(), Are());
  expect_in_step();
}

TEST_F(Session, SurvivesALongFailoverWithATestRequestOpen) {
  venue.run_for(37s);
  EXPECT_THAT(trader.replies(), Are("35=0", "35=1"));
  const std::string answer = trader.encode("35=0|112=3");
  const std::string order = trader.encode(kOrder + "|60=" + timestamp());
  venue.stall_for(10min);
  EXPECT_THAT(trader.send_bytes(answer + order), Are("35=0", "35=8|150=0"));
  expect_in_step();
}

}  // namespace
}  // namespace ccr::testing
