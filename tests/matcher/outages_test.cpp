// Seeded trading by engines whose connections break, on a small history and a heap that fills. Each engine
// follows FIX, and must end up with every fill of every order, and with no order twice.
#include <fmt/format.h>

#include <deque>
#include <random>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

class Engine {
 public:
  Engine(Venue& venue, const std::string& name) : trader_(venue, name) { log_on(false); }

  // What it has not read is lost.
  void drop() {
    trader_.disconnect();
    unread_.clear();
    is_up = false;
  }

  void log_out() {
    trader_.send("35=5");
    drop();
  }

  void log_on(bool resets) {
    trader_.reconnect();
    is_up = true;
    asked_up_to_ = 0;
    if (resets) trader_.next_sequence = next_in_ = 1;
    keep(trader_.log_on(resets ? "108=30|141=Y" : "108=30"));
  }

  void request(const std::string& fields) { keep(trader_.request(fields)); }

  void read(size_t most) {
    keep(trader_.replies());
    for (; most > 0 && !unread_.empty(); --most) {
      const Fields message = std::move(unread_.front());
      unread_.pop_front();
      take(message);
    }
  }

  // Buys less sells, once each order's fills are seen to be whole.
  int64_t net_shares() const {
    int64_t net = 0;
    std::map<std::string, std::pair<int64_t, int64_t>> sum_and_total;  // by OrderID
    for (const auto& [id, fill] : fills_) {
      const int64_t shares = std::stoll(fill.at(32));
      net += fill.at(54) == "1" ? shares : -shares;
      auto& [sum, total] = sum_and_total[fill.at(37)];
      sum += shares;
      total = std::max<int64_t>(total, std::stoll(fill.at(14)));
    }
    for (const auto& [id, shares] : sum_and_total) EXPECT_EQ(shares.first, shares.second) << "order " << id;
    return net;
  }

  size_t fills() const { return fills_.size(); }

  bool is_up = false;
  std::vector<std::string> orders;  // their fields; the place is the ClOrdID
  size_t refusals = 0;

 private:
  void keep(Replies replies) { std::ranges::move(replies, std::back_inserter(unread_)); }

  void take(const Fields& message) {
    const uint64_t sequence = std::stoull(message.at(34));
    if (sequence > next_in_ && next_in_ > asked_up_to_) {
      asked_up_to_ = sequence;
      keep(trader_.send(fmt::format("35=2|7={}|16=0", next_in_)));
    }
    if (sequence != next_in_) return;
    next_in_ = message.at(35) == "4" ? std::stoull(message.at(36)) : sequence + 1;
    ASSERT_THAT(message.at(35), ::testing::Not(::testing::AnyOf("2", "3", "5")));
    if (message.at(35) == "1") keep(trader_.send("35=0|112=" + message.at(112)));
    if (has_fields(message, "58=Out of memory")) ++refusals;
    if (has_fields(message, "150=F")) fills_.try_emplace(message.at(17), message);
    if (has_fields(message, "150=F") || has_fields(message, "150=0")) {
      EXPECT_EQ(order_ids_.try_emplace(message.at(11), message.at(37)).first->second, message.at(37));
    }
  }

  Trader trader_;
  std::deque<Fields> unread_;
  uint64_t next_in_ = 1;
  uint64_t asked_up_to_ = 0;
  std::map<std::string, Fields> fills_;           // by ExecID
  std::map<std::string, std::string> order_ids_;  // by ClOrdID
};

void act(Engine& engine, std::mt19937_64& random) {
  const size_t name = engine.orders.size();
  const size_t earlier = name - 1 - random() % std::clamp<size_t>(name, 1, 300);
  const uint64_t choice = name == 0 ? 9 : random() % 10;
  if (choice == 0) return engine.request(fmt::format("97=Y|{}|35=D|11={}", engine.orders[earlier], earlier));
  if (choice == 1) {
    engine.orders.push_back(engine.orders[earlier]);
    return engine.request(fmt::format("{}|35=G|11={}|41={}", engine.orders[name], name, earlier));
  }
  if (choice == 2) {
    return engine.request(fmt::format("35=F|11=x|41={}|55=S0|54={}", earlier, 1 + random() % 2));
  }
  const std::string route = random() % 4 == 0 ? "50=" + std::string(1 + random() % 250, 'd') + "|" : "";
  const uint64_t side = 1 + random() % 2;
  const std::array<uint64_t, 3> draws{random() % 500, 1 + random() % 9, 100 + 100 * side + random() % 300};
  engine.orders.push_back(
      fmt::format("{}1=A{}|55=S0|54={}|38={}|40=2|44={}", route, draws[0], side, draws[1], draws[2]));
  engine.request(fmt::format("{}|35=D|11={}", engine.orders[name], name));
}

void trade_through_outages(uint64_t seed, bool heap_is_small) {
  SCOPED_TRACE(seed);
  std::mt19937_64 random(seed);
  Venue venue({.history_bytes = 64 << 10});
  std::deque<Engine> engines;
  while (engines.size() < 4) engines.emplace_back(venue, fmt::format("T{}", engines.size()));
  if (heap_is_small) chunks_left = 3;

  for (int step = 1; step <= 12'000; ++step) {
    Engine& engine = engines[random() % engines.size()];
    if (!engine.is_up) {
      if (random() % 100 == 0) engine.log_on(random() % 3 == 0);
    } else if (random() % 200 == 0) {
      engine.drop();
    } else if (random() % 2000 == 0) {
      engine.log_out();
    } else {
      act(engine, random);
      engine.read(random() % 12);
    }
    venue.run_for(1ms);
    if (!heap_is_small && step % 997 == 0) venue.upgrade();
  }

  for (int round = 0; round < 300; ++round) {
    for (Engine& engine : engines) engine.is_up ? engine.read(SIZE_MAX) : engine.log_on(false);
    venue.run_for(200ms);
  }
  int64_t net_shares = 0;
  size_t refusals = 0;
  for (const Engine& engine : engines) {
    EXPECT_GT(engine.fills(), 200);
    net_shares += engine.net_shares();
    refusals += engine.refusals;
  }
  EXPECT_EQ(net_shares, 0);
  EXPECT_EQ(refusals > 0, heap_is_small);
}

TEST(Outages, LoseNoFillAndRepeatNoOrder) {
  for (uint64_t seed = 0; seed < 6; ++seed) trade_through_outages(seed, seed % 2 == 1);
}

}  // namespace
}  // namespace ccr::testing
