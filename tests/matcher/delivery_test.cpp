// Each fill reaches its trader, however long that was away and whatever others send.
#include <fmt/format.h>

#include "guests/matcher/saved_state.h"
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

const std::string kOffer = "35=D|11=offer|1=HOUSE|55=S1|54=2|38=100000|40=2|44=20";
const std::string kTake = "35=D|11=take|55=S1|54=1|38=1|40=1";

Replies with(const Replies& replies, const std::string& fields) {
  Replies found;
  std::ranges::copy_if(replies, std::back_inserter(found),
                       [&](const Fields& reply) { return has_fields(reply, fields); });
  return found;
}

// The trader has had a Logon and a New, so its first fill is its message 3.
class Delivery : public ::testing::Test {
 protected:
  Delivery() {
    trader.log_on("108=0");
    other.log_on("108=0");
    trader.request("50=desk|" + kOffer);
  }

  void trade(size_t times) {
    for (size_t count = 0; count < times; ++count) other.request(kTake);
  }

  void wrap_the_history() {
    for (int count = 0; count < 1000; ++count) other.request("35=H|11=none|55=S1|54=2");
  }

  Replies resend_from(uint64_t first) {
    return trader.and_the_rest(trader.send(fmt::format("35=2|7={}|16=0", first)));
  }

  // Each number comes once and in order, and so does each share.
  static void expect_fills(const Replies& replies, uint64_t first, size_t count) {
    for (const Fields& reply : replies) {
      ASSERT_EQ(reply.at(34), std::to_string(first));
      first = reply.at(35) == "4" ? std::stoull(reply.at(36)) : first + 1;
    }
    const Replies fills = with(replies, "150=F");
    ASSERT_EQ(fills.size(), count);
    for (size_t fill = 0; fill < count; ++fill)
      ASSERT_THAT(fills[fill], Has(fmt::format("11=offer|1=HOUSE|57=desk|32=1|31=20|14={}", fill + 1)));
  }

  std::string await_test_request() {
    trader.send("35=0");
    venue.run_for(1500ms);
    const Replies requests = with(trader.replies(), "35=1");
    EXPECT_EQ(requests.size(), 1);
    return requests.empty() ? "" : requests[0].at(112);
  }

  Replies start_again(const std::string& fields = "108=0|141=Y") {
    trader.reconnect();
    trader.next_sequence = 1;
    return trader.and_the_rest(trader.log_on(fields));
  }

  Venue venue{{.history_bytes = 64 << 10, .reset_at = 17h}};  // the fake runtime starts at 08:00
  Trader trader{venue, "A"};
  Trader other{venue, "B"};
};

TEST_F(Delivery, FillsMadeWhileAwayOutlastTheHistoryAndAnUpgrade) {
  trader.reconnect();
  trade(3000);
  venue.upgrade();
  trader.log_on("108=0");
  Replies replies = trader.send("35=2|7=3|16=0");
  EXPECT_LT(replies.size(), 800);
  venue.upgrade();
  expect_fills(trader.and_the_rest(replies), 3, 3000);
}

TEST_F(Delivery, AFillSentIntoADeadConnectionComesAgainAsItWas) {
  trade(1);
  Fields original = trader.replies().at(0);
  trader.request("35=G|11=smaller|41=offer|55=S1|54=2|38=50|40=2|44=21");
  wrap_the_history();
  trader.reconnect();
  trader.log_on("108=0");
  original[43] = "Y";
  original[122] = original[52];
  EXPECT_EQ(resend_from(3).at(0), original);
}

TEST_F(Delivery, ADoneOrderIsKnownUntilItsFillHasArrived) {
  trader.request("35=D|11=bid|55=S2|54=1|38=5|40=2|44=20");
  trader.reconnect();
  other.request("35=D|11=hit|55=S2|54=2|38=5|40=1");
  for (size_t order = 0; order <= matcher::OrderTable::kMinDoneOrders + 1; ++order)
    other.request("35=D|11=x|55=S3|54=2|38=5|40=1");
  trader.log_on("108=0");
  EXPECT_THAT(trader.request("35=H|11=bid|55=S2|54=1"), Are("150=I|39=2|14=5"));
}

