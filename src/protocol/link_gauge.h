// What a primary knows of the queue on its way to one replica and back. When answers are overdue it sends
// pulses, and an echo that comes late shows that the link is full and not cut.
//
// A link is *full* for a while after any sign of a queue, *late* while that queue is too long for the lease,
// and *jammed* then and for a while after if that lasted. Arrears tells whether it is also *slow*.
#pragma once

#include <optional>

#include "protocol/messages.h"
#include "protocol/timing.h"

namespace ccr::protocol {

inline constexpr uint64_t kLeastWindowBytes = 8 * kKiB;

class LinkGauge {
 public:
  void on_sent(Time stamp);
  void on_ack(Time sent, Time now);             // `sent` is the stamp that came back
  bool on_pulse(const Pulse& pulse, Time now);  // whether it excuses the silence of the replica's links
  void on_stored(uint64_t bytes);
  void on_queue_seen(Time now);  // by another copy on this host, while no replica answers
  void on_other_answers() { seems_late_ = false; }

  Time pulse_due(Time now) const;
  Pulse take_pulse(const Heartbeat& heartbeat, bool lease_lapsed, Time now);
  // Whether the replica may still be as patient as a pulse asked it to be.
  bool grants_reprieve() const { return acknowledged_ < reprieved_until_; }

  // The first only slows the flow. The second buys patience, so the workload is not `protected` meanwhile.
  bool is_full(Time now) const { return now < full_until_; }
  bool is_jammed(Time now) const { return is_late() || now < jammed_until_; }
  bool has_queue(Time now) const { return now < queued_until_; }  // an echo has just shown one
  bool is_late() const { return late_since_ || seems_late_; }     // the jam has not drained yet
  Duration overdue(Time now) const;  // by how much the next answer is, against the usual round trip
  Time sent() const { return sent_; }
  Time acknowledged() const { return acknowledged_; }
  Duration patience(Duration usual, Time now) const { return is_jammed(now) ? usual + kReprieve : usual; }
  uint64_t window_bytes(bool lease_lapsed, Time now) const;  // the most that should be unacknowledged

 private:
  void on_answer(Time sent, Time now);

  Time acknowledged_{};  // the latest stamps that came back
  Time echoed_{};
  uint64_t swamped_stamp_ = 0;
  Time sent_{};
  Time awaited_{};  // no unanswered stamp is older
  Time pulsed_{};
  Time reprieved_until_{};
  Duration quickest_ = kLease;  // round trip
  Duration usual_ = kLease / 2;

  Time full_until_{};
  Time queued_until_{};
  std::optional<Time> late_since_;  // answers have come too late for the lease
  bool seems_late_ = false;
  Time jammed_until_{};  // and they did so for longer than one stall of the replica could explain
  Time quiet_until_{};
  uint64_t window_bytes_ = 16 * kKiB;
};

}  // namespace ccr::protocol
