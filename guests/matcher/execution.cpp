#include "guests/matcher/execution.h"

#include "guests/matcher/accounts.h"
#include "guests/matcher/short_text.h"

namespace ccr::matcher {

using namespace fix;

void add_execution(Builder& report, Execution execution, OrderStatus status) {
  report.number(tag::kExecId, execution.id).character(tag::kExecType, execution.type);
  report.character(tag::kOrdStatus, static_cast<char>(status));
}

void add_order(Builder& report, const Order& order, const Standing& standing, Execution execution,
               std::string_view client_id) {
  const Terms& terms = standing.terms;
  report.number(tag::kOrderId, order.id).text(tag::kClOrdId, client_id);
  add_execution(report, execution, standing.status);
  if (order.account != nullptr) report.text(tag::kAccount, order.account->name.view());
  report.text(tag::kSymbol, ShortText("S", terms.symbol).view());
  report.character(tag::kSide, static_cast<char>(terms.side)).number(tag::kOrderQty, terms.quantity);
  if (terms.type == OrderType::kLimit) report.price(tag::kPrice, terms.price);
  if (terms.time_in_force != TimeInForce::kDay)  // which is what its absence means
    report.character(tag::kTimeInForce, static_cast<char>(terms.time_in_force));
  report.number(tag::kLeavesQty, standing.leaves).number(tag::kCumQty, standing.filled);
  report.price(tag::kAvgPx, standing.average_price);
}

void add_fill(Builder& report, const Fill& fill) {
  if (fill.again) report.character(tag::kPossResend, 'Y');
  add_order(report, *fill.order, fill.after, {exec_type::kTrade, fill.exec_id}, fill.name.view());
  report.number(tag::kLastQty, fill.quantity).price(tag::kLastPx, fill.price);
}

}  // namespace ccr::matcher
