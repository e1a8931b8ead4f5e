// --cancel-on-disconnect
#include <fmt/format.h>

#include <random>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;

class Disconnect : public ::testing::Test {
 protected:
  Disconnect() {
    seller.log_on("108=1");
    buyer.log_on("108=0");
    sell("offer", 50);
  }

  Replies sell(const std::string& name, uint64_t price) {
    return seller.request(fmt::format("35=D|11={}|55=S1|54=2|38=10|40=2|44={}", name, price));
  }
  bool finds_an_offer() {
    return has_fields(buyer.request("35=D|11=bid|55=S1|54=1|38=1|40=1|59=3").at(1), "150=F");
  }

  Venue venue{{.cancel_on_disconnect = true}};
  Trader seller{venue, "A"};
  Trader buyer{venue, "B"};
};

TEST_F(Disconnect, CancelsOnlyThatSessionsOrdersAndKeepsTheReports) {
  buyer.request("35=D|11=rests|55=S1|54=1|38=1|40=2|44=1");
  EXPECT_TRUE(finds_an_offer());
  seller.reconnect();
  EXPECT_FALSE(finds_an_offer());
  EXPECT_THAT(buyer.request("35=H|11=rests|55=S1|54=1"), Are("39=0"));
  EXPECT_THAT(seller.log_on("108=0|789=1"), Contains(Has("11=offer|150=4|39=4|14=1|151=0")));
}

TEST_F(Disconnect, ALogoutCancelsButItsLateCloseSparesTheNextConnection) {
  EXPECT_THAT(seller.send("35=5"), Are("11=offer|150=4", "35=5"));
  Trader again(venue, "A");
  again.log_on("108=0|141=Y");
  again.request("35=D|11=later|55=S1|54=2|38=10|40=2|44=50");
  venue.run_for(3s);
  seller.disconnect();
  EXPECT_TRUE(finds_an_offer());
}

TEST_F(Disconnect, ATraderWhoseNumbersStartAgainGetsANewsUntilItHasReadOne) {
  const std::string news = "35=B|148=Your orders were canceled when an earlier connection ended";
  const auto log_on_anew = [&] {
    seller.reconnect();
    venue.upgrade();
    seller.next_sequence = 1;
    return seller.log_on("108=0|141=Y");
  };
  EXPECT_THAT(log_on_anew(), Are("35=A", news));
  EXPECT_THAT(log_on_anew(), Are("35=A", news));
  venue.run_for(2s);
  seller.send("35=0|112=" + seller.replies().at(0).at(112));
  EXPECT_THAT(log_on_anew(), Are("35=A"));
}

TEST_F(Disconnect, ANewsBlamesAConnectionOnlyIfOneEndedAndNoOrderIsLeft) {
  const auto news_after_reset = [](Trader& trader) {
    trader.next_sequence = 1;
    return trader.log_on("108=0|141=Y").at(1).at(148);
  };
  for (int count = 0; count < 9000; ++count) sell(std::to_string(count), 50);
  buyer.request("35=D|11=large|55=S1|54=1|38=90000|40=2|44=50");
  venue.run_for(100ms);
  venue.upgrade();
  EXPECT_THAT(news_after_reset(buyer), ::testing::EndsWith("for meeting too many orders"));

  seller.reconnect();
  seller.log_on("108=0");
  sell("later", 50);
  EXPECT_EQ(news_after_reset(seller), "Some orders of yours were canceled unasked, and others may be live");
}

TEST_F(Disconnect, SilenceCancelsButNoFailoverUpgradeOrStrangerDoes) {
  venue.stall_for(60s);
  venue.upgrade();
  Trader stranger(venue, "A");
  stranger.log_on();
  stranger.disconnect();
  EXPECT_TRUE(finds_an_offer());
  venue.run_for(5s);
  EXPECT_TRUE(seller.closed());
  EXPECT_FALSE(finds_an_offer());
}

