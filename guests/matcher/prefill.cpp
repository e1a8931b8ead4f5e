#include "guests/matcher/prefill.h"

#include <algorithm>
#include <new>
#include <random>
#include <vector>

#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

constexpr size_t kSessions = 200;
constexpr size_t kMaxAccounts = 1'000'000;
constexpr size_t kLevelsPerSide = 16;
constexpr Price kLevelStep = fix::kPriceScale / 100;
// Orders come in bursts from one account at one price, and their ClOrdIDs end in these.
constexpr std::string_view kBurstSuffixes = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
constexpr size_t kOrdersPerDoneOrder = 4;
constexpr size_t kLookahead = 16;  // of prefetches

template <typename Record>
Record& must(Record* record) {
  if (record == nullptr) throw std::bad_alloc();
  return *record;
}

// Leaves most chains empty, and uses all of the index's last segment.
size_t buckets_for(size_t records) { return std::bit_ceil(records + records / 2); }

template <typename Record>
size_t records_in(size_t bytes) {
  const size_t index_bytes = buckets_for(bytes / sizeof(Record)) * sizeof(void*);
  return (bytes - std::min(bytes, index_bytes)) / sizeof(Record);
}

class Prefill {
 public:
  Prefill(uint64_t seed, Market& market, History& history, int64_t now_ms)
      : random_(seed),
        market_(market),
        history_(history),
        no_arrears_(market.reserve),
        outbox_(history, no_arrears_, market.fills, now_ms, 0),
        reports_(outbox_, market.last_id) {}

  void add_sessions(Sessions& sessions) {
    for (size_t number = 0; number < kSessions; ++number) {
      market_.slots.insist_on(1);
      sessions_.push_back(&must(sessions.find_or_add(ShortText("PREFILL", number).view())));
    }
  }

  void add_accounts(size_t count) {
    account_count_ = count;
    market_.accounts.reserve_index(buckets_for(count));
    for (size_t number = 0; number < count; ++number) {
      market_.accounts.prefetch(account_name(number + 2 * kLookahead).view(), Prefetch::kBucket);
      market_.accounts.prefetch(account_name(number + kLookahead).view(), Prefetch::kRecord);
      market_.slots.insist_on(1);
      Account& account = must(market_.accounts.find_or_add(account_name(number).view()));
      const int64_t shares = random_quantity();
      account.trade(below(market_.books.symbols()), below(2) == 0 ? shares : -shares);
    }
  }

  // Some of the orders are canceled, and their slots retired in an order unrelated to their addresses.
  void add_orders(size_t count) {
    market_.orders.reserve_index(buckets_for(count));
    for (size_t added = 0; added < count; added += kBurstSuffixes.size()) add_burst();
    std::ranges::shuffle(canceled_, random_);
    for (size_t place = 0; place < canceled_.size(); ++place) {
      if (place + kLookahead < canceled_.size()) prefetch_lines<QueueLink>(*canceled_[place + kLookahead]);
      market_.close(*canceled_[place]);
    }
  }

 private:
  static ShortText account_name(size_t number) { return ShortText("A", number); }

  size_t below(size_t limit) { return std::uniform_int_distribution<size_t>(0, limit - 1)(random_); }
  Quantity random_quantity() { return 100 * (1 + below(10)); }

  void add_burst() {
    Session& session = *sessions_[below(kSessions)];
    const ShortText account = account_name(below(account_count_));
    const Price distance = below(kLevelsPerSide) * kLevelStep;
    Terms terms{.symbol = static_cast<Symbol>(below(market_.books.symbols()))};
    terms.side = below(2) == 0 ? Side::kBuy : Side::kSell;
    terms.price = terms.side == Side::kBuy ? kHighestPrefillBuy - distance : kLowestPrefillSell + distance;
    std::string name = "P" + std::to_string(reports_.next_id()) + '-';
    for (const char suffix : kBurstSuffixes) {
      name.back() = suffix;
      terms.quantity = random_quantity();
      add_order(session, name, account.view(), terms);
    }
  }

  void add_order(Session& session, std::string_view name, std::string_view account, const Terms& terms) {
    const uint64_t id = reports_.next_id();
    const bool done = below(kOrdersPerDoneOrder) == 0;
    market_.slots.insist_on(Market::kMaxSlotsPerOrder);
    Order& order = must(market_.open(session, name, done ? "" : account, terms, id));
    if (history_.has_wrapped()) {
      store(market_.last_id, id);  // a report would only overwrite another
    } else {
      reports_.accepted(order);
    }
    if (done) {
      market_.cancel(order);
      canceled_.push_back(&order);
    } else {
      market_.books.add(order);
    }
  }

  std::mt19937_64 random_;
  Market& market_;
  History& history_;
  ArrearsLine no_arrears_;
  Outbox outbox_;
  Reports reports_;
  std::vector<Session*> sessions_;
  std::vector<Order*> canceled_;
  size_t account_count_ = 0;
};

}  // namespace

void prefill(const Options& options, Market& market, Sessions& sessions, History& history, int64_t now_ms) {
  const size_t bytes = options.prefill_bytes - std::min(options.history_bytes, options.prefill_bytes / 2);
  const size_t accounts = std::min(kMaxAccounts, records_in<Account>(bytes / 4));
  const size_t account_bytes = accounts * sizeof(Account) + buckets_for(accounts) * sizeof(void*);
  if (accounts == 0) return;

  Prefill prefill(options.seed, market, history, now_ms);
  prefill.add_sessions(sessions);
  prefill.add_accounts(accounts);
  prefill.add_orders(records_in<Order>(bytes - account_bytes));
}

}  // namespace ccr::matcher
