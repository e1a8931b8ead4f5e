// What a primary's guest has published in one term, until its host takes that over. Like a reply, a datagram
// waits for its epoch's release, and leaves only within the lease. No replica has it.
#pragma once

#include <deque>

#include "base/datagram.h"
#include "protocol/record/record.h"

namespace ccr::protocol {

class Datagrams {
 public:
  static constexpr uint64_t kMaxBytes = 64 * kMiB;  // later ones are dropped
  static constexpr uint64_t kOverhead = 64;         // of each

  struct Waiting {
    Index epoch_end;
    Bytes data;
  };
  // Which may leave, and when. No earlier term publishes from `from` on, and no later one before `until`.
  struct Licence {
    Index released = 0;
    Time from{};
    Time until{};
  };

  void add(ByteView data);  // of the open epoch
  void end_epoch(Index index);
  void inherit(Datagrams earlier);  // of the programs that made this term's image. They go first
  void set_licence(const Licence& licence) { licence_ = licence; }

  const Licence& licence() const { return licence_; }
  bool has_ended_ones() const;
  Waiting take_first();  // of those
  uint64_t take_dropped() { return std::exchange(dropped_, 0); }
  bool has_had_any() const { return first_epoch_end_.has_value(); }
  bool has_released_any() const;

 private:
  std::deque<Waiting> waiting_;
  uint64_t bytes_ = 0;
  uint64_t dropped_ = 0;
  std::optional<Index> first_epoch_end_;
  Licence licence_;
};

}  // namespace ccr::protocol
