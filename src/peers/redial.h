// When a lost link may be dialed again: at once while its peer may only be restarting, and then seldom.
#pragma once

#include "base/time.h"

namespace ccr::peers {

class Redial {
 public:
  bool is_due(Time now) const { return now >= due_; }
  void on_open() { failures_ = 0; }
  void on_lost(Time now) { due_ = now + (++failures_ < kQuickRedials ? 2ms : 100ms); }

 private:
  static constexpr int kQuickRedials = 20;

  Time due_{};
  int failures_ = 0;
};

}  // namespace ccr::peers
