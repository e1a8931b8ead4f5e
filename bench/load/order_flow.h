// Chooses one server's requests: about 45% new orders, 42% cancels, 10% replaces and 3% takes.
// Every order is given a lifetime and is cancelled at its end, so the number that rest stays level.
// Lifetimes count requests, not time, so the mix is the same in a burst and in a closed loop.
#pragma once

#include <optional>
#include <vector>

#include "bench/load/ledger.h"
#include "bench/load/random.h"
#include "bench/load/settings.h"

namespace ccr::load {

class OrderFlow {
 public:
  // The ledger outlives this.
  OrderFlow(const Settings& settings, Ledger& ledger, Random random);

  Request next();

 private:
  struct Expiry {
    uint64_t due;
    ClientId order;
    bool operator>(const Expiry& other) const { return due > other.due; }
  };

  std::optional<Request> cancel_expired();
  void pop_expiry();
  Request place(double lifetime_seconds);
  Request replace(const Order& order);
  Request take(const Order& order);
  const Order* pick_resting();
  void expire_after(double seconds, ClientId order);
  Terms draw_terms(uint32_t symbol, Side side);
  Price draw_price(uint32_t symbol, Side side);

  Ledger& ledger_;
  Random random_;
  double rate_;
  Skew symbols_;
  Skew sessions_;
  Skew accounts_;
  uint64_t opening_orders_;
  uint64_t requests_ = 0;
  std::vector<Expiry> expiries_;  // a heap; the order of an entry may have traded away
};

}  // namespace ccr::load
