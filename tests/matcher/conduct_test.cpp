// No trader takes the matcher's time or heap from the others. Work shows as answers that wait for the timer.
#include <fmt/format.h>

#include <deque>
#include <random>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

constexpr int kDeep = 20'000;
const std::string kTooFar = "150=4|151=0|58=An order can trade with at most 8192 orders: send the rest again";
const std::string kBlocked =
    "150=4|151=0|58=Too many orders in its way await their cancel: send the rest again";

int64_t count(const Replies& replies, const std::string& fields) {
  return std::ranges::count_if(replies, [&](const Fields& one) { return has_fields(one, fields); });
}

class Conduct : public ::testing::Test {
 protected:
  Conduct() {
    for (Trader* trader : {&maker, &taker, &other}) trader->log_on("108=0");
  }

  void offer_one_share_at_each_price(int prices) {
    for (int number = 0; number < prices; ++number)
      maker.request(fmt::format("35=D|11={}|55=S1|54=2|38=1|40=2|44={}", number, 100 + number));
  }
  Replies buy(int shares, const std::string& terms) {
    return taker.request(fmt::format("35=D|11=bid|55=S1|54=1|38={}|{}", shares, terms));
  }
  void expect_another_symbol_to_trade_at_once() {
    EXPECT_THAT(other.request("35=D|11=mine|55=S2|54=1|38=1|40=1"), Are("150=0", "150=4"));
  }
  // Returns how many were accepted before the refusal.
  static int enter_until_refused(Trader& trader, const std::string& terms, const std::string& refusal) {
    for (int number = 0;; ++number) {
      const std::string fields = fmt::format(fmt::runtime("35=D|11={0}|54=1|38=1|" + terms), number);
      const Fields answer = trader.request(fields).at(0);
      if (has_fields(answer, "150=0")) continue;
      EXPECT_THAT(answer.at(58), ::testing::HasSubstr(refusal));
      return number;
    }
  }

  Venue venue{{.cancel_on_disconnect = true}};
  Trader maker{venue, "MAKER"};
  Trader taker{venue, "TAKER"};
  Trader other{venue, "OTHER"};
};

TEST_F(Conduct, ADeepBookIsAddedUpInSlicesAndOnlyOnce) {
  offer_one_share_at_each_price(kDeep);
  int slices = 1;
  for (; has_fields(buy(kDeep + 1, "40=1|59=4").at(0), "150=8"); ++slices) {
    ASSERT_LT(slices, 10);
    venue.run_for(100ms);
  }
  EXPECT_GT(slices, 1);
  venue.run_for(100ms);
  for (int number = 0; number < 450; ++number) {
    maker.request(fmt::format("35=F|11=x|41={}|55=S1|54=2", 40 * number));
    ASSERT_THAT(buy(kDeep - number, "40=1|59=4"), Are("150=0", "150=4"));
  }
}

TEST_F(Conduct, TheTotalsThatABookKeepsFollowEveryChange) {
  std::mt19937_64 random(1);
  std::map<std::string, std::pair<int, int>> offers;  // the price, and what is left
  for (int step = 0; step < 4000; ++step) {
    const std::string terms =
        fmt::format("11={}|55=S1|54=2|38={}|40=2|44={}", step, 1 + random() % 3, 1 + random() % 60);
    const std::array<std::string, 4> kinds{"35=D|", "35=D|", fmt::format("35=G|41={}|", step - random() % 8),
                                           ""};
    const std::string& kind = kinds[random() % kinds.size()];
    for (const Fields& report : maker.request(
             kind.empty() ? fmt::format("35=F|11=x|41={}|55=S1|54=2", step - random() % 40) : kind + terms)) {
      if (has_fields(report, "35=8"))
        offers[report.at(37)] = {std::stoi(report.at(44)), std::stoi(report.at(151))};
    }
    std::erase_if(offers, [](const auto& one) { return one.second.second == 0; });
    const int limit = 1 + static_cast<int>(random() % 60);
    int in_reach = 0;
    for (const auto& [id, offer] : offers) in_reach += offer.first <= limit ? offer.second : 0;
    const std::string whole = fmt::format("40=2|44={}|59=4", limit);
    ASSERT_THAT(buy(in_reach + 1, whole), Are("150=0", "150=4"));
    if (in_reach == 0 || random() % 16 != 0) continue;
    ASSERT_THAT(buy(in_reach, whole).back(), Has("39=2"));
    venue.run_for(1ms);
  }
}

