// Writes the application messages that the matcher sends. It lives on the stack for one callback.
#pragma once

#include "guests/fix/message.h"
#include "guests/matcher/order.h"
#include "guests/matcher/outbox.h"

namespace ccr::matcher {

// Why a request is turned down. The code is an OrdRejReason, or a CxlRejReason in a cancel's reject.
struct Refusal {
  uint64_t code;
  std::string_view text;
};

inline constexpr uint64_t kDuplicateCode = 6;  // these two mean the same in both fields
inline constexpr uint64_t kOtherCode = 99;

class Reports {
 public:
  // `last_id` numbers both orders and executions.
  Reports(Outbox& outbox, uint64_t& last_id) : outbox_(outbox), last_id_(last_id) {}

  // The ExecID of the next report. An order's OrderID is that of the report that accepts it.
  uint64_t next_id() const { return last_id_ + 1; }

  void accepted(const Order& order);
  void traded(const Order& order, Quantity quantity, Price price);
  void expired(const Order& order);  // what an order that cannot rest has left
  void canceled(const Order& order, const fix::Message& request);
  void replaced(const Order& order, const fix::Message& request);
  void status(const Order& order, const fix::Message& request);

  void order_rejected(Session& session, const fix::Message& request, const Refusal& refusal);
  void status_unknown(Session& session, const fix::Message& request);
  void change_rejected(Session& session, const fix::Message& request, const Order* order,
                       const Refusal& refusal);
  void unsupported(Session& session, const fix::Message& request);

 private:
  template <typename Fill>
  void send_about(const Order& order, Fill fill);
  void add_order(fix::Builder& report, const Order& order, char exec_type, std::string_view client_id);
  void send_change(const Order& order, char exec_type, const fix::Message& request);
  void send_without_order(Session& session, const fix::Message& request, char exec_type,
                          const Refusal& refusal);
  void add_execution(fix::Builder& report, char exec_type, OrderStatus status);

  Outbox& outbox_;
  uint64_t& last_id_;
};

}  // namespace ccr::matcher
