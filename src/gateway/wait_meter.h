// How long one workload's input waits, as its gateway sees it: from the read until its replies are released.
// It notes one time for each batch. No I/O; one thread.
#pragma once

#include <deque>
#include <optional>

#include "base/recent.h"
#include "protocol/messages.h"

namespace ccr::gateway {

class WaitMeter {
 public:
  // The input stream at the end of one turn of the loop.
  struct Turn {
    uint64_t released = 0;
    uint64_t read = 0;
    std::optional<Time> unread_since;  // the longest that any client has had input left to take
    bool window_full = false;          // that input waits for answers, and not for the gateway
  };

  void on_turn(const Turn& turn, Time began, Time now);
  void start_over();  // the stream's offsets begin again

  std::optional<Time> oldest() const;       // since when input has waited, read or not
  std::optional<Time> oldest_read() const;  // when the oldest that has no answer yet was read
  // A few times a second while there is news, and otherwise seldom.
  std::optional<protocol::Waits> take_report(Time now);
  void hurry_report() { reported_ = {}; }

 private:
  struct Batch {
    uint64_t end;
    Time read_at;
  };

  std::deque<Batch> batches_;
  Turn last_;
  RecentDurations replies_;

  // Since the last report.
  Duration longest_{};
  Duration longest_behind_{};
  bool was_full_ = false;
  Time reported_{};
  bool reported_news_ = false;
};

}  // namespace ccr::gateway
