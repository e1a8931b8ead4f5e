#include "bench/load/encoding.h"

#include <array>

#include "base/hash.h"

namespace ccr::load {
namespace {

namespace tag = fix::tag;
namespace msg_type = fix::msg_type;

constexpr char kLimit = '2';
constexpr char kDay = '0';
constexpr char kImmediateOrCancel = '3';

// By RequestKind.
constexpr std::array<char, kRequestKinds> kMessageTypes{
    msg_type::kNewOrderSingle, msg_type::kOrderCancelRequest, msg_type::kOrderCancelReplaceRequest,
    msg_type::kNewOrderSingle, msg_type::kOrderStatusRequest};

void add_name(fix::Builder& message, fix::Tag field, char letter, uint32_t number) {
  std::array<char, 1 + fix::kMaxNumberBytes> name{letter};
  message.text(field, {name.data(), fix::write_number(name.data() + 1, number)});
}

template <typename T>
Result<T> required(std::optional<T> value, fix::Tag field) {
  if (!value) return fail("tag {} is missing or malformed", field);
  return *value;
}

Result<uint64_t> number(const fix::Message& message, fix::Tag field) {
  return required(message.number(field), field);
}

Result<> parse_execution(const fix::Message& message, Report& report) {
  for (const fix::Tag field : {tag::kOrderId, tag::kExecId, tag::kAvgPx, tag::kSymbol}) {
    if (message.text(field).empty()) return fail("tag {} is missing", field);
  }
  report.kind = static_cast<ReportKind>(message.character(tag::kExecType));
  report.order_id = checksum(as_bytes(message.text(tag::kOrderId)));
  report.status = static_cast<OrderStatus>(message.character(tag::kOrdStatus));
  report.symbol = CCR_TRY(required(fix::parse_number(message.text(tag::kSymbol).substr(1)), tag::kSymbol));
  report.side = static_cast<Side>(message.character(tag::kSide));
  report.filled = CCR_TRY(number(message, tag::kCumQty));
  report.leaves = CCR_TRY(number(message, tag::kLeavesQty));
  if (report.kind == ReportKind::kTrade) {
    report.last_quantity = CCR_TRY(number(message, tag::kLastQty));
    report.last_price = CCR_TRY(required(message.price(tag::kLastPx), tag::kLastPx));
  }
  return {};
}

}  // namespace

void append_request(std::string& output, const Request& request, const fix::Header& header) {
  const Terms& terms = request.terms;
  fix::Builder message(kMessageTypes[static_cast<size_t>(request.kind)], header);
  message.number(tag::kClOrdId, request.id);
  if (request.original_id != 0) message.number(tag::kOrigClOrdId, request.original_id);
  add_name(message, tag::kSymbol, 'S', terms.symbol);
  message.character(tag::kSide, static_cast<char>(terms.side));
  if (request.kind != RequestKind::kStatus) {
    message.number(tag::kOrderQty, terms.quantity).timestamp(tag::kTransactTime, header.time_ms);
  }
  if (request.kind != RequestKind::kStatus && request.kind != RequestKind::kCancel) {
    add_name(message, tag::kAccount, 'A', terms.account);
    message.character(tag::kOrdType, kLimit).price(tag::kPrice, terms.price);
    message.character(tag::kTimeInForce, request.kind == RequestKind::kTake ? kImmediateOrCancel : kDay);
  }
  output += message.finish();
}

Result<Report> parse_report(const fix::Message& message) {
  Report report{.kind = ReportKind::kCancelRejected,
                .id = CCR_TRY(number(message, tag::kClOrdId)),
                .original_id = message.number(tag::kOrigClOrdId).value_or(0)};
  if (message.type() == msg_type::kExecutionReport) CCR_TRY(parse_execution(message, report));
  return report;
}

}  // namespace ccr::load
