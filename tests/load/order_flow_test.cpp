#include "bench/load/order_flow.h"

#include <gtest/gtest.h>

#include <array>
#include <map>

namespace ccr::load {
namespace {

// Accepts every request, and matches nothing: a take is cancelled whole.
void accept(Ledger& ledger, const Request& request) {
  Report report{.id = request.id,
                .original_id = request.original_id,
                .symbol = request.terms.symbol,
                .side = request.terms.side,
                .leaves = request.terms.quantity};
  if (request.kind != RequestKind::kCancel) {
    report.kind = request.kind == RequestKind::kReplace ? ReportKind::kReplaced : ReportKind::kNew;
    ASSERT_TRUE(ledger.check(request.terms.session, report, &request));
  }
  if (request.kind == RequestKind::kCancel || request.kind == RequestKind::kTake) {
    report.kind = ReportKind::kCanceled;
    report.status = OrderStatus::kCanceled;
    report.leaves = 0;
    ASSERT_TRUE(ledger.check(request.terms.session, report, &request));
  }
}

class OrderFlowTest : public testing::Test {
 protected:
  std::vector<Request> run(int count) {
    std::vector<Request> requests;
    for (int i = 0; i < count; ++i) accept(ledger_, requests.emplace_back(flow_.next()));
    return requests;
  }

  Settings settings_;
  Ledger ledger_{settings_.symbols};
  OrderFlow flow_{settings_, ledger_, Random(1, 0, 0)};
};

TEST_F(OrderFlowTest, TheMixAndTheBookAreSteadyOnceTheOpeningOrdersAreIn) {
  run(10'000);
  const auto opening = static_cast<double>(ledger_.open_orders());
  for (int round = 0; round < 4; ++round) {
    std::array<double, kRequestKinds> share{};
    for (const Request& request : run(100'000)) share[static_cast<size_t>(request.kind)] += 1e-5;
    EXPECT_NEAR(share[static_cast<size_t>(RequestKind::kNew)], 0.44, 0.015);
    EXPECT_NEAR(share[static_cast<size_t>(RequestKind::kCancel)], 0.43, 0.015);
    EXPECT_NEAR(share[static_cast<size_t>(RequestKind::kReplace)], 0.10, 0.01);
    EXPECT_NEAR(share[static_cast<size_t>(RequestKind::kTake)], 0.03, 0.005);
    EXPECT_NEAR(static_cast<double>(ledger_.open_orders()), opening, opening / 10);
  }
}

TEST_F(OrderFlowTest, RestingOrdersMeetNeitherEachOtherNorThePrefilledOnes) {
  std::vector<Price> best_bid(settings_.symbols, 10'0000);
  std::vector<Price> best_ask(settings_.symbols, 1000'0000);
  for (const auto& [kind, id, original_id, terms, intended, sequence] : run(200'000)) {
    ASSERT_GT(terms.price, 10'0000);
    ASSERT_LT(terms.price, 1000'0000);
    if (kind == RequestKind::kTake) continue;
    if (terms.side == Side::kBuy) best_bid[terms.symbol] = std::max(best_bid[terms.symbol], terms.price);
    if (terms.side == Side::kSell) best_ask[terms.symbol] = std::min(best_ask[terms.symbol], terms.price);
    ASSERT_LT(best_bid[terms.symbol], best_ask[terms.symbol]);
  }
}

TEST_F(OrderFlowTest, SymbolsSessionsAndAccountsAreSkewedButWide) {
  const std::vector<Request> requests = run(200'000);
  for (const auto& [field, at_least] :
       {std::pair(&Terms::symbol, 1000U), {&Terms::session, 200U}, {&Terms::account, 50'000U}}) {
    std::map<uint32_t, size_t> counts;
    for (const Request& request : requests) ++counts[request.terms.*field];
    EXPECT_GE(counts.size(), at_least);
    EXPECT_GT(counts[0], 10 * requests.size() / counts.size());
  }
}

}  // namespace
}  // namespace ccr::load
