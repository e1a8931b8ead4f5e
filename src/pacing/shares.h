// Shares the time of a guest and its log among the connections of one stream that have a backlog. Pure; one
// thread.
//
// What has entered the stream cannot be overtaken, so only about a tenth of a second's work may be in it. The
// backlogs pass in turns, and the turns in bunches. A bunch enters at once, so how far its answers are spread
// is what it has cost, whichever was short: the guest's core, a link or a disk. A long round trip, or another
// gateway's queue, delays all of it alike, and so costs nothing.
//
// A connection has an account only while its short requests are held back, or while the stream is far behind.
// All other input passes freely. journal/pricing-input.md has the measurements.
#pragma once

#include <deque>
#include <optional>
#include <random>
#include <unordered_map>

#include "base/time.h"

namespace ccr::pacing {

class Shares {
 public:
  struct Claim {
    uint64_t connection = 0;
    size_t waiting_bytes = 0;
    bool is_fresh = false;  // all of a read that has just emptied the socket
    bool is_lone = false;   // as for Turns
    size_t window = 0;      // these three are its Ration's
    size_t room = 0;
    bool has_short_requests = false;
  };

  void set_fixed_epoch(Duration length) { fixed_epoch_ = length; }

  // After a takeover from a primary that took its input at this pace. If that was slow, it may have been all
  // that it could do, and the first backlog to arrive must not fill the stream.
  void inherit_pace(double bytes_per_second);

  size_t allow(const Claim& claim);  // at most that much may pass. 0 only while an answer is due
  // Offsets are those of the input stream.
  void on_passed(uint64_t connection, size_t bytes, uint64_t end_offset, Time now);
  void on_answered(uint64_t offset, Time now);

 private:
  // Work is in seconds, and a price is the work for one byte.
  struct Account {
    double price = 0;
    double recent_work = 0;
    double recent_bytes = 0;
    size_t bytes_under_way = 0;
    int idle_looks = 0;  // since it was last held back
  };
  struct Turn {
    uint64_t connection = 0;
    size_t bytes = 0;
    uint64_t end_offset = 0;
    double work = 0;  // as expected
    Time passed{};
  };
  struct Piece {
    size_t bytes = 0;
    uint64_t end_offset = 0;
    Time passed{};
  };

  double bunch() const;
  double turn() const;
  bool skips_turn();
  void charge_turns(uint64_t offset, Time now);
  void learn(const Turn& answered, double work);
  void watch_queue(uint64_t offset, Time now);
  void close_accounts(Time now);

  Duration fixed_epoch_{};
  std::unordered_map<uint64_t, Account> accounts_;
  Time next_look_{};

  std::deque<Turn> under_way_;
  double work_under_way_ = 0;
  double seen_part_ = 1;  // of the time that turns take. Long epochs hide some from their prices
  Time turn_answered_at_{};
  std::minstd_rand dice_;
  bool is_full_ = false;               // until there is room for a whole bunch
  std::optional<Duration> last_wait_;  // of the turn that was answered last, unless none followed it

  std::deque<Piece> unanswered_;  // all input
  size_t unanswered_bytes_ = 0;
  Time answered_at_{};
  Duration round_trip_{};  // without a queue
  double last_gap_ = 0;    // between two answers
  double recent_seconds_ = 0;
  double recent_bytes_ = 0;
  bool is_late_ = false;
  double inherited_price_ = 0;
  std::optional<Time> first_answer_;
  double price_when_behind_ = 0;  // of all input alike; 0 unless the stream is far behind
};

}  // namespace ccr::pacing
