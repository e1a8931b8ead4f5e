#include "bench/load/ledger.h"

namespace ccr::load {
namespace {

// An id ends in its order's slot, so a report finds the order without a search.
constexpr uint64_t kMaxSlots = uint64_t{1} << 24;

size_t slot_of(ClientId id) { return id % kMaxSlots; }

OrderStatus status_of(const Order& order) {
  if (order.filled >= order.terms.quantity) return OrderStatus::kFilled;
  if (order.state == Order::State::kDone) return OrderStatus::kCanceled;
  return order.filled > 0 ? OrderStatus::kPartlyFilled : OrderStatus::kNew;
}

// Compares a report with the order as that report has left it.
Result<> check_fields(const Order& order, const Report& report) {
  const Quantity leaves = order.state == Order::State::kDone ? 0 : order.terms.quantity - order.filled;
  if (report.order_id != order.order_id) return fail("the OrderID has changed");
  if (report.symbol != order.terms.symbol) return fail("the Symbol should be S{}", order.terms.symbol);
  if (report.side != order.terms.side) return fail("the Side has changed");
  if (report.filled != order.filled) return fail("CumQty should be {}", order.filled);
  if (report.leaves != leaves) return fail("LeavesQty should be {}", leaves);
  if (report.status != status_of(order)) {
    return fail("OrdStatus should be {}", static_cast<char>(status_of(order)));
  }
  return {};
}

ReportKind answer_to(const Request& request, const Order& order) {
  const bool live = order.state == Order::State::kLive;
  switch (request.kind) {
    case RequestKind::kCancel:
      return live ? ReportKind::kCanceled : ReportKind::kCancelRejected;
    case RequestKind::kReplace:
      return live && request.terms.quantity > order.filled ? ReportKind::kReplaced
                                                           : ReportKind::kCancelRejected;
    case RequestKind::kStatus:
      return ReportKind::kStatus;
    default:
      return ReportKind::kNew;
  }
}

}  // namespace

Request Ledger::place(RequestKind kind, const Terms& terms) {
  if (free_slots_.empty()) {
    CCR_CHECK(orders_.size() < kMaxSlots);
    free_slots_.push_back(orders_.size());
    orders_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  if (!free_slots_.empty()) __builtin_prefetch(&orders_[free_slots_.back()], 1);
  const ClientId id = next_id(slot);
  orders_[slot] = {.terms = terms,
                   .first_id = id,
                   .id = id,
                   .state = Order::State::kSent,
                   .open_requests = 1,
                   .immediate = kind == RequestKind::kTake};
  return {.kind = kind, .id = id, .terms = terms};
}

Request Ledger::cancel(ClientId first_id) { return change(RequestKind::kCancel, first_id); }

Request Ledger::replace(ClientId first_id, Price price, Quantity quantity) {
  Request request = change(RequestKind::kReplace, first_id);
  request.terms.price = price;
  request.terms.quantity = quantity;
  return request;
}

Request Ledger::ask_status(ClientId first_id) {
  Order& order = orders_[slot_of(first_id)];
  ++order.open_requests;
  return {.kind = RequestKind::kStatus, .id = order.id, .terms = order.terms};
}

const Order* Ledger::find(ClientId first_id) const {
  const Order& order = orders_[slot_of(first_id)];
  return order.first_id == first_id && order.state != Order::State::kDone ? &order : nullptr;
}

void Ledger::prefetch(ClientId id) const { __builtin_prefetch(&orders_[slot_of(id)], 1); }

std::vector<ClientId> Ledger::resting_orders() const {
  std::vector<ClientId> ids;
  for (const Order& order : orders_) {
    if (order.state == Order::State::kLive && !order.immediate) ids.push_back(order.first_id);
  }
  return ids;
}

Result<bool> Ledger::check(uint32_t session, const Report& report, const Request* oldest) {
  const size_t slot = slot_of(report.id);
  if (slot >= orders_.size() || orders_[slot].terms.session != session) {
    return fail("this session has no such order");
  }
  Order& order = orders_[slot];
  const bool is_event =
      report.kind == ReportKind::kTrade || (report.kind == ReportKind::kCanceled && order.immediate);
  if (is_event) {
    CCR_TRY(apply_event(order, report));
  } else {
    if (oldest == nullptr) return fail("no request waits for an answer");
    if (report.id != oldest->id) return fail("the answer to {} should come first", oldest->id);
    CCR_TRY(apply_answer(order, report, *oldest));
  }
  if (order.state == Order::State::kDone && order.open_requests == 0) free_slots_.push_back(slot);
  return !is_event;
}

Result<> Ledger::check_balances() const {
  for (size_t symbol = 0; symbol < balances_.size(); ++symbol) {
    const auto [shares, money] = balances_[symbol];
    if (shares != 0 || money != 0) {
      return fail("the fills of S{} do not balance: buys exceed sells by {} shares and {:.4f}", symbol,
                  shares, static_cast<double>(money) / 1e4);
    }
  }
  return {};
}

ClientId Ledger::next_id(size_t slot) { return ++serial_ * kMaxSlots + slot; }

Request Ledger::change(RequestKind kind, ClientId first_id) {
  Order& order = orders_[slot_of(first_id)];
  CCR_CHECK(find(first_id) != nullptr && !order.changing && !order.immediate);
  order.changing = true;
  ++order.open_requests;
  return {.kind = kind, .id = next_id(slot_of(first_id)), .original_id = order.id, .terms = order.terms};
}

Result<> Ledger::apply_answer(Order& order, const Report& report, const Request& request) {
  const ReportKind expected = answer_to(request, order);
  if (report.kind != expected) {
    if (expected == ReportKind::kCancelRejected) return fail("the request should be rejected");
    return fail("ExecType should be {}", static_cast<char>(expected));
  }
  --order.open_requests;
  if (request.original_id != 0) {
    if (report.original_id != request.original_id)
      return fail("OrigClOrdID should be {}", request.original_id);
    order.changing = false;
  }
  switch (report.kind) {
    case ReportKind::kNew:
      order.state = Order::State::kLive;
      order.order_id = report.order_id;
      break;
    case ReportKind::kCanceled:
      order.state = Order::State::kDone;
      break;
    case ReportKind::kReplaced:
      order.id = request.id;
      order.terms = request.terms;
      break;
    default:
      // A server need not remember an order that is done, and a rejection does not describe one.
      if (report.kind == ReportKind::kCancelRejected || order.state == Order::State::kDone) return {};
  }
  return check_fields(order, report);
}

Result<> Ledger::apply_event(Order& order, const Report& report) {
  if (order.state != Order::State::kLive || order.id != report.id) return fail("no such order is live");
  if (report.kind == ReportKind::kTrade) {
    CCR_TRY(apply_fill(order, report));
  } else {
    order.state = Order::State::kDone;
  }
  return check_fields(order, report);
}

Result<> Ledger::apply_fill(Order& order, const Report& report) {
  const Quantity leaves = order.terms.quantity - order.filled;
  if (report.last_quantity <= 0 || report.last_quantity > leaves) {
    return fail("LastQty should be from 1 to {}", leaves);
  }
  // Orders that rest never cross, so only a take can do better than its own price.
  const int sign = order.terms.side == Side::kBuy ? 1 : -1;
  const Price improvement = sign * (order.terms.price - report.last_price);
  if (improvement < 0) return fail("LastPx is beyond the order's limit");
  if (improvement > 0 && !order.immediate) return fail("LastPx is not the resting order's price");

  order.filled += static_cast<int32_t>(report.last_quantity);
  if (order.filled == order.terms.quantity) order.state = Order::State::kDone;
  Balance& balance = balances_[order.terms.symbol];
  balance.shares += sign * report.last_quantity;
  balance.money += sign * report.last_quantity * report.last_price;
  ++fills_;
  return {};
}

}  // namespace ccr::load
