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

}  // namespace
}  // namespace ccr::testing
