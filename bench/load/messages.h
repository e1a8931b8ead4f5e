// Requests and reports as the load client thinks of them, apart from their FIX encoding.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace ccr::load {

using Price = int64_t;  // in ten-thousandths
using Quantity = int64_t;
using ClientId = uint64_t;  // a ClOrdID

enum class Side : char { kBuy = '1', kSell = '2' };

// A take is an IOC order, priced to trade.
enum class RequestKind : uint8_t { kNew, kCancel, kReplace, kTake, kStatus };
inline constexpr size_t kRequestKinds = 5;

struct Terms {
  uint32_t session = 0;
  uint32_t symbol = 0;
  uint32_t account = 0;
  Side side = Side::kBuy;
  Price price = 0;
  Quantity quantity = 0;
};

struct Request {
  RequestKind kind = RequestKind::kNew;
  ClientId id = 0;
  ClientId original_id = 0;  // of a cancel or replace
  Terms terms;
  Time intended;
  uint64_t sequence = 0;  // given by its session
};

// The values of ExecType, and one more for an OrderCancelReject.
enum class ReportKind : char {
  kNew = '0',
  kCanceled = '4',
  kReplaced = '5',
  kTrade = 'F',
  kStatus = 'I',
  kCancelRejected = 'x',
};

enum class OrderStatus : char { kNew = '0', kPartlyFilled = '1', kFilled = '2', kCanceled = '4' };

struct Report {
  ReportKind kind = ReportKind::kNew;
  ClientId id = 0;
  ClientId original_id = 0;
  uint64_t order_id = 0;  // a hash of the server's OrderID
  OrderStatus status = OrderStatus::kNew;
  uint32_t symbol = 0;
  Side side = Side::kBuy;
  Quantity filled = 0;
  Quantity leaves = 0;
  Quantity last_quantity = 0;
  Price last_price = 0;
};

}  // namespace ccr::load
