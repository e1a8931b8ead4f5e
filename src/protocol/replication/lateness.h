// How long one replica has kept replies waiting that all the others would let go, and how long it may (L1).
// The threshold follows what is usual for it: journal/quick-lagging.md has the measurements.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/timing.h"

namespace ccr::protocol {

inline constexpr Duration kLeastLateness = 10ms;
inline constexpr Duration kExcusedLateness = 100ms;

// No link that counts as protection needs longer for those bytes.
Duration allowance_for(uint64_t bytes);

class Lateness {
 public:
  void begin(uint64_t lacked_bytes, Time now);  // unless a wait is under way
  void end(Time now);                           // the replica has answered, so such a wait is usual
  void cancel() { began_.reset(); }
  void on_stored(Time now);
  void on_own_stall(Duration stall, Time now);  // of the primary, and so perhaps of the whole machine
  void on_stepped_aside();
  void excuse_delays(bool are_excused) { are_excused_ = are_excused; }  // it may wait for a core

  // Once in doubt, its host is asked whether that runs.
  bool take_knock(Time now);
  void on_host_runs(Time knocked) { host_ran_ = std::max(host_ran_, knocked); }
  bool does_host_run() const { return began_ && host_ran_ >= *began_; }

  Duration threshold() const { return are_excused_ ? std::max(threshold_, kExcusedLateness) : threshold_; }
  Time doubted_at() const { return when_it_reaches(threshold() / 2); }
  Time stored_at() const { return stored_; }
  bool is_known() const;                      // it has been watched for long enough, and is not always slow
  Time when_it_reaches(Duration wait) const;  // Time::max() if nothing waits for it

 private:
  std::optional<Time> began_;  // after the allowance for its bytes
  Duration threshold_ = kLeastLateness;
  Time stored_{};
  Time knocked_{};
  Time host_ran_{};
  Duration watched_{};
  bool are_excused_ = false;
};

}  // namespace ccr::protocol
