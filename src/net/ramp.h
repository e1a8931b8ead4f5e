// Keeps a bulk sender from filling the queue of a slow link, where heartbeats would wait behind it. TCP fills
// any queue. So until a link has shown itself fast, little more is in flight than it carries in 20 ms.
#pragma once

#include <deque>

#include "base/time.h"

namespace ccr::net {

class Ramp {
 public:
  size_t room(int socket, Time now);         // how many bytes the socket may be given now
  bool is_over() const { return is_fast_; }  // for good

 private:
  struct Sample {
    Time time;
    uint64_t acknowledged_bytes;
  };

  std::deque<Sample> samples_;
  bool is_fast_ = false;
};

}  // namespace ccr::net
