// The signs that a primary is behind a full link. Such a link delivers in fits, and a silence of the usual
// length then says nothing about the primary.
#pragma once

#include <optional>

#include "protocol/messages.h"
#include "protocol/timing.h"

namespace ccr::protocol {

class Congestion {
 public:
  void on_heartbeat(const Heartbeat& heartbeat, Time now);
  void on_link_clear() { peak_delay_ = delay_; }
  void on_queue_seen(Time now);                    // by another copy on this host
  void on_queued_pulse(uint64_t stamp, Time now);  // the primary has seen a queue, perhaps on the way back
  // Call now and then during a silence. A primary whose acknowledgements stand in a queue can send nothing
  // new, but its machine repeats the old. That of a dead or frozen one does not.
  bool on_silence(uint64_t arrived_packets);  // whether more have come

  void forgive(Duration stall) { last_received_ += stall; }

  Duration delay() const { return delay_; }
  bool is_stuck() const { return stuck_; }
  bool is_late() const { return delay_ > kLeaseOutwait; }
  Duration patience() const;  // how long a silence must last, if the witness hears nothing either
  // To be added to any such time. It is 0 unless the primary asked for it, its heartbeats have been too late
  // for so long that it had no lease at the last, or that one was 300 ms late.
  Duration reprieve() const;

 private:
  std::optional<Time> last_sent_;  // by the primary's clock
  Time punctual_{};                // the same, of the last that was in time for the lease
  Time last_received_{};
  Duration delay_{};  // of the last heartbeat, beyond the quickest of late
  Duration peak_delay_{};
  Time peaked_{};
  Time reprieved_until_{};  // by the primary's clock

  bool stuck_ = false;               // then the packets are heartbeats, and count as silence
  std::optional<uint64_t> packets_;  // when last counted in this silence
  bool still_sends_ = false;
};

}  // namespace ccr::protocol
