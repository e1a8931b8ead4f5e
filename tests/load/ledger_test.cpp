#include "bench/load/ledger.h"

#include <gmock/gmock.h>

namespace ccr::load {
namespace {

using testing::HasSubstr;

constexpr Terms kBid{.session = 1, .symbol = 2, .side = Side::kBuy, .price = 50'0000, .quantity = 300};
constexpr Terms kTake{.session = 4, .symbol = 2, .side = Side::kSell, .price = 49'0000, .quantity = 100};

Report report_on(const Request& request, ReportKind kind, OrderStatus status, Quantity filled,
                 Quantity leaves) {
  return {.kind = kind,
          .id = request.id,
          .original_id = request.original_id,
          .order_id = request.terms.session,
          .status = status,
          .symbol = request.terms.symbol,
          .side = request.terms.side,
          .filled = filled,
          .leaves = leaves};
}

Report acceptance(const Request& request) {
  return report_on(request, ReportKind::kNew, OrderStatus::kNew, 0, request.terms.quantity);
}

Report first_fill(const Request& request, Quantity quantity, Price price) {
  const Quantity leaves = request.terms.quantity - quantity;
  Report report = report_on(request, ReportKind::kTrade,
                            leaves > 0 ? OrderStatus::kPartlyFilled : OrderStatus::kFilled, quantity, leaves);
  report.last_quantity = quantity;
  report.last_price = price;
  return report;
}

class LedgerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(answer(bid_, acceptance(bid_)), "answer"); }

  std::string answer(const Request& request, const Report& report) {
    return verdict(ledger_.check(request.terms.session, report, &request));
  }
  std::string event(const Terms& terms, const Report& report) {
    return verdict(ledger_.check(terms.session, report, nullptr));
  }
  static std::string verdict(const Result<bool>& result) {
    if (!result) return result.error().message;
    return *result ? "answer" : "event";
  }

  Ledger ledger_{3};
  Request bid_ = ledger_.place(RequestKind::kNew, kBid);
};

TEST_F(LedgerTest, BothSidesOfATradeMustBalance) {
  const Request take = ledger_.place(RequestKind::kTake, kTake);
  EXPECT_EQ(answer(take, acceptance(take)), "answer");
  EXPECT_EQ(event(kTake, first_fill(take, 100, kBid.price)), "event");
  EXPECT_THAT(ledger_.check_balances().error().message, HasSubstr("S2 do not balance"));
  EXPECT_EQ(event(kBid, first_fill(bid_, 100, kBid.price)), "event");
  EXPECT_TRUE(ledger_.check_balances());
  EXPECT_EQ(ledger_.resting_orders(), std::vector{bid_.id});
}

TEST_F(LedgerTest, TheSidesMustAgreeOnThePrice) {
  const Request take = ledger_.place(RequestKind::kTake, kTake);
  EXPECT_EQ(answer(take, acceptance(take)), "answer");
  EXPECT_EQ(event(kTake, first_fill(take, 100, kTake.price)), "event");
  EXPECT_EQ(event(kBid, first_fill(bid_, 100, kBid.price)), "event");
  EXPECT_FALSE(ledger_.check_balances());
}

TEST_F(LedgerTest, RefusesASecondAnswerAndOneOutOfTurn) {
  EXPECT_THAT(event(kBid, acceptance(bid_)), HasSubstr("no request waits"));
  const Request first = ledger_.place(RequestKind::kNew, kBid);
  const Request second = ledger_.place(RequestKind::kNew, kBid);
  EXPECT_THAT(answer(first, acceptance(second)), HasSubstr("should come first"));
}

TEST_F(LedgerTest, RefusesImpossibleFills) {
  EXPECT_THAT(event(kTake, first_fill(bid_, 100, kBid.price)), HasSubstr("no such order"));
  EXPECT_THAT(event(kBid, first_fill(bid_, 400, kBid.price)), HasSubstr("LastQty"));
  EXPECT_THAT(event(kBid, first_fill(bid_, 100, kBid.price + 1)), HasSubstr("limit"));
  EXPECT_THAT(event(kBid, first_fill(bid_, 100, kBid.price - 1)), HasSubstr("resting order's price"));
  EXPECT_EQ(event(kBid, first_fill(bid_, 100, kBid.price)), "event");
  EXPECT_EQ(event(kBid, first_fill(bid_, 100, kBid.price)), "CumQty should be 200");
}

TEST_F(LedgerTest, NoticesAServerThatForgotAFill) {
  EXPECT_EQ(event(kBid, first_fill(bid_, 100, kBid.price)), "event");
  const Request status = ledger_.ask_status(bid_.id);
  EXPECT_EQ(answer(status, report_on(status, ReportKind::kStatus, OrderStatus::kNew, 0, 300)),
            "CumQty should be 100");
}

TEST_F(LedgerTest, NoticesAServerThatForgotAnOrder) {
  const Request cancel = ledger_.cancel(bid_.id);
  EXPECT_EQ(answer(cancel, report_on(cancel, ReportKind::kCancelRejected, {}, 0, 0)), "ExecType should be 4");
}

TEST_F(LedgerTest, ACancelThatLosesToAFillMustBeRejected) {
  const Request cancel = ledger_.cancel(bid_.id);
  EXPECT_EQ(answer(cancel, first_fill(bid_, 300, kBid.price)), "event");
  EXPECT_THAT(answer(cancel, report_on(cancel, ReportKind::kCanceled, OrderStatus::kCanceled, 300, 0)),
              HasSubstr("should be rejected"));
  EXPECT_EQ(answer(cancel, report_on(cancel, ReportKind::kCancelRejected, {}, 0, 0)), "answer");
  EXPECT_EQ(ledger_.open_orders(), 0);
}

TEST_F(LedgerTest, AReplacedOrderGoesByItsNewIdAndTerms) {
  const Request replace = ledger_.replace(bid_.id, 51'0000, 200);
  EXPECT_EQ(answer(replace, report_on(replace, ReportKind::kReplaced, OrderStatus::kNew, 0, 200)), "answer");
  EXPECT_THAT(event(kBid, first_fill(bid_, 100, kBid.price)), HasSubstr("no such order"));
  EXPECT_EQ(event(kBid, first_fill(replace, 200, 51'0000)), "event");
  EXPECT_EQ(ledger_.find(bid_.id), nullptr);
}

}  // namespace
}  // namespace ccr::load