TEST_F(Delivery, OnlyTheAnswerToTheLatestTestRequestFreesFills) {
  trade(1);
  wrap_the_history();
  const std::string id = await_test_request();
  trader.send("35=0|112=wrong");
  EXPECT_THAT(trader.send("35=2|7=3|16=3").at(0), Has("150=F"));
  trader.send("35=0|112=" + id);  // an engine with a gap may answer before it has the resend
  const std::string next_id = await_test_request();
  EXPECT_THAT(trader.send("35=0|112=" + next_id), Are());
  EXPECT_THAT(trader.send("35=2|7=3|16=3"), Are("35=4", "35=B"));
}

TEST_F(Delivery, ATraderThatPassesOverItsGapGetsTheFillsUnderNewNumbers) {
  trader.reconnect();
  trade(2);
  wrap_the_history();
  trader.log_on("108=0");
  const std::string id = await_test_request();
  expect_fills(trader.send("35=0|112=" + id), std::stoull(id) + 1, 2);
}

TEST_F(Delivery, AFillWaitsForItsReceiptHoweverLateThatIs) {
  trade(1);
  wrap_the_history();
  const std::string id = await_test_request();
  for (int count = 0; count < 1 << 17; ++count) trader.send("35=0");
  venue.run_for(1s);
  EXPECT_THAT(trader.replies(), Are());
  runtime.saved.clear();
  save_state(venue.matcher);
  const std::string unanswered = runtime.saved;
  EXPECT_THAT(trader.send("35=2|7=3|16=3").at(0), Has("150=F"));

  venue.load(unanswered);
  --trader.next_sequence;
  trader.send("35=0|112=" + id);
  EXPECT_THAT(trader.send("35=2|7=3|16=3"), Are("35=4", "35=B"));
}

TEST_F(Delivery, ATraderThatResetsAtEachLogonGetsThroughALongBacklog) {
  constexpr size_t kBatch = 4096;
  trader.reconnect();
  trade(3 * kBatch);
  for (size_t batch = 0; batch < 3; ++batch) {
    start_again();  // and it breaks before the receipt
    venue.upgrade();
    const Replies replies = start_again();
    const Replies fills = with(replies, "150=F|97=Y");
    ASSERT_EQ(fills.size(), kBatch);
    EXPECT_THAT(fills[0], Has(fmt::format("34=2|14={}", batch * kBatch + 1)));
    trader.send("35=0|112=" + (batch < 2 ? replies.back().at(112) : await_test_request()));
  }
  EXPECT_THAT(start_again(), Are("35=A"));
}

TEST_F(Delivery, ANewFillPassesThoseThatWaitForAReceipt) {
  trader.reconnect();
  trade(5000);
  const std::string id = start_again().back().at(112);
  trade(1);
  EXPECT_THAT(trader.replies(), Are("34=4099|150=F|97=|14=5001"));
  EXPECT_THAT(resend_from(4099), Are("14=5001"));
  EXPECT_THAT(trader.send("35=0|112=" + id), Are());  // the resend has voided it
  const Replies rest = trader.and_the_rest(trader.send("35=0|112=" + await_test_request()));
  ASSERT_EQ(rest.size(), 5000 - 4096);
  EXPECT_THAT(rest.back(), Has("97=Y|14=5000"));
}

TEST_F(Delivery, AnEngineWithTheNumbersFromBeforeAResetGetsTheFillsThatTheyPassOver) {
  trader.request("35=H|11=offer|55=S1|54=2");  // each side's next number is now 4
  trader.disconnect();
  Trader spare(venue, "A");
  spare.log_on("108=0|141=Y");
  trade(1);
  spare.send("35=0");
  EXPECT_THAT(spare.send("35=5"), Are("35=1", "35=5|34=4"));
  venue.upgrade();
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=5"));
  EXPECT_THAT(resend_from(4), Are("35=4"));
  EXPECT_THAT(trader.send("35=0|112=" + await_test_request()), Are("150=F|97=Y"));
}

