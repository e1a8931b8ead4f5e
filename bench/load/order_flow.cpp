#include "bench/load/order_flow.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

namespace ccr::load {
namespace {

constexpr double kNewShare = 0.45;
constexpr double kReplaceShare = 0.10;
constexpr double kTakeShare = 0.03;

constexpr uint32_t kAccounts = 1'000'000;
constexpr uint64_t kAccountStride = 738'197;  // shares no factor with kAccounts; parts the busy accounts
constexpr Price kTick = 100;
constexpr Quantity kLot = 100;
constexpr double kRetrySeconds = 0.01;

struct Lifetime {
  double share;
  double mean_seconds;
  double weight() const { return share * mean_seconds; }  // how much of the book such orders make up
};

// Quotes that flicker, orders that work, and orders that wait.
constexpr std::array<Lifetime, 3> kLifetimes{{{0.6, 0.02}, {0.3, 1}, {0.1, 5}}};

double mean_lifetime_seconds() {
  double mean = 0;
  for (const Lifetime& lifetime : kLifetimes) mean += lifetime.weight();
  return mean;
}

template <typename Weight>
double draw_lifetime_seconds(Random& random, double total, Weight weight) {
  double point = random.fraction() * total;
  size_t kind = 0;
  for (; kind + 1 < kLifetimes.size(); ++kind) {
    point -= std::invoke(weight, kLifetimes[kind]);
    if (point < 0) break;
  }
  return random.exponential(kLifetimes[kind].mean_seconds);
}

// From 20 to 980, and the same in every run.
Price middle_of(uint32_t symbol) { return (2000 + Price{symbol} * 7919 % 96'000) * kTick; }

}  // namespace

OrderFlow::OrderFlow(const Settings& settings, Ledger& ledger, Random random)
    : ledger_(ledger),
      random_(random),
      rate_(settings.rate),
      symbols_(settings.symbols, 0.9),
      sessions_(settings.sessions, 0.7),
      accounts_(kAccounts, 0.7),
      opening_orders_(static_cast<uint64_t>(kNewShare * rate_ * mean_lifetime_seconds())) {}

Request OrderFlow::next() {
  // The opening orders are the book as it would be after a long run, so the mix holds from then on.
  if (opening_orders_ > 0) {
    --opening_orders_;
    return place(draw_lifetime_seconds(random_, mean_lifetime_seconds(), &Lifetime::weight));
  }
  ++requests_;
  if (const auto cancel = cancel_expired()) return *cancel;
  const double choice = random_.fraction() * (kNewShare + kReplaceShare + kTakeShare);
  if (choice >= kNewShare) {
    if (const Order* order = pick_resting()) {
      return choice < kNewShare + kReplaceShare ? replace(*order) : take(*order);
    }
  }
  return place(draw_lifetime_seconds(random_, 1, &Lifetime::share));
}

std::optional<Request> OrderFlow::cancel_expired() {
  while (!expiries_.empty() && expiries_.front().due <= requests_) {
    const ClientId id = expiries_.front().order;
    ledger_.prefetch(id);
    pop_expiry();
    const Order* order = ledger_.find(id);
    if (order == nullptr) continue;
    if (!order->changing) return ledger_.cancel(id);
    expire_after(kRetrySeconds, id);  // its ClOrdID is in doubt until the replace is answered
  }
  return std::nullopt;
}

// As std::pop_heap, but with no branch to mispredict, and with the next levels fetched ahead.
void OrderFlow::pop_expiry() {
  const size_t last = expiries_.size() - 1;
  size_t hole = 0;
  for (size_t right = 2; right < last; right = 2 * hole + 2) {
    __builtin_prefetch(&expiries_[std::min(4 * right - 1, last)]);
    __builtin_prefetch(&expiries_[std::min(4 * right + 3, last)]);
    const size_t child = right - static_cast<size_t>(expiries_[right] > expiries_[right - 1]);
    expiries_[std::exchange(hole, child)] = expiries_[child];
  }
  if (2 * hole + 2 == last) expiries_[std::exchange(hole, last - 1)] = expiries_[last - 1];
  expiries_[hole] = expiries_[last];
  std::push_heap(expiries_.begin(), expiries_.begin() + hole + 1, std::greater());
  expiries_.pop_back();
}

Request OrderFlow::place(double lifetime_seconds) {
  const uint32_t symbol = symbols_.draw(random_);
  const Side side = random_.chance(0.5) ? Side::kBuy : Side::kSell;
  const Request request = ledger_.place(RequestKind::kNew, draw_terms(symbol, side));
  expire_after(lifetime_seconds, request.id);
  return request;
}

Request OrderFlow::replace(const Order& order) {
  const Terms& terms = order.terms;
  if (terms.quantity - order.filled > kLot && random_.chance(0.3)) {
    return ledger_.replace(order.first_id, terms.price, terms.quantity - kLot);
  }
  return ledger_.replace(order.first_id, draw_price(terms.symbol, terms.side), terms.quantity);
}

Request OrderFlow::take(const Order& order) {
  Terms terms = draw_terms(order.terms.symbol, order.terms.side == Side::kBuy ? Side::kSell : Side::kBuy);
  terms.price = order.terms.price;
  return ledger_.place(RequestKind::kTake, terms);
}

const Order* OrderFlow::pick_resting() {
  for (int tries = 0; tries < 8 && !expiries_.empty(); ++tries) {
    const Order* order = ledger_.find(expiries_[random_.below(expiries_.size())].order);
    if (order != nullptr && !order->changing) return order;
  }
  return nullptr;
}

void OrderFlow::expire_after(double seconds, ClientId order) {
  expiries_.push_back({requests_ + 1 + static_cast<uint64_t>(seconds * rate_), order});
  std::push_heap(expiries_.begin(), expiries_.end(), std::greater());
}

Terms OrderFlow::draw_terms(uint32_t symbol, Side side) {
  return {.session = sessions_.draw(random_),
          .symbol = symbol,
          .account = static_cast<uint32_t>(accounts_.draw(random_) * kAccountStride % kAccounts),
          .side = side,
          .price = draw_price(symbol, side),
          .quantity = kLot * (1 + static_cast<Quantity>(random_.exponential(4)))};
}

// Most orders rest near the middle, and none crosses it.
Price OrderFlow::draw_price(uint32_t symbol, Side side) {
  const Price distance = kTick * (1 + static_cast<Price>(std::min(random_.exponential(10), 500.0)));
  return middle_of(symbol) + (side == Side::kBuy ? -distance : distance);
}

}  // namespace ccr::load
