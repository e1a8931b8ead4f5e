#include "net/ramp.h"

#include <algorithm>

#include "base/bytes.h"
#include "net/socket.h"

namespace ccr::net {
namespace {

constexpr Duration kQueueTime = 20ms;
constexpr uint64_t kLeastBytes = 8 * kKiB;
constexpr uint64_t kLeastSegments = 2;       // a lone one may be acknowledged 40 ms late
constexpr uint64_t kFastBytes = 256 * kKiB;  // from there on, the receiver's credit finds the rate

}  // namespace

size_t Ramp::room(int socket, Time now) {
  if (is_fast_) return SIZE_MAX;
  const Delivery delivery = delivery_of(socket);
  samples_.push_back({now, delivery.acknowledged_bytes});
  const Time since = now - kQueueTime - 2 * delivery.quickest_round_trip;
  while (samples_.size() > 1 && samples_[1].time <= since) samples_.pop_front();
  const uint64_t carried = delivery.acknowledged_bytes - samples_.front().acknowledged_bytes;
  is_fast_ = carried >= kFastBytes;
  const uint64_t most = std::max({carried, kLeastBytes, kLeastSegments * delivery.segment_bytes});
  return most - std::min(most, delivery.outstanding_bytes);
}

}  // namespace ccr::net
