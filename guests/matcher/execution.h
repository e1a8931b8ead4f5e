// The fields of an ExecutionReport that describe an order. Pure functions.
#pragma once

#include "guests/fix/builder.h"
#include "guests/matcher/fill.h"

namespace ccr::matcher {

namespace exec_type {
enum : char { kNew = '0', kCanceled = '4', kReplaced = '5', kRejected = '8', kTrade = 'F', kStatus = 'I' };
}

struct Execution {
  char type;
  uint64_t id;
};

void add_execution(fix::Builder& report, Execution execution, OrderStatus status);
void add_order(fix::Builder& report, const Order& order, const Standing& standing, Execution execution,
               std::string_view client_id);
void add_fill(fix::Builder& report, const Fill& fill);

}  // namespace ccr::matcher
