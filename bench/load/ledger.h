// What the client knows of its orders at one server. It makes the requests, and judges every report
// against them. It assumes that nobody else trades between the prices 10 and 1000.
#pragma once

#include <vector>

#include "base/error.h"
#include "bench/load/messages.h"

namespace ccr::load {

// One cache line: by the time that its answer comes, it has left the cache.
struct alignas(64) Order {
  enum class State : uint8_t { kSent, kLive, kDone };

  Terms terms;
  ClientId first_id = 0;
  ClientId id = 0;  // the latest that the server has accepted
  uint64_t order_id = 0;
  int32_t filled = 0;
  State state = State::kDone;
  uint8_t open_requests = 0;
  bool immediate = false;
  bool changing = false;  // a cancel or replace is on its way
};
static_assert(sizeof(Order) == 64);

class Ledger {
 public:
  explicit Ledger(uint32_t symbols) : balances_(symbols) {}

  // Orders are named by the id of the request that placed them.
  Request place(RequestKind kind, const Terms& terms);
  Request cancel(ClientId first_id);
  Request replace(ClientId first_id, Price price, Quantity quantity);
  Request ask_status(ClientId first_id);

  // Null once the order is done. The pointer lasts until the next place().
  const Order* find(ClientId first_id) const;
  // Starts to fetch the order that any of its ids names, for a find() or check() that comes soon.
  void prefetch(ClientId id) const;
  std::vector<ClientId> resting_orders() const;
  size_t open_orders() const { return orders_.size() - free_slots_.size(); }
  uint64_t fills() const { return fills_; }

  // Takes a report from a session whose oldest unanswered request is `oldest` (null if it has none).
  // Yields whether the report is that request's answer.
  Result<bool> check(uint32_t session, const Report& report, const Request* oldest);
  // Once no order is open: in each symbol, what was bought was also sold, for the same money.
  Result<> check_balances() const;

 private:
  struct Balance {
    Quantity shares = 0;
    int64_t money = 0;
  };

  ClientId next_id(size_t slot);
  Request change(RequestKind kind, ClientId first_id);
  Result<> apply_answer(Order& order, const Report& report, const Request& request);
  Result<> apply_event(Order& order, const Report& report);
  Result<> apply_fill(Order& order, const Report& report);

  std::vector<Order> orders_;
  std::vector<uint32_t> free_slots_;
  std::vector<Balance> balances_;
  uint64_t serial_ = 0;
  uint64_t fills_ = 0;
};

}  // namespace ccr::load
