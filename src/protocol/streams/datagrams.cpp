#include "protocol/streams/datagrams.h"

namespace ccr::protocol {
namespace {

constexpr Index kOpenEpoch = UINT64_MAX;

}  // namespace

void Datagrams::add(ByteView data) {
  if (bytes_ + data.size() + kOverhead > kMaxBytes) return void(++dropped_);
  bytes_ += data.size() + kOverhead;
  waiting_.push_back({kOpenEpoch, Bytes(data.begin(), data.end())});
}

void Datagrams::end_epoch(Index index) {
  for (auto one = waiting_.rbegin(); one != waiting_.rend() && one->epoch_end == kOpenEpoch; ++one)
    one->epoch_end = index;
  if (!first_epoch_end_ && !waiting_.empty()) first_epoch_end_ = index;
}

// A term's first release covers all that it has inherited.
void Datagrams::inherit(Datagrams earlier) {
  constexpr Index kInherited = 1;
  if (!earlier.waiting_.empty()) first_epoch_end_ = kInherited;
  for (; !earlier.waiting_.empty(); earlier.waiting_.pop_back())
    waiting_.push_front({kInherited, std::move(earlier.waiting_.back().data)});
  bytes_ += earlier.bytes_;
  dropped_ += earlier.dropped_;
}

bool Datagrams::has_ended_ones() const {
  return !waiting_.empty() && waiting_.front().epoch_end != kOpenEpoch;
}

Datagrams::Waiting Datagrams::take_first() {
  Waiting first = std::move(waiting_.front());
  waiting_.pop_front();
  bytes_ -= first.data.size() + kOverhead;
  return first;
}

bool Datagrams::has_released_any() const {
  return first_epoch_end_ && *first_epoch_end_ <= licence_.released;
}

}  // namespace ccr::protocol