TEST_F(Delivery, AnAnswerAfterALogoutIsNoReceiptOnceAnotherEngineHasReset) {
  trade(1);
  EXPECT_THAT(trader.send("35=5"), Are("150=F", "35=1|112=4", "35=5"));
  Trader spare(venue, "A");
  spare.log_on("108=0|141=Y");
  trade(1);
  spare.send("35=0");
  spare.send("35=0");
  spare.disconnect();
  venue.upgrade();
  trader.send("35=0|112=4");
  EXPECT_THAT(with(start_again(), "14=2"), Are("150=F"));
}

TEST_F(Delivery, AResetByTheTraderKeepsTheFillsThatWereNeverSent) {
  trader.reconnect();
  trade(1000);
  trader.next_sequence = 1;
  const Replies replies = trader.and_the_rest(trader.log_on("108=0|141=Y"));
  expect_fills(replies, 1, 1000);
  EXPECT_THAT(replies.back(), Has("97=Y"));
  trader.send("35=0|112=" + await_test_request());
  trader.next_sequence = 1;
  EXPECT_THAT(trader.and_the_rest(trader.log_on("108=0|141=Y")), Are("35=A"));
}

TEST_F(Delivery, AResetByTheTraderKeepsTheFillsThatABrokenConnectionSwallowed) {
  trade(2);
  const Replies swallowed = trader.replies();
  for (int time = 0; time < 2; ++time) {
    const Replies replies = start_again();
    expect_fills(replies, 1, 2);
    for (size_t fill = 0; fill < 2; ++fill)
      EXPECT_THAT(replies.at(fill + 1), Has("97=Y|17=" + swallowed.at(fill).at(17)));
  }
}

TEST_F(Delivery, AResetRepeatsNoFillThatHasAReceipt) {
  trade(1);
  trader.send("35=0|112=" + await_test_request());
  EXPECT_THAT(start_again(), Are("35=A"));
}

TEST_F(Delivery, ALogoutIsNoReceiptButBringsARequestForOne) {
  trade(1);
  EXPECT_THAT(trader.send("35=5"), Are("150=F", "35=1|112=4", "35=5"));
  EXPECT_THAT(start_again(), Are("35=A", "150=F|97=Y"));

  EXPECT_THAT(trader.send("35=5"), Are("35=1|112=3", "35=5"));
  EXPECT_THAT(trader.send("35=0|112=3"), Are());
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=5"));  // the answer's number has counted
  EXPECT_THAT(trader.send("35=5"), Are("35=5"));
  EXPECT_THAT(start_again(), Are("35=A"));
}

TEST_F(Delivery, AResetAmidAConnectionRepeatsEachFillWithNoReceipt) {
  trade(1);
  trader.reconnect();  // the first fill is swallowed, and the second stands beyond that gap
  trader.log_on("108=0");
  trade(1);
  trader.replies();
  trader.next_sequence = 1;
  expect_fills(trader.log_on("108=0|141=Y"), 1, 2);
  venue.upgrade();
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0|789=1"),
              Are("35=A|34=4", "35=4|34=1|36=2", "34=2|150=F|97=Y", "34=3|150=F|97=Y", "35=4|34=4|36=5"));

  trader.send("35=0|112=" + await_test_request());
  trader.next_sequence = 1;
  EXPECT_THAT(trader.log_on("108=0|141=Y"), Are("35=A|34=1"));
  EXPECT_THAT(start_again(), Are("35=A"));
}

TEST_F(Delivery, TheDailyResetKeepsAFillThatASilentConnectionSwallowed) {
  venue.stall_for(9h - 1s);
  trade(1);
  venue.stall_for(1s);
  EXPECT_THAT(start_again("108=0"), Are("35=A|34=2"));
  expect_fills(resend_from(1), 1, 1);
}

