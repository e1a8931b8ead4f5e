// A trader that gives no receipts cannot take the heap from the others, and loses no fill.
#include <fmt/format.h>

#include <list>

#include "tests/matcher/engine.h"

namespace ccr::testing {
namespace {

constexpr size_t kChunks = 24;  // about 32,000 slots
constexpr int kMoreThanFits = 40'000;
const std::string kRefusal = "58=Too many fills without a receipt: answer the next TestRequest";

class Unconfirmed : public ::testing::Test {
 protected:
  Unconfirmed() {
    silent.log_on("108=0");
    other.log_on(false);
    chunks_left = kChunks;
  }

  // Returns the refusal.
  Fields trade_with_itself_until_refused() {
    silent.request("35=D|11=offer|55=S0|54=2|38=1000000|40=2|44=20");
    for (;; ++trades) {
      const Replies replies = silent.request(fmt::format("35=D|11={}|55=S0|54=1|38=1|40=1", trades));
      if (replies.size() != 3) return replies.at(0);
    }
  }

  // The other engine confirms its fills as it goes.
  void let_other_buy(std::string_view terms, int count) {
    for (int order = 0; order < count; ++order) {
      other.request(fmt::format("35=D|11={}|54=1|38=1|{}", other_orders++, terms));
      if (order % 500 == 0) venue.stall_for(1100ms);
      other.read(SIZE_MAX);
    }
  }

  // An engine logs on in the silent trader's name, and answers.
  void catch_up() {
    silent.disconnect();
    successor.log_on(true);
    for (int round = 0; round < 50; ++round) {
      venue.run_for(100ms);
      successor.read(SIZE_MAX);
    }
  }

  Venue venue{{.history_bytes = 64 << 10}};
  Trader silent{venue, "SILENT"};
  Firm silent_firm{"SILENT"};
  Engine successor{venue, silent_firm};
  Firm other_firm{"OTHER"};
  Engine other{venue, other_firm};
  size_t trades = 0;
  size_t other_orders = 0;
};

TEST_F(Unconfirmed, OnlyItsOwnOrdersAreRefusedAndOnlyUntilItAnswers) {
  EXPECT_THAT(trade_with_itself_until_refused(), Has("150=8|" + kRefusal));
  let_other_buy("55=S1|40=2|44=5", 10'000);
  EXPECT_EQ(other_firm.order_ids.size(), 10'000);
  EXPECT_THAT(silent.replies(), Are("35=1"));

  EXPECT_THAT(silent.request("35=G|11=more|41=offer|55=S0|54=2|38=2000000|40=2|44=20"),
              Are("35=9|" + kRefusal));
  EXPECT_THAT(silent.request("35=G|11=less|41=offer|55=S0|54=2|38=500000|40=2|44=20"), Are("150=5"));
  EXPECT_THAT(silent.request("35=F|11=x|41=less|55=S0|54=2"), Are("150=4"));

  catch_up();
  EXPECT_EQ(silent_firm.fills.size(), 2 * trades);
  successor.request("35=D|11=again|55=S0|54=1|38=1|40=2|44=5");
  successor.read(SIZE_MAX);
  EXPECT_TRUE(silent_firm.order_ids.contains("again"));
}

TEST_F(Unconfirmed, WhatItLeavesServesLogonsToo) {
  trade_with_itself_until_refused();
  std::list<Trader> traders;
  for (int number = 0; number < 900; ++number)  // the reserve alone holds about 600
    ASSERT_THAT(traders.emplace_back(venue, fmt::format("T{}", number)).log_on(), Are("35=A")) << number;
}

TEST_F(Unconfirmed, TheRefusalOutlastsAnUpgrade) {
  trade_with_itself_until_refused();
  chunks_left = SIZE_MAX;
  venue.upgrade();
  chunks_left = 0;
  EXPECT_THAT(silent.request("35=D|11=next|55=S0|54=1|38=1|40=1"), Are("150=8|" + kRefusal));
  chunks_left = SIZE_MAX;  // as after `ccr resize`
  EXPECT_THAT(silent.request("35=D|11=next|55=S0|54=1|38=1|40=1"), Are("150=0", "150=F", "150=F"));
}

TEST_F(Unconfirmed, AnAbsentTraderLosesTheOrderThatWouldStopOthersAndIsTold) {
  silent.request("35=D|11=offer|55=S0|54=2|38=1000000|40=2|44=20");
  silent.request("35=D|11=unmet|55=S2|54=2|38=1|40=2|44=20");
  silent.disconnect();
  let_other_buy("55=S0|40=1", kMoreThanFits);
  const size_t bought = other_firm.fills.size();
  EXPECT_GT(bought, 20'000);
  let_other_buy("55=S1|40=2|44=5", 5000);
  EXPECT_EQ(other_firm.order_ids.size(), kMoreThanFits + 5000);

  Trader third(venue, "THIRD");
  third.log_on("108=0");
  EXPECT_THAT(third.request("35=D|11=worse|55=S0|54=2|38=2|40=2|44=21"), Are("150=0"));
  EXPECT_THAT(third.request("35=D|11=one|55=S0|54=1|38=2|40=1"), Are("150=0", "150=F|31=21", "150=F"));

  venue.upgrade();
  silent.reconnect();
  EXPECT_THAT(silent.log_on("34=1|108=0|141=Y").at(1),
              Has("35=B|148=Orders of yours were canceled for too many fills without a receipt, "
                  "or for meeting too many orders"));
  catch_up();
  EXPECT_EQ(silent_firm.fills.size(), bought);
  third.replies();
  EXPECT_THAT(third.request("35=D|11=two|55=S2|54=1|38=1|40=1"), Are("150=0", "150=F|31=20"));
}

TEST_F(Unconfirmed, SeveralAbsentTradersLeaveAsMuchAsOne) {
  chunks_left = 4 * kChunks;
  for (int number = 0; number < 4; ++number) {
    Trader away(venue, fmt::format("AWAY{}", number));
    away.log_on("108=0");
    away.request(fmt::format("35=D|11=offer|55=S{}|54=2|38=1000000|40=2|44=20", number));
    away.disconnect();
    for (size_t bought = SIZE_MAX; std::exchange(bought, other_firm.fills.size()) != other_firm.fills.size();)
      let_other_buy(fmt::format("55=S{}|40=1", number), 500);
  }
  let_other_buy("55=S9|40=2|44=5", 20'000);
  EXPECT_EQ(other_firm.order_ids.size(), other_orders);
}

TEST_F(Unconfirmed, AFewFillsCostNothingWhenOthersHaveFilledTheHeap) {
  silent.request("35=D|11=offer|55=S0|54=2|38=1000000|40=2|44=20");
  let_other_buy("55=S0|40=1", 4000);
  let_other_buy("55=S1|40=2|44=5", kMoreThanFits);
  for (int order = 4000; order < 4100; ++order)
    other.request(fmt::format("35=F|11=x|41={}|55=S1|54=1", order));
  let_other_buy("55=S0|40=1", 10);
  EXPECT_EQ(other_firm.fills.size(), 4010);
  silent.replies();
  EXPECT_THAT(silent.request("35=D|11=next|55=S2|54=1|38=1|40=1"), Are("150=0", "150=4"));
}

}  // namespace
}  // namespace ccr::testing
