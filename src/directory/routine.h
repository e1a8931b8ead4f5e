// When a check is due that only makes up for lost news, or for an etcd that has gone back. A large fleet
// makes it seldom. But no connection outlasts a restore, so after a new one the usual interval holds. No
// lock.
#pragma once

#include "base/time.h"

namespace ccr::directory {

class Etcd;

class Routine {
 public:
  Routine(const Etcd& etcd, Duration usual) : etcd_(etcd), usual_(usual) {}

  bool is_due(Time now) const { return now >= usual_due_ && !is_put_off(now); }
  bool is_put_off(Time now) const;
  void begin(Time now);

 private:
  const Etcd& etcd_;
  const Duration usual_;
  Time usual_due_{};
  Time stretched_due_{};
  uint64_t connections_ = 0;
};

}  // namespace ccr::directory
