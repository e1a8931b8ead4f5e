#include "protocol/streams/datagrams.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Index kOpenEpoch = UINT64_MAX;
constexpr uint64_t kOverhead = 64;

}  // namespace

void Datagrams::add(ByteView data) {
  if (bytes_ + data.size() + kOverhead > kMaxBytes) return void(++dropped_);
  bytes_ += data.size() + kOverhead;
  waiting_.push_back({kOpenEpoch, Bytes(data.begin(), data.end())});
}

void Datagrams::end_epoch(Index index) {
  for (auto one = waiting_.rbegin(); one != waiting_.rend() && one->epoch_end == kOpenEpoch; ++one)
    one->epoch_end = index;
}

size_t Datagrams::sendable(Time now) const {
  if (now >= lease_end_) return 0;
  return std::ranges::upper_bound(waiting_, released_, {}, &Waiting::epoch_end) - waiting_.begin();
}

void Datagrams::pop() {
  bytes_ -= waiting_.front().data.size() + kOverhead;
  waiting_.pop_front();
}

}  // namespace ccr::protocol
