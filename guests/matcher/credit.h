// How much costly work may be done now. It grows by a fixed amount each millisecond. Each connection has one,
// and the line of those that wait has another.
#pragma once

#include <algorithm>
#include <cstdint>

#include "guests/matcher/store.h"

namespace ccr::matcher {

class Credit {
 public:
  bool may_work(int64_t now_ms) { return balance(now_ms) > 0; }
  bool is_overdrawn(int64_t now_ms) { return balance(now_ms) < -kMostDebt / 2; }
  void charge(int64_t work, int64_t now_ms) { store(balance_, std::max(balance(now_ms) - work, -kMostDebt)); }

 private:
  static constexpr int64_t kWorkPerMs = 2048;  // about 200 reports, or 32 KiB of requests
  static constexpr int64_t kMostSaved = 3 * kWorkPerMs;
  static constexpr int64_t kMostDebt = 16 * kWorkPerMs;

  int64_t balance(int64_t now_ms) {
    if (now_ms > credited_ms_) {
      const int64_t passed_ms = std::min(now_ms - credited_ms_, (kMostSaved + kMostDebt) / kWorkPerMs);
      store(balance_, std::min(balance_ + passed_ms * kWorkPerMs, kMostSaved));
      store(credited_ms_, now_ms);
    }
    return balance_;
  }

  int64_t balance_ = 0;
  int64_t credited_ms_ = 0;
};

}  // namespace ccr::matcher