TEST_F(Disconnect, EachLiveOrderIsCanceledOnceAfterAnyHistory) {
  std::mt19937_64 random(1);
  std::set<std::string> live{"offer"};
  const auto note = [&](const Replies& replies) {
    for (const Fields& report : replies) {
      if (has_fields(report, "150=0")) live.insert(report.at(11));
      if (has_fields(report, "35=8|151=0")) live.erase(report.at(report.contains(41) ? 41 : 11));
    }
  };
  for (int step = 0; step < 3000; ++step) {
    note(sell(std::to_string(step), 50 + random() % 20));
    note(seller.request(fmt::format("35=F|11=c|41={}|55=S1|54=2", random() % (step + 1))));
    finds_an_offer();
    if (step % 1000 == 500) venue.upgrade();
  }
  note(seller.replies());
  ASSERT_GT(live.size(), 500);
  ASSERT_LT(live.size(), 2000);
  std::vector<std::string> canceled;
  for (const Fields& report : seller.send("35=5")) {
    if (has_fields(report, "150=4")) canceled.push_back(report.at(11));
  }
  EXPECT_THAT(canceled, ::testing::WhenSorted(::testing::ElementsAreArray(live)));
  EXPECT_FALSE(finds_an_offer());
}

class LargeDisconnect : public Disconnect {
 protected:
  static constexpr int kOrders = 20'000;
  LargeDisconnect() {
    for (int count = 1; count < kOrders; ++count) sell(std::to_string(count), 50 + count % 20);
  }
  static int64_t cancels_in(const Replies& replies) {
    return std::ranges::count_if(replies, [](const Fields& one) { return has_fields(one, "150=4"); });
  }
};

TEST_F(LargeDisconnect, NoCallbackCancelsManyAndOtherSymbolsTradeMeanwhile) {
  EXPECT_LT(cancels_in(seller.send("35=5")), 5000);
  EXPECT_THAT(buyer.request("35=D|11=other|55=S2|54=1|38=1|40=2|44=60"), Are("150=0"));
}

TEST_F(LargeDisconnect, AnOrderPassesOverThoseThatAreDueAtOnce) {
  Trader other(venue, "C");
  other.log_on("108=0");
  for (const int price : {49, 55, 56, 99}) {
    other.request(fmt::format("35=D|11={0}|55=S1|54=2|38=1|40=2|44={0}", price));
    sell(fmt::format("behind{}", price), price);
  }
  for (int count = 0; count < 3000; ++count) sell(fmt::format("last{}", count), 200);
  seller.send("35=5");
  const auto buy_whole = [&](int shares) {
    return buyer.request(fmt::format("35=D|11=bid|55=S1|54=1|38={}|40=1|59=4", shares));
  };
  EXPECT_THAT(buy_whole(2), Are("150=0", "31=49", "31=55"));
  venue.upgrade();
  EXPECT_THAT(buy_whole(1), Are("150=0", "31=56"));
  venue.run_for(1ms);
  EXPECT_THAT(buy_whole(2), Are("150=0", "150=4"));
  EXPECT_THAT(buy_whole(1), Are("150=0", "31=99"));
  venue.run_for(50ms);
  seller.reconnect();
  EXPECT_EQ(cancels_in(seller.and_the_rest(seller.log_on("108=0|789=1"))), kOrders + 3004);
}

TEST_F(LargeDisconnect, TheOwnerLogsOnAtOnceHearsOfEachAndKeepsItsNewOrder) {
  const int64_t cancels = cancels_in(seller.send("35=5"));
  seller.reconnect();
  EXPECT_THAT(seller.log_on("108=0"), Are("35=A"));
  const Replies rest = seller.and_the_rest(sell("new", 50));
  EXPECT_EQ(cancels + cancels_in(rest), kOrders);
  EXPECT_THAT(rest.back(), Has("11=new|150=0"));
  EXPECT_TRUE(finds_an_offer());
}

TEST_F(LargeDisconnect, ATraderThatIsBackWaitsOnlyForItsOwnCancels) {
  for (int count = 0; count < 3000; ++count)
    buyer.request(fmt::format("35=D|11={}|55=S2|54=1|38=1|40=2|44=1", count));
  buyer.reconnect();
  seller.disconnect();
  buyer.log_on("108=0");
  const Replies replies = buyer.request("35=D|11=new|55=S2|54=1|38=1|40=2|44=1");
  ASSERT_EQ(cancels_in(replies), 3000 - 2048);
  EXPECT_THAT(replies.back(), Has("11=new|150=0"));
}

TEST_F(LargeDisconnect, ItGoesOnWithNoConnectionLeft) {
  buyer.disconnect();
  seller.disconnect();
  venue.run_for(50ms);
  seller.reconnect();
  seller.log_on("108=0");
  EXPECT_THAT(seller.request("35=H|11=offer|55=S1|54=2"), Are("39=4"));
}

}  // namespace
}  // namespace ccr::testing
