#include "guests/matcher/reports.h"

#include "guests/matcher/accounts.h"
#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

using namespace fix;

constexpr std::string_view kNoOrderId = "NONE";
constexpr Refusal kUnknownOrder{5, "Unknown order"};
constexpr Refusal kMaybeForgotten{5, "Unknown order: it never came, or is done and forgotten"};
// These codes are a BusinessRejectReason.
constexpr Refusal kUnsupportedMessageType{3, "Unsupported message type"};
constexpr Refusal kNoPrice{5, "A limit order must have a Price"};
constexpr Refusal kFromBeforeReset{
    0, "Ignored: it was first sent before sequence numbers started again, or before a restore"};
constexpr Refusal kMaybeDuplicate{0, "Not entered: an order with this ClOrdID may be done and forgotten"};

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

uint64_t Reports::take_id() {
  store(last_id_, next_id());
  return last_id_;
}

void Reports::send_about(const Order& order, char exec_type, std::string_view text) {
  const Route route = order.route();
  outbox_.send(
      *order.session, msg_type::kExecutionReport,
      [&](Builder& report) {
        add_order(report, order, exec_type, order.name.view());
        if (!text.empty()) report.text(tag::kText, text);
      },
      &route);
}

void Reports::accepted(const Order& order) { send_about(order, exec_type::kNew); }

void Reports::expired(const Order& order, std::string_view why) {
  send_about(order, exec_type::kCanceled, why);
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
    if (request.text(tag::kClOrdId) != order.name.view())
      report.text(tag::kOrigClOrdId, request.text(tag::kClOrdId));
    if (order.account != nullptr && order.live())
      report.text(tag::kText, describe(*order.account, order.terms.symbol).view());
  });
}

void Reports::order_rejected(Session& session, const Message& request, const Refusal& refusal) {
  send_without_order(session, request, exec_type::kRejected, refusal);
}

// The report goes by the ClOrdID, so it must give the state of the order that has it.
void Reports::duplicate(const Order& namesake, const Message& request) {
  outbox_.answer(*namesake.session, request, msg_type::kExecutionReport, [&](Builder& report) {
    add_order(report, namesake, exec_type::kRejected, namesake.name.view());
    report.number(tag::kOrdRejReason, kDuplicate.code).text(tag::kText, kDuplicate.text);
  });
}

// An ExecutionReport would have to say how much has traded.
void Reports::may_be_duplicate(Session& session, const Message& request) {
  reject_business(session, request, kMaybeDuplicate);
}

void Reports::from_before_reset(Session& session, const Message& request) {
  reject_business(session, request, kFromBeforeReset);
}

void Reports::status_unknown(Session& session, const Message& request) {
  const bool in_doubt = OrderTable::may_have_forgotten(session, request.text(tag::kClOrdId));
  send_without_order(session, request, exec_type::kStatus, in_doubt ? kMaybeForgotten : kUnknownOrder);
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

void Reports::lacks_price(Session& session, const Message& request) {
  reject_business(session, request, kNoPrice);
}

void Reports::unsupported(Session& session, const Message& request) {
  reject_business(session, request, kUnsupportedMessageType);
}

void Reports::reject_business(Session& session, const Message& request, const Refusal& refusal) {
  outbox_.answer(session, request, msg_type::kBusinessMessageReject, [&](Builder& reject) {
    reject.text(tag::kRefSeqNum, request.text(tag::kMsgSeqNum));
    reject.text(tag::kRefMsgType, request.text(tag::kMsgType));
    if (request.has(tag::kClOrdId)) reject.text(tag::kBusinessRejectRefId, request.text(tag::kClOrdId));
    reject.number(tag::kBusinessRejectReason, refusal.code).text(tag::kText, refusal.text);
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
    add_execution(report, next_execution(exec_type), OrderStatus::kRejected);
    echo(report, request,
         {tag::kClOrdId, tag::kAccount, tag::kSymbol, tag::kSide, tag::kOrderQty, tag::kPrice,
          tag::kTimeInForce, tag::kOrdStatusReqId});
    report.number(tag::kLeavesQty, 0).number(tag::kCumQty, 0).number(tag::kAvgPx, 0);
    report.number(tag::kOrdRejReason, refusal.code).text(tag::kText, refusal.text);
  });
}

void Reports::add_order(Builder& report, const Order& order, char exec_type, std::string_view client_id) {
  matcher::add_order(report, order, order.standing(), next_execution(exec_type), client_id);
}

// FIX gives every status report the ExecID 0.
Execution Reports::next_execution(char exec_type) {
  return {exec_type, exec_type != exec_type::kStatus ? take_id() : 0};
}

}  // namespace ccr::matcher