TEST_F(Delivery, TheDailyResetKeepsAnOldFillWhoseResendWasNotRead) {
  trader.reconnect();
  trade(1);
  venue.stall_for(1h);
  trader.reconnect();
  trader.log_on("108=0");
  expect_fills(resend_from(3), 3, 1);
  trader.reconnect();
  venue.stall_for(9h);
  EXPECT_THAT(start_again("108=0"), Are("35=A|34=2"));
  expect_fills(resend_from(1), 1, 1);
}

TEST_F(Delivery, TheDailyResetKeepsTheFillsThatMayNotHaveArrived) {
  trade(1);
  trader.reconnect();
  trade(1);
  venue.run_for(1500ms);
  other.send("35=0|112=" + other.replies().at(0).at(112));
  venue.stall_for(10h);
  trader.reconnect();
  trader.next_sequence = 1;
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=3"));
  expect_fills(resend_from(1), 1, 2);

  other.reconnect();
  other.next_sequence = 1;
  EXPECT_THAT(other.log_on("108=0"), Are("35=A|34=1"));  // it has given a receipt
}

TEST_F(Delivery, TheNewsOfALossOutlastsAResendThatBreaksOff) {
  trader.reconnect();
  trade(3000);
  trader.log_on("108=0");
  const Replies start = trader.send("35=2|7=2|16=0");
  ASSERT_THAT(start.at(0), Has("35=4|34=2"));
  trader.reconnect();
  trader.log_on("108=0");
  EXPECT_THAT(with(resend_from(3002), "35=B"), Are("43=Y"));
}

TEST_F(Delivery, AReportThatAnEngineFindsTooOldComesAgainUnderANewNumber) {
  trade(1);
  for (int count = 0; count < 300; ++count) trader.request("35=H|11=offer|55=S1|54=2");
  venue.stall_for(3min);
  trader.replies();
  EXPECT_THAT(trader.send("35=3|45=1|373=10"), Are());
  EXPECT_THAT(trader.send("35=3|45=2|373=5"), Are());
  EXPECT_THAT(trader.send("35=3|45=2|372=8|373=10"),
              Are("35=8|34=305|97=Y|43=|150=0|57=desk|52=" + timestamp()));
  EXPECT_THAT(trader.send("35=5"), Are("35=1", "35=5|34=307"));
  EXPECT_THAT(trader.send("35=3|45=3|372=8|373=10"), Are());
  EXPECT_THAT(trader.send("35=3|45=260|373=10"), Are());
  trader.reconnect();
  trader.next_sequence -= 2;
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=310"));
  EXPECT_THAT(resend_from(308), Are("34=308|97=Y|150=F|14=1", "34=309|97=Y|150=I", "35=4"));
}

TEST_F(Delivery, AFillComesAgainIfAGapFillMayHideItsReject) {
  trade(1);
  const Fields rejected = trader.replies().at(0);
  trade(1);
  trader.reconnect();
  trader.encode("35=3|45=3|372=8|373=10");  // into the closed connection
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=5", "35=2|7=3"));
  EXPECT_THAT(trader.send("35=2|7=4|16=0"), Are("34=4|150=F|97=", "35=4", "35=2"));
  venue.upgrade();
  EXPECT_THAT(trader.send("35=4|34=3|43=Y|123=Y|36=6"), Are("35=B|34=8"));
  venue.run_for(1500ms);
  EXPECT_THAT(trader.replies(), Are("35=1|112=9"));
  EXPECT_THAT(trader.send("35=0|112=9"), Are("34=10|150=F|97=Y|17=" + rejected.at(17)));
}

TEST_F(Delivery, AnyOtherReportWhoseRejectAGapFillMayHideGetsANews) {
  for (const bool is_held : {true, false}) {
    if (!is_held) wrap_the_history();
    trader.reconnect();
    const uint64_t lost = trader.next_sequence;
    trader.encode("35=3|45=2|372=8|373=10");
    const uint64_t logon = std::stoull(trader.log_on("108=0").at(0).at(34));
    EXPECT_THAT(trader.send(fmt::format("35=4|34={}|43=Y|123=Y|36={}", lost, trader.next_sequence)),
                Are(fmt::format("35=B|148=Reports from 1 to {} may have been rejected: a gap fill hides "
                                "your answers",
                                logon - 1)));
  }
}

