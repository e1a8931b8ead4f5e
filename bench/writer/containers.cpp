// The workload of ccr-writer-containers: an order book as most people would write one, on std::map,
// std::list, std::unordered_map, std::string and string streams. A step parses an order, matches or rests it,
// records a report of it, and cancels an old one.
#include <cstdio>
#include <cstring>
#include <deque>
#include <iomanip>
#include <list>
#include <map>
#include <sstream>
#include <unordered_map>

#include "bench/writer/random.h"
#include "bench/writer/workload.h"

namespace ccr::writer {
namespace {

constexpr uint64_t kBytesPerOrder = 500;  // about, with its level and its report
constexpr uint64_t kSymbols = 200, kAccounts = 5000, kTicks = 400;
// Estimates.
constexpr double kPagesPerOrder = 6, kPagesPerRemoval = 6;

struct Order {
  std::string id, symbol;
  char account[16] = {};
  char side = 0;
  int64_t price = 0, quantity = 0;
};

class Books : public Workload {
 public:
  Books(uint64_t resident_bytes, uint64_t seed) : random_(seed), kept_(resident_bytes / kBytesPerOrder) {
    while (placed_ < kept_) Books::step();
  }

  double step() override {
    const uint64_t removed_before = removed_;
    Order order = parse(draw_request());
    match(order);
    report(order);
    if (order.quantity > 0) rest(std::move(order));
    if (placed_ > kept_) remove(id_of(placed_ - 1 - kept_));
    return kPagesPerOrder + kPagesPerRemoval * static_cast<double>(removed_ - removed_before);
  }

 private:
  using Queue = std::list<Order>;
  using Levels = std::map<int64_t, Queue>;  // by rank: the best price first
  struct Place {
    Levels* levels;
    Levels::iterator level;
    Queue::iterator order;
  };

  static std::string id_of(uint64_t number) {
    return "client-order-" + std::to_string(1'000'000'000 + number);
  }
  static int64_t rank(char side, int64_t price) { return side == 'B' ? -price : price; }
  Levels& levels(const std::string& symbol, char side) { return books_[symbol][side == 'B' ? 0 : 1]; }

  std::string draw_request() {
    const bool buys = random_.below(2) == 0;
    const int64_t distance = static_cast<int64_t>(random_.below(kTicks)) - 20;  // some cross
    const uint64_t symbol = random_.below(kSymbols), account = random_.below(kAccounts);
    char text[128];
    std::snprintf(text, sizeof text, "%s S%lu A%lu %c %ld %lu", id_of(placed_++).c_str(), symbol, account,
                  buys ? 'B' : 'S', 10'000 + (buys ? -distance : distance), 1 + random_.below(500));
    return text;
  }

  static Order parse(const std::string& request) {
    Order order;
    std::string account;
    std::istringstream(request) >> order.id >> order.symbol >> account >> order.side >> order.price >>
        order.quantity;
    std::strncpy(order.account, account.c_str(), sizeof order.account - 1);
    return order;
  }

  void match(Order& order) {
    const char other_side = order.side == 'B' ? 'S' : 'B';
    const int64_t sign = order.side == 'B' ? 1 : -1;
    Levels& others = levels(order.symbol, other_side);
    while (order.quantity > 0 && !others.empty() && others.begin()->first <= rank(other_side, order.price)) {
      Order& resting = others.begin()->second.front();
      const int64_t quantity = std::min(order.quantity, resting.quantity);
      positions_[order.account] += sign * quantity;
      positions_[resting.account] -= sign * quantity;
      order.quantity -= quantity;
      resting.quantity -= quantity;
      if (resting.quantity == 0) remove(resting.id);
    }
  }

  void report(const Order& order) {
    std::ostringstream text;
    text << "11=" << order.id << "|55=" << order.symbol << "|44=" << std::fixed << std::setprecision(2)
         << static_cast<double>(order.price) / 100 << "|151=" << order.quantity;
    reports_.push_back(text.str());
    if (reports_.size() > kept_) reports_.pop_front();
  }

  void rest(Order order) {
    Levels& own = levels(order.symbol, order.side);
    const auto level = own.try_emplace(rank(order.side, order.price)).first;
    const auto placed = level->second.insert(level->second.end(), std::move(order));
    places_[placed->id] = {&own, level, placed};
  }

  void remove(const std::string& id) {
    const auto found = places_.find(id);
    if (found == places_.end()) return;
    const auto [own, level, order] = found->second;
    places_.erase(found);
    level->second.erase(order);
    if (level->second.empty()) own->erase(level);
    ++removed_;
  }

  Random random_;
  const uint64_t kept_;
  uint64_t placed_ = 0, removed_ = 0;
  std::map<std::string, Levels[2]> books_;
  std::unordered_map<std::string, Place> places_;
  std::unordered_map<std::string, int64_t> positions_;
  std::deque<std::string> reports_;
};

constexpr Kind kKinds[] = {{"containers", make<Books>}};

}  // namespace

std::span<const Kind> kinds() { return kKinds; }

}  // namespace ccr::writer
