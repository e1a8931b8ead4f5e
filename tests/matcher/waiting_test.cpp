// Input that waits behind its own session's work.
#include <fmt/format.h>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;

int64_t count(const Replies& replies, const std::string& fields) {
  return std::ranges::count_if(replies, [&](const Fields& one) { return has_fields(one, fields); });
}

class Waiting : public ::testing::Test {
 protected:
  explicit Waiting(const matcher::Options& options = {}) : venue(options) {
    for (Trader* trader : {&maker, &taker}) trader->log_on("108=0");
  }

  void offer_single_shares(int shares) {
    for (int number = 0; number < shares; ++number)
      maker.request(fmt::format("35=D|11={}|55=S1|54=2|38=1|40=2|44=50", number));
  }
  Replies buy(int shares) { return taker.request(fmt::format("35=D|11=bid|55=S1|54=1|38={}|40=1", shares)); }

  // The taker's further input waits for some milliseconds.
  void begin_a_long_resend() {
    for (int number = 0; number < 3000; ++number) taker.request("35=H|11=none|55=S1|54=1");
    taker.send("35=2|7=1|16=0");
  }

  Venue venue;
  Trader maker{venue, "MAKER"};
  Trader taker{venue, "TAKER"};
};

TEST_F(Waiting, TheLineEarnsNothingWhileItWorks) {
  begin_a_long_resend();
  for (int number = 0; number < 20'000; ++number) taker.send("35=1|112=x");
  runtime.ns_per_reading = 3'000'000;
  int64_t answers = 0;
  for (int callback = 0; callback < 1000 && answers < 20'000; ++callback) {
    venue.run_for(1ms);
    const int64_t at_once = count(taker.replies(), "35=0");
    ASSERT_LT(at_once, 3000);
    answers += at_once;
  }
  EXPECT_EQ(answers, 20'000);
}

TEST_F(Waiting, SmallOrdersPayForEveryFill) {
  offer_single_shares(1000 * 32);
  begin_a_long_resend();
  for (int number = 0; number < 1000; ++number) buy(32);
  int64_t fills = 0;
  for (int ms = 0; ms < 1000; ++ms) {
    venue.run_for(1ms);
    const int64_t at_once = count(maker.replies(), "150=F");
    ASSERT_LT(at_once, 3000);
    fills += at_once;
  }
  EXPECT_EQ(fills, 1000 * 32);
}

TEST_F(Waiting, ACloseTakesOneSliceAndTheNextLogonAsksForTheRest) {
  offer_single_shares(1000 * 32);
  begin_a_long_resend();
  const uint64_t first = taker.next_sequence;
  for (int number = 0; number < 1000; ++number) buy(32);
  taker.reconnect();
  const int64_t fills = count(maker.replies(), "150=F");
  EXPECT_GT(fills, 0);
  EXPECT_LT(fills, 3000);
  EXPECT_THAT(taker.log_on("108=0"), Are("35=A", fmt::format("35=2|7={}", first + fills / 32)));
}

class WaitingToDisconnect : public Waiting {
 protected:
  WaitingToDisconnect() : Waiting({.cancel_on_disconnect = true}) {
    offer_single_shares(1);
    begin_a_long_resend();
    buy(1);
  }
};

TEST_F(WaitingToDisconnect, AClosedConnectionsOrderIsDroppedAndUsesNoNumber) {
  const uint64_t bid = taker.next_sequence - 1;
  taker.reconnect();
  EXPECT_THAT(maker.and_the_rest({}), Are());
  EXPECT_THAT(taker.log_on("108=0"), Are("35=A", fmt::format("35=2|7={}", bid)));
}

TEST_F(WaitingToDisconnect, NoneTradesAfterARestoreHoweverLateItsCloseComes) {
  venue.upgrade();
  venue.matcher.on_restore();
  venue.run_for(100ms);
  EXPECT_THAT(maker.replies(), Are());
}

// The taker's orders wait for its allowance, and it has been asked for a receipt meanwhile.
class WaitingReceipt : public Waiting {
 protected:
  WaitingReceipt() {
    offer_single_shares(9000);
    first_fill = buy(1).at(1);
    for (int number = 0; number < 500; ++number) taker.request("35=D|11=whole|55=S1|54=1|38=8500|40=1|59=4");
    venue.stall_for(1100ms);
    for (const Fields& one : taker.replies()) {
      if (has_fields(one, "35=1")) receipt = "35=0|112=" + one.at(112);
    }
  }

  bool fill_comes_again() {
    venue.run_for(300ms);
    taker.reconnect();
    taker.next_sequence = 1;
    return count(taker.and_the_rest(taker.log_on("108=0|141=Y")), "150=F|17=" + first_fill.at(17)) > 0;
  }

  Fields first_fill;
  std::string receipt;
};

TEST_F(WaitingReceipt, ItOvertakesOrders) {
  ASSERT_NE(receipt, "");
  taker.send(receipt);
  EXPECT_FALSE(fill_comes_again());
}

TEST_F(WaitingReceipt, ItDoesSoThoughItComesInPieces) {
  ASSERT_NE(receipt, "");
  for (const char byte : taker.encode(receipt)) taker.send_bytes({&byte, 1});
  EXPECT_FALSE(fill_comes_again());
}

TEST_F(WaitingReceipt, ItOvertakesNoReject) {
  ASSERT_NE(receipt, "");
  taker.send("35=3|373=10|45=" + first_fill.at(34));
  taker.send(receipt);
  EXPECT_TRUE(fill_comes_again());
}

TEST_F(WaitingReceipt, ItOvertakesNoGap) {
  ASSERT_NE(receipt, "");
  ++taker.next_sequence;
  taker.send(receipt);
  EXPECT_TRUE(fill_comes_again());
}

TEST_F(Waiting, ASearchOfManyFillsGoesInSlices) {
  maker.request("35=D|11=offer|55=S1|54=2|38=1000000|40=2|44=50");
  for (int number = 0; number < 50'000; ++number) buy(1);
  const Fields newest = maker.replies().back();
  const std::string again = "150=F|17=" + newest.at(17);

  EXPECT_THAT(maker.send("35=3|373=10|45=" + newest.at(34)), Not(Contains(Has(again))));
  venue.run_for(100ms);
  EXPECT_THAT(maker.replies(), Are(again + "|97=Y"));

  maker.send("35=2|7=3|16=3");
  venue.run_for(100ms);
  maker.replies();
  EXPECT_THAT(maker.send("35=2|16=0|7=" + newest.at(34)), Not(Contains(Has(again))));
  venue.run_for(100ms);
  EXPECT_THAT(maker.replies(), Contains(Has(again + "|43=Y")));
}

}  // namespace
}  // namespace ccr::testing
