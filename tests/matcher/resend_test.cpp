// Resends that take more than one callback.
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

constexpr size_t kReports = 3000;
const std::string kBuy = "35=D|55=S1|54=1|38=10|40=2|44=20|11=";
const std::string kSell = "35=D|55=S1|54=2|38=10|40=2|44=20|11=";
const std::string kResendAll = "35=2|7=2|16=0";

class LongResend : public ::testing::Test {
 protected:
  LongResend() {
    trader.log_on();
    other.log_on();
    for (size_t order = 0; order < kReports; ++order) trader.request(kBuy + std::to_string(order));
  }

  // Adds the trader's replies until no more come.
  Replies finish(Replies replies) {
    for (int quiet_ms = 0; quiet_ms < 10; ++quiet_ms) {
      venue.run_for(1ms);
      const Replies more = trader.replies();
      EXPECT_LT(more.size(), 800);
      if (!more.empty()) quiet_ms = 0;
      replies.insert(replies.end(), more.begin(), more.end());
    }
    return replies;
  }

  static void expect_all_reports(const Replies& replies, size_t from) {
    ASSERT_GE(replies.size(), from + kReports);
    for (size_t order = 0; order < kReports; ++order) {
      ASSERT_THAT(replies[from + order],
                  Has("35=8|43=Y|34=" + std::to_string(order + 2) + "|11=" + std::to_string(order)));
    }
  }

  Venue venue{{.history_bytes = 1 << 20}};
  Trader trader{venue, "A"};
  Trader other{venue, "B"};
};

TEST_F(LongResend, ManyRequestsAreAnsweredInOrderAndInBoundedSteps) {
  std::string requests;
  for (int count = 0; count < 4; ++count) requests += trader.encode(kResendAll);
  requests += trader.encode("35=1|112=last");
  Replies replies = trader.send_bytes(requests.substr(0, requests.size() - 9));
  EXPECT_LT(replies.size(), 800);
  EXPECT_THAT(other.send("35=1|112=x"), Are("35=0|112=x"));
  EXPECT_THAT(trader.send_bytes(requests.substr(requests.size() - 9)), Are());

  replies = finish(replies);
  ASSERT_EQ(replies.size(), 4 * kReports + 1);
  for (size_t count = 0; count < 4; ++count) expect_all_reports(replies, count * kReports);
  EXPECT_THAT(replies.back(), Has("35=0|112=last"));
}

TEST_F(LongResend, GoesOnAfterAnUpgradeWithAllThatWaitsBehindIt) {
  const std::string request = trader.encode(kResendAll);
  Replies replies = trader.send_bytes(request + trader.encode("35=1|112=last"));
  other.request(kSell + "x");
  for (int step = 0; step < 2; ++step) {
    venue.upgrade();
    venue.run_for(1ms);
    std::ranges::move(trader.replies(), std::back_inserter(replies));
  }
  ASSERT_LT(replies.size(), kReports);
  replies = finish(replies);
  ASSERT_EQ(replies.size(), kReports + 2);
  expect_all_reports(replies, 0);
  EXPECT_THAT(replies[kReports], Has("35=8|150=F|11=0"));
  EXPECT_THAT(replies.back(), Has("35=0|112=last"));
}

TEST_F(LongResend, AFillThatIsMadeMeanwhileFollowsIt) {
  Replies replies = trader.send(kResendAll);
  other.request(kSell + "s");
  replies = finish(replies);
  expect_all_reports(replies, 0);
  ASSERT_EQ(replies.size(), kReports + 1);
  EXPECT_THAT(replies.back(), Has("35=8|150=F|43=|34=" + std::to_string(kReports + 2)));
}

TEST_F(LongResend, AnotherSessionsShortOneIsAnsweredAtOnce) {
  other.request("35=D|55=S2|54=1|38=10|40=2|44=20|11=own");
  trader.send_bytes(trader.encode(kResendAll));
  trader.send_bytes(trader.encode(kResendAll));
  venue.run_for(2ms);
  EXPECT_THAT(other.send(kResendAll), Are("35=8|43=Y|11=own"));
}

TEST_F(LongResend, AnotherSessionsLongOneGetsItsTurns) {
  for (int order = 0; order < 1000; ++order) other.request(kBuy + std::to_string(order));
  for (int count = 0; count < 20; ++count) trader.send(kResendAll);
  const size_t at_once = other.send(kResendAll).size();
  EXPECT_LT(at_once, 1000);
  venue.run_for(8ms);
  EXPECT_EQ(at_once + other.replies().size(), 1000);
}

