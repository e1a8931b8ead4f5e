// What a primary's guest has published. Like a reply, a datagram waits for its epoch's release, and leaves
// only within the lease. But no replica has it, so those that wait are dropped with their primary.
#pragma once

#include <deque>

#include "base/datagram.h"
#include "protocol/record/record.h"

namespace ccr::protocol {

class Datagrams {
 public:
  static constexpr uint64_t kMaxBytes = 64 * kMiB;  // later ones are dropped

  void add(ByteView data);  // of the open epoch
  void end_epoch(Index index);
  void set_released(Index index, Time lease_end) {
    released_ = index;
    lease_end_ = lease_end;
  }

  size_t sendable(Time now) const;  // how many of the first
  Datagram at(size_t place) const { return Datagram::read(waiting_[place].data); }
  void pop();
  uint64_t dropped() const { return dropped_; }

 private:
  struct Waiting {
    Index epoch_end;
    Bytes data;
  };

  std::deque<Waiting> waiting_;
  uint64_t bytes_ = 0;
  uint64_t dropped_ = 0;
  Index released_ = 0;
  Time lease_end_{};
};

}  // namespace ccr::protocol
