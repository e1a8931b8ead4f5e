// Decides how much of a connection's waiting input a gateway passes on now. Pure; one thread.
//
// Connections whose input asks for much output take turns, a few at a time. The turns are short while the
// workload has other clients to serve, and otherwise long enough to keep the guest busy.
#pragma once

#include <deque>

#include "base/time.h"
#include "pacing/ration.h"

namespace ccr::pacing {

class Turns {
 public:
  // A client with this much unread gets no more turns, unless it has not read for kDeafAfter.
  static constexpr size_t kBehindBytes = 256 * kKiB;
  static constexpr Duration kDeafAfter = 1s;

  struct Claim {
    uint64_t connection = 0;
    size_t waiting_bytes = 0;
    bool is_whole = false;    // all of one read, which emptied the socket
    size_t unread_bytes = 0;  // that it has asked for
    bool is_over_limit = false;
    Time last_read{};  // when the client last took output
  };

  explicit Turns(Duration fixed_epoch) { set_fixed_epoch(fixed_epoch); }
  void set_fixed_epoch(Duration length) { scale_ = 1 + length / 2ms; }

  // Whatever it costs, there is no telling whether it could be split. It may also be a heartbeat.
  static bool is_lone(const Claim& claim, const Ration& ration);
  // The caller must pass exactly the bytes returned, which then begin at `offset` in the input stream.
  size_t grant(const Claim& claim, const Ration& ration, uint64_t offset, Time now);
  void on_answered(uint64_t offset);
  void on_other_traffic(Time now) { note_traffic(0, now); }  // at another gateway

 private:
  struct Turn {
    uint64_t offset = 0;  // where it begins
    size_t bytes = 0;
  };

  void note_traffic(uint64_t connection, Time now);
  size_t take_turn(const Claim& claim, const Ration& ration, uint64_t offset, Time now);
  bool may_feed_deaf(const Claim& claim, Time now);

  int64_t scale_ = 1;  // long epochs need long turns
  std::deque<Turn> under_way_;
  uint64_t bytes_under_way_ = 0;
  uint64_t answered_ = UINT64_MAX;  // the offset, once it is known
  uint64_t last_served_ = 0;        // without a turn
  Time last_served_at_{};
  Time another_served_at_{};
  uint64_t deaf_ = 0;
  Time deaf_seen_{};
};

}  // namespace ccr::pacing