TEST_F(LongResend, ARequestBehindItNeedsNoFurtherTurn) {
  for (int order = 0; order < 1000; ++order) other.request(kBuy + std::to_string(order));
  for (int count = 0; count < 20; ++count) trader.send(kResendAll);
  Replies replies = other.send(kResendAll);
  ASSERT_THAT(other.request(kBuy + "next"), Are());
  for (int ms = 0; ms < 100 && replies.size() < 1000; ++ms) {
    venue.run_for(1ms);
    std::ranges::move(other.replies(), std::back_inserter(replies));
  }
  EXPECT_THAT(replies.back(), Has("11=next|150=0"));
}

// Each stall gives the line only three milliseconds of work, as if it were shared by hundreds.
TEST(SlowResend, ATraderGetsHeartbeatsWhileItsReportsAreSearchedFor) {
  constexpr size_t kOrders = 40'000;
  Venue venue({.history_bytes = 16 << 20});
  Trader trader(venue, "A");
  trader.log_on("108=1");
  for (size_t order = 0; order < kOrders; ++order) trader.request(kBuy + std::to_string(order));
  EXPECT_THAT(trader.send("35=2|7=1|16=6"), Are());
  const std::array in_sequence{"35=4|34=1|36=2", "34=2|43=Y|11=0", "34=3|43=Y|11=1", "34=4|43=Y|11=2"};
  for (size_t second = 0; second < in_sequence.size(); ++second) {
    venue.stall_for(1s);
    EXPECT_THAT(trader.replies(),
                Are(in_sequence[second], "35=0|34=" + std::to_string(kOrders + 2 + second)));
  }
  EXPECT_THAT(trader.and_the_rest({}), Are("34=5|43=Y|11=3", "34=6|43=Y|11=4"));
}

TEST(SlowResend, WhatComesWithAHeartbeatHidesNoFillAndNoLoss) {
  Venue venue({.history_bytes = 4 << 20});
  Trader trader(venue, "A");
  trader.log_on("108=1");
  trader.request(kSell + "offer");
  for (size_t order = 0; order < 60'000; ++order) trader.request(kBuy + std::to_string(order));
  EXPECT_THAT(trader.send("35=2|7=3|16=0"), Are());
  venue.stall_for(1s);
  EXPECT_THAT(trader.replies(), Are("35=4|34=3|36=4", "35=0"));
  venue.stall_for(1s);
  EXPECT_THAT(trader.replies(), Are("34=4|43=Y|150=F", "35=0"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0|789=60007"),
              ::testing::Contains(Has("35=B|148=Reports from 3 to 3 are no longer held")));
}

TEST_F(LongResend, WhatIsOverwrittenMeanwhileIsAnnounced) {
  Replies replies = trader.send(kResendAll);
  for (int order = 0; order < 10'000; ++order) other.request("35=D|55=S2|54=1|38=1|40=2|44=20|59=3|11=x");
  replies = finish(replies);
  ASSERT_GE(replies.size(), 2);
  EXPECT_THAT(replies.end()[-2], Has("35=4|36=3002"));
  EXPECT_THAT(replies.back(), Has("35=B|148=Reports from 2 to 3001 are no longer held"));
}

TEST_F(LongResend, OrdersBehindItCountThoughTheTraderLeaves) {
  trader.send(kResendAll);
  trader.send(kResendAll);
  trader.request("35=D|55=S3|54=1|38=10|40=2|44=20|11=late");
  trader.reconnect();
  EXPECT_THAT(other.request("35=D|55=S3|54=2|38=10|40=2|44=20|11=s"), Are("150=0", "150=F"));
}

TEST_F(LongResend, ItIsServedAfterALogout) {
  EXPECT_THAT(trader.send("35=5"), Are("35=5"));
  const Replies replies = finish(trader.send(kResendAll));
  expect_all_reports(replies, 0);
  venue.run_for(3s);
  EXPECT_TRUE(trader.closed());
}

TEST_F(LongResend, InputBehindItIsBounded) {
  trader.send(kResendAll);
  for (int count = 0; count < 64; ++count) trader.send_bytes(std::string(64 << 10, 'x'));
  EXPECT_FALSE(trader.closed());
  EXPECT_THAT(trader.send_bytes("x"), Are("35=5|58=No room for more input during a resend"));
  EXPECT_TRUE(trader.closed());
}

}  // namespace
}  // namespace ccr::testing
