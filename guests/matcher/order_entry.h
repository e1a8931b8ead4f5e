// Turns a session's valid application messages into changes to the market, or refuses them. It lives on the
// stack for one callback.
#pragma once

#include <optional>

#include "guests/fix/message.h"
#include "guests/matcher/market.h"

namespace ccr::matcher {

inline constexpr Quantity kMaxQuantity = 1'000'000'000;
inline constexpr Price kMaxPrice = 1'000'000'000 * fix::kPriceScale;

class OrderEntry {
 public:
  OrderEntry(Market& market, Outbox& outbox, Session& session)
      : market_(market), reports_(outbox, market.last_id), session_(session) {}

  // Takes any message, valid or not.
  void prefetch(const fix::Message& request, Prefetch step) const;

  void handle(const fix::Message& request);

 private:
  using Verdict = std::optional<Refusal>;

  Verdict enter(const fix::Message& request, Order* namesake);
  Verdict change(const fix::Message& request, Order* order, Order* namesake);
  Verdict replace(const fix::Message& request, Order& order, Order* namesake);
  Verdict read_terms(const fix::Message& request, Terms& terms) const;
  std::optional<Symbol> read_symbol(const fix::Message& request) const;

  Market& market_;
  Reports reports_;
  Session& session_;
};

}  // namespace ccr::matcher