TEST_F(Delivery, ATraderThatHasHadNoReportGetsNoNews) {
  other.reconnect();
  other.encode("35=0");
  other.log_on("108=0");
  EXPECT_THAT(other.send("35=4|34=2|43=Y|123=Y|36=4"), Are());
}

TEST_F(Delivery, AGapFillOverTheLogonAloneRepeatsNoFill) {
  trade(1);
  trader.reconnect();
  ++trader.next_sequence;
  trader.log_on("108=0");
  trader.request("35=H|34=3|43=Y|122=" + timestamp() + "|11=offer|55=S1|54=2");
  EXPECT_THAT(trader.send("35=4|34=4|43=Y|123=Y|36=5"), Are());
  EXPECT_THAT(trader.send("35=0|112=" + await_test_request()), Are());
}

TEST_F(Delivery, ARejectCountsBeyondAGapToo) {
  trade(1);
  trader.replies();
  EXPECT_THAT(trader.send("35=3|34=9|45=3|372=8|373=10"), Are("150=F|97=Y", "35=2"));
}

TEST_F(Delivery, EachRejectedReportComesAgainOnceInWhateverOrderTheRejectsCome) {
  trader.request("35=D|11=second|55=S1|54=2|38=1|40=2|44=20");
  EXPECT_THAT(trader.send("35=3|45=3|373=10"), Are("34=4|97=Y|150=0|11=second"));
  EXPECT_THAT(trader.send("35=3|45=2|373=10"), Are("34=5|97=Y|150=0|11=offer"));
  venue.upgrade();
  EXPECT_THAT(trader.send("35=3|45=3|373=10"), Are());
  EXPECT_THAT(trader.send("35=3|45=2|373=10"), Are());
}

TEST_F(Delivery, ACopyThatIsRejectedAtOnceIsNotSentYetAgain) {
  trade(1);
  trader.replies();
  EXPECT_THAT(trader.send("35=3|45=2|372=8|373=10"), Are("34=4|150=0"));
  EXPECT_THAT(trader.send("35=3|45=3|372=8|373=10"), Are("34=5|150=F"));
  EXPECT_THAT(trader.send("35=3|45=4|373=10"), Are());
  EXPECT_THAT(trader.send("35=3|45=5|373=10"), Are());
}

TEST_F(Delivery, NoReceiptCoversAFillThatWasRejectedAsTooOld) {
  trade(2);
  trader.replies();
  EXPECT_THAT(trader.send("35=3|45=4|373=10"), Are("34=5|14=2"));
  EXPECT_THAT(trader.send("35=3|45=3|373=10"), Are("34=6|14=1"));
  EXPECT_THAT(trader.send("35=3|45=6|373=10"), Are());
  EXPECT_THAT(trader.send("35=3|45=" + await_test_request() + "|373=10"), Are());
  EXPECT_THAT(trader.send("35=0|112=" + await_test_request()), Are("150=F|97=Y|14=1"));
}

// No callback goes through more than the fills that have numbers.
TEST(KeptFills, OnlyAWindowOfThemHaveNumbers) {
  using matcher::Fill;
  using matcher::KeptFills;
  matcher::Session session;
  std::array<Fill, 8> fills;
  for (Fill& fill : fills) {
    fill.sequence = session.out.next_sequence += KeptFills::kWindow / 2;
    KeptFills::append(session.fills, fill);
  }
  EXPECT_EQ(session.fills.oldest, &fills[6]);

  KeptFills::unnumber(session.fills);
  session.out = {};
  KeptFills::number_batch(session);
  std::vector<uint64_t> numbers;
  std::ranges::transform(fills, std::back_inserter(numbers), &Fill::sequence);
  EXPECT_THAT(numbers, ::testing::ElementsAre(3, 4, 5, 6, 7, 8, 1, 2));
}

}  // namespace
}  // namespace ccr::testing
