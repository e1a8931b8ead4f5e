// Writes the application messages that the matcher sends. It lives on the stack for one callback.
#pragma once

#include "guests/fix/message.h"
#include "guests/matcher/execution.h"
#include "guests/matcher/outbox.h"

namespace ccr::matcher {

// Why a request is turned down. The code is an OrdRejReason, or a CxlRejReason in a cancel's reject.
struct Refusal {
  uint64_t code;
  std::string_view text;
};

inline constexpr uint64_t kDuplicateCode = 6;  // these two mean the same in both fields
inline constexpr uint64_t kOtherCode = 99;
inline constexpr Refusal kDuplicate{kDuplicateCode, "Duplicate ClOrdID"};

class Reports {
 public:
  // `last_id` numbers both orders and executions.
  Reports(Outbox& outbox, uint64_t& last_id) : outbox_(outbox), last_id_(last_id) {}

  // The ExecID of the next report. An order's OrderID is that of the report that accepts it.
  uint64_t next_id() const { return last_id_ + 1; }
  uint64_t take_id();

  void accepted(const Order& order);
  void traded(Fill& fill) { outbox_.send_fill(fill); }
  void expired(const Order& order, std::string_view why = {});  // it is canceled unasked
  void canceled(const Order& order, const fix::Message& request);
  void replaced(const Order& order, const fix::Message& request);
  void status(const Order& order, const fix::Message& request);

  void order_rejected(Session& session, const fix::Message& request, const Refusal& refusal);
  void duplicate(const Order& namesake, const fix::Message& request);
  void may_be_duplicate(Session& session, const fix::Message& request);
  void from_before_reset(Session& session, const fix::Message& request);
  void status_unknown(Session& session, const fix::Message& request);
  void change_rejected(Session& session, const fix::Message& request, const Order* order,
                       const Refusal& refusal);
  void lacks_price(Session& session, const fix::Message& request);
  void unsupported(Session& session, const fix::Message& request);

 private:
  void send_about(const Order& order, char exec_type, std::string_view text = {});
  void add_order(fix::Builder& report, const Order& order, char exec_type, std::string_view client_id);
  void reject_business(Session& session, const fix::Message& request, const Refusal& refusal);
  void send_change(const Order& order, char exec_type, const fix::Message& request);
  void send_without_order(Session& session, const fix::Message& request, char exec_type,
                          const Refusal& refusal);
  Execution next_execution(char exec_type);

  Outbox& outbox_;
  uint64_t& last_id_;
};

}  // namespace ccr::matcher
