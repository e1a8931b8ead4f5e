#include "guests/matcher/reports.h"

#include "guests/matcher/accounts.h"
#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

using namespace fix;

namespace exec_type {
enum : char { kNew = '0', kCanceled = '4', kReplaced = '5', kRejected = '8', kTrade = 'F', kStatus = 'I' };
}

constexpr std::string_view kNoOrderId = "NONE";
constexpr Refusal kUnknownOrder{5, "Unknown order"};
constexpr uint64_t kUnsupportedMessageType = 3;

Price average_price(const Order& order) {
  return order.filled == 0 ? 0 : static_cast<Price>((order.filled_value + order.filled / 2) / order.filled);
}

void echo(Builder& reply, const Message& request, std::initializer_list<Tag> tags) {
  for (const Tag tag : tags) {
    if (request.has(tag)) reply.text(tag, request.text(tag));
  }
}

ShortText describe(const Account& account, Symbol symbol) {
  return ShortText("position=", account.positions.shares_in(symbol),
                   " other=", account.positions.other_shares);
}

}  // namespace

template <typename Fill>
void Reports::send_about(const Order& order, Fill fill) {
  outbox_.send(*order.session, msg_type::kExecutionReport, fill, order.routed ? order.route : nullptr);
}

void Reports::accepted(const Order& order) {
  send_about(order, [&](Builder& report) { add_order(report, order, exec_type::kNew, order.name.view()); });
}

void Reports::traded(const Order& order, Quantity quantity, Price price) {
  send_about(order, [&](Builder& report) {
    add_order(report, order, exec_type::kTrade, order.name.view());
    report.number(tag::kLastQty, quantity).price(tag::kLastPx, price);
  });
}

void Reports::expired(const Order& order) {
  send_about(order,
             [&](Builder& report) { add_order(report, order, exec_type::kCanceled, order.name.view()); });
}

void Reports::canceled(const Order& order, const Message& request) {
  send_change(order, exec_type::kCanceled, request);
}

void Reports::replaced(const Order& order, const Message& request) {
  send_change(order, exec_type::kReplaced, request);
}

void Reports::status(const Order& order, const Message& request) {
  outbox_.answer(*order.session, request, msg_type::kExecutionReport, [&](Builder& report) {
    add_order(report, order, exec_type::kStatus, order.name.view());
    echo(report, request, {tag::kOrdStatusReqId});
    if (order.account != nullptr)
      report.text(tag::kText, describe(*order.account, order.terms.symbol).view());
  });
}

void Reports::order_rejected(Session& session, const Message& request, const Refusal& refusal) {
  send_without_order(session, request, exec_type::kRejected, refusal);
}

void Reports::status_unknown(Session& session, const Message& request) {
  send_without_order(session, request, exec_type::kStatus, kUnknownOrder);
}

void Reports::change_rejected(Session& session, const Message& request, const Order* order,
                              const Refusal& refusal) {
  outbox_.answer(session, request, msg_type::kOrderCancelReject, [&](Builder& reject) {
    if (order != nullptr) {
      reject.number(tag::kOrderId, order->id);
    } else {
      reject.text(tag::kOrderId, kNoOrderId);
    }
    echo(reject, request, {tag::kClOrdId, tag::kOrigClOrdId});
    reject.character(tag::kOrdStatus,
                     static_cast<char>(order != nullptr ? order->status : OrderStatus::kRejected));
    reject.character(tag::kCxlRejResponseTo, request.type() == msg_type::kOrderCancelRequest ? '1' : '2');
    reject.number(tag::kCxlRejReason, refusal.code).text(tag::kText, refusal.text);
  });
}

void Reports::unsupported(Session& session, const Message& request) {
  outbox_.answer(session, request, msg_type::kBusinessMessageReject, [&](Builder& reject) {
    reject.text(tag::kRefSeqNum, request.text(tag::kMsgSeqNum));
    reject.text(tag::kRefMsgType, request.text(tag::kMsgType));
    reject.number(tag::kBusinessRejectReason, kUnsupportedMessageType);
    reject.text(tag::kText, "Unsupported message type");
  });
}

void Reports::send_change(const Order& order, char exec_type, const Message& request) {
  outbox_.answer(*order.session, request, msg_type::kExecutionReport, [&](Builder& report) {
    add_order(report, order, exec_type, request.text(tag::kClOrdId));
    report.text(tag::kOrigClOrdId, request.text(tag::kOrigClOrdId));
  });
}

void Reports::send_without_order(Session& session, const Message& request, char exec_type,
                                 const Refusal& refusal) {
  outbox_.answer(session, request, msg_type::kExecutionReport, [&](Builder& report) {
    report.text(tag::kOrderId, kNoOrderId);
    add_execution(report, exec_type, OrderStatus::kRejected);
    echo(report, request,
         {tag::kClOrdId, tag::kAccount, tag::kSymbol, tag::kSide, tag::kOrderQty, tag::kPrice,
          tag::kTimeInForce, tag::kOrdStatusReqId});
    report.number(tag::kLeavesQty, 0).number(tag::kCumQty, 0).number(tag::kAvgPx, 0);
    report.number(tag::kOrdRejReason, refusal.code).text(tag::kText, refusal.text);
  });
}

void Reports::add_order(Builder& report, const Order& order, char exec_type, std::string_view client_id) {
  const Terms& terms = order.terms;
  report.number(tag::kOrderId, order.id).text(tag::kClOrdId, client_id);
  add_execution(report, exec_type, order.status);
  if (order.account != nullptr) report.text(tag::kAccount, order.account->name.view());
  report.text(tag::kSymbol, ShortText("S", terms.symbol).view());
  report.character(tag::kSide, static_cast<char>(terms.side)).number(tag::kOrderQty, terms.quantity);
  if (terms.type == OrderType::kLimit) report.price(tag::kPrice, terms.price);
  if (terms.time_in_force != TimeInForce::kDay)  // which is what its absence means
    report.character(tag::kTimeInForce, static_cast<char>(terms.time_in_force));
  report.number(tag::kLeavesQty, order.leaves()).number(tag::kCumQty, order.filled);
  report.price(tag::kAvgPx, average_price(order));
}

// FIX gives every status report the ExecID 0.
void Reports::add_execution(Builder& report, char exec_type, OrderStatus status) {
  if (exec_type != exec_type::kStatus) store(last_id_, next_id());
  report.number(tag::kExecId, exec_type != exec_type::kStatus ? last_id_ : 0);
  report.character(tag::kExecType, exec_type).character(tag::kOrdStatus, static_cast<char>(status));
}

}  // namespace ccr::matcher