TEST_F(Conduct, WhatASliceCannotTradeIsCanceledAndGetsFurtherWhenSentAgain) {
  offer_one_share_at_each_price(kDeep);
  int bought = 0;
  for (const char* terms : {"40=2|44=99999", "40=1"}) {
    const Replies replies = buy(kDeep, terms);
    ASSERT_EQ(replies.size(), 8192 + 2);
    for (int number = 1; number <= 8192; ++number)
      ASSERT_EQ(replies[number].at(31), std::to_string(100 + bought++));
    EXPECT_THAT(replies.back(), Has(kTooFar + "|14=8192"));
    EXPECT_THAT(other.request("35=D|11=next|55=S1|54=1|38=1|40=1"),
                Are("150=0", fmt::format("31={}", 100 + bought++)));
    EXPECT_THAT(other.request("35=D|11=none|55=S1|54=2|38=1|40=1"), Are("150=0", "150=4|58="));
    venue.run_for(100ms);
  }
  EXPECT_THAT(buy(kDeep, "40=2|44=99999").back(), Has(fmt::format("39=1|14={}", kDeep - bought)));
  EXPECT_EQ(count(maker.replies(), "150=F|32=1|39=2"), kDeep);
}

TEST_F(Conduct, AnOrderThatTakesTheLastOfAWholeSliceRests) {
  offer_one_share_at_each_price(8192);
  EXPECT_THAT(buy(9000, "40=2|44=99999").back(), Has("150=F|39=1|151=808"));
}

TEST_F(Conduct, AReplaceIsCutShortLikeANewOrder) {
  offer_one_share_at_each_price(9000);
  buy(9000, "40=2|44=1");
  const Replies replies = taker.request("35=G|11=higher|41=bid|55=S1|54=1|38=9000|40=2|44=99999");
  EXPECT_THAT(replies.front(), Has("150=5"));
  EXPECT_THAT(replies.back(), Has(kTooFar + "|11=higher|14=8192"));
}

TEST_F(Conduct, ATraderThatMayHaveMissedThatCancelGetsANews) {
  offer_one_share_at_each_price(9000);
  buy(9000, "40=2|44=99999");
  taker.reconnect();
  taker.next_sequence = 1;
  EXPECT_THAT(taker.log_on("108=0|141=Y"), ::testing::Contains(Has("35=B")));
}

TEST_F(Conduct, AnothersCostlyOrdersMakeNoSessionWait) {
  offer_one_share_at_each_price(kDeep);
  for (int number = 0; number < 2; ++number) buy(kDeep, "40=1");
  venue.run_for(1ms);
  ASSERT_EQ(count(other.request("35=D|11=large|55=S1|54=1|38=1000|40=1"), "150=F"), 1000);
  EXPECT_THAT(other.request("35=D|11=first|55=S1|54=1|38=1|40=2|44=50"), Are("150=0"));
}

TEST_F(Conduct, ABidAfterItsSessionsCostlyOrderWaitsForNoTurnBehindACrowd) {
  offer_one_share_at_each_price(9000);
  std::deque<Trader> crowd;
  for (int number = 0; number < 20; ++number) {
    Trader& trader = crowd.emplace_back(venue, "C" + std::to_string(number));
    trader.log_on("108=0");
    for (int order = 0; order < 4; ++order) trader.request("35=D|11=whole|55=S1|54=1|38=9000|40=1|59=4");
  }
  ASSERT_EQ(count(buy(3000, "40=1"), "150=F"), 3000);
  EXPECT_THAT(buy(1, "40=2|44=50"), Are("150=0"));
  venue.run_for(100ms);
  EXPECT_THAT(other.request("35=D|11=later|55=S1|54=1|38=1|40=2|44=50"), Are("150=0"));
  maker.request("35=D|11=sell|55=S1|54=2|38=1|40=1");
  EXPECT_THAT(taker.replies(), Are("150=F|31=50"));
}

TEST_F(Conduct, CostlyOrdersTakeTurnsThoughEachComesAlone) {
  offer_one_share_at_each_price(9000);
  size_t answered = 0;
  for (int ms = 0; ms < 100; ++ms) {
    answered += buy(9000, "40=1|59=4").size();
    venue.run_for(1ms);
  }
  EXPECT_LT(answered, 20);
}

TEST_F(Conduct, ASessionGetsHeartbeatsWhileItWaitsForItsOwnWork) {
  offer_one_share_at_each_price(9000);
  Trader waiter(venue, "WAITER");
  waiter.log_on("108=1");
  waiter.request("35=D|11=whole|55=S1|54=1|38=9000|40=1|59=4");
  for (int number = 0; number < 10; ++number) waiter.request("35=D|11=whole|55=S1|54=1|38=9000|40=1|59=4");
  for (int second = 0; second < 5; ++second) {
    venue.stall_for(1s);  // in which it has one turn
    EXPECT_THAT(waiter.replies(), Are("35=0", "150=8"));
  }
}

