// Fetches numbered things side by side, and hands them out in order. One thread calls it.
#pragma once

#include <deque>
#include <functional>

#include "base/thread.h"

namespace ccr::archive {

template <typename T>
class Prefetcher {
 public:
  using Fetch = std::function<Result<T>(uint64_t)>;

  Prefetcher(uint64_t first, uint64_t end, Fetch fetch) : next_(first), end_(end), fetch_(std::move(fetch)) {}

  bool has_ended() const { return ahead_.empty() && next_ >= end_; }

  Result<T> next() {
    CCR_CHECK(!has_ended());
    for (; next_ < end_ && ahead_.size() < kMostAhead; ++next_)
      ahead_.push_back(CCR_TRY(start_async(std::bind_front(fetch_, next_))));
    Result<T> fetched = ahead_.front().get();
    ahead_.pop_front();
    return fetched;
  }

 private:
  static constexpr size_t kMostAhead = 16;

  uint64_t next_;
  uint64_t end_;
  Fetch fetch_;
  std::deque<std::future<Result<T>>> ahead_;
};

}  // namespace ccr::archive