TEST_F(Conduct, AFillOrKillOrderBeyondASliceIsRefusedWhole) {
  offer_one_share_at_each_price(9000);
  EXPECT_THAT(taker.and_the_rest(buy(8193, "40=1|59=4")), Are("150=8"));
  venue.run_for(100ms);
  EXPECT_EQ(count(buy(8192, "40=1|59=4"), "150=F"), 8192);
}

TEST_F(Conduct, ABurstOfLargeOrdersTakesTurns) {
  offer_one_share_at_each_price(kDeep);
  int64_t filled = 0;
  for (int number = 0; number < kDeep / 1000; ++number) filled += count(buy(1000, "40=1"), "39=2");
  EXPECT_LT(filled, 5);
  expect_another_symbol_to_trade_at_once();
  venue.upgrade();
  EXPECT_EQ(filled + count(taker.and_the_rest({}), "39=2"), kDeep / 1000);
}

TEST_F(Conduct, AnOrderThatASliceCannotGetPastWithdrawnOnesIsCanceledAtOnce) {
  offer_one_share_at_each_price(kDeep);
  other.request("35=D|11=last|55=S1|54=2|38=1|40=2|44=99999");
  maker.disconnect();
  EXPECT_THAT(buy(2, "40=2|44=99999"), Are("150=0", kBlocked));
  EXPECT_THAT(taker.request("35=D|11=elsewhere|55=S2|54=2|38=1|40=2|44=5"), Are("150=0"));
  EXPECT_THAT(other.request("35=D|11=whole|55=S1|54=1|38=1|40=1|59=4"),
              Are("150=8|58=Too many orders in its way await their cancel: send it again"));
  venue.upgrade();
  venue.run_for(100ms);
  EXPECT_THAT(buy(2, "40=1"), Are("150=0", "31=99999", "150=4|58="));
  maker.reconnect();
  EXPECT_EQ(count(maker.and_the_rest(maker.log_on(fmt::format("108=0|789={}", kDeep))), "150=4"), kDeep);
}

TEST_F(Conduct, RejectsOfFillsNewestFirstLeaveNoDebtToOthers) {
  constexpr int kFills = 4000;
  offer_one_share_at_each_price(kFills);
  buy(kFills, "40=1");
  venue.run_for(100ms);
  Replies copies;
  for (int number = kFills + 2; number > 2; --number)
    std::ranges::move(taker.send(fmt::format("35=3|45={}|373=10", number)), std::back_inserter(copies));
  expect_another_symbol_to_trade_at_once();
  EXPECT_THAT(other.send("35=2|7=2|16=2"), Are("34=2|43=Y|150=0"));
  EXPECT_EQ(count(taker.and_the_rest(copies), "150=F|97=Y"), kFills);
}

TEST_F(Conduct, OneSessionsOrdersLeaveRoomForOthers) {
  chunks_left = 24;
  const int accepted = enter_until_refused(maker, "55=S1|40=2|44=5", "kept for other traders");
  EXPECT_GT(enter_until_refused(other, "55=S2|40=2|44=5", "Out of memory"), accepted / 20);
}

TEST_F(Conduct, OneSessionsAccountsLeaveRoomForOthers) {
  chunks_left = 24;
  maker.request("35=D|11=offer|55=S1|54=2|38=1000000|40=2|44=5");
  const auto open_account = [&](int number) { return buy(1, fmt::format("40=1|1=A{}", number)).at(0); };
  int opened = 0;
  while (has_fields(open_account(opened), "150=0")) {
    if (++opened % 200 != 0) continue;
    venue.stall_for(1100ms);
    for (Trader* trader : {&maker, &taker}) trader->send("35=0|112=" + trader->replies().back().at(112));
  }
  EXPECT_THAT(open_account(0), Has("150=0"));
  EXPECT_GT(enter_until_refused(other, "55=S2|40=2|44=5|1=B{0}", "Out of memory"), opened / 40);
}

TEST_F(Conduct, RoomThatWasTakenAheadListsAnybodysOrders) {
  chunks_left = 24;
  maker.request("35=D|11=offer|55=S1|54=2|38=1000000|40=2|44=5");
  enter_until_refused(maker, "55=S1|40=1", "without a receipt");
  const std::string first = other.encode("35=D|11=first|55=S2|54=1|38=1|40=2|44=5|60=" + timestamp());
  failing_news = 1;
  EXPECT_THAT(other.send_bytes(first), Are("150=0"));
}

}  // namespace
}  // namespace ccr::testing
