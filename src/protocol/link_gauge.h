// What a primary knows of the queue on its way to one replica and back. When answers are overdue it sends
// pulses, and an echo that comes late shows that the link is full and not cut.
#pragma once

#include "base/bytes.h"
#include "protocol/timing.h"

namespace ccr::protocol {

class LinkGauge {
 public:
  // Each takes the stamp of what was answered.
  void on_ack(Time sent, Time now);
  bool on_echo(Time sent, Time now);          // whether it excuses the silence of the replica's links
  bool on_swamped(uint64_t stamp, Time now);  // the same
  void on_queue_seen(Time now);               // by another copy on this host, while no replica answers
  void on_other_answers() { seems_late_ = false; }
  void on_stored(uint64_t bytes);

  Time pulse_due() const;
  void on_pulse(bool says_queued, Time now);
  // Whether the replica may still be as patient as such a pulse asked it to be.
  bool grants_reprieve() const { return acknowledged_ < reprieved_until_; }

  bool is_full(Time now) const { return now < full_until_; }
  // How long the replica may be silent, given the usual time. It is longer only while a queue
  // keeps the lease from being renewed, so that the workload is not `protected`.
  Duration patience(Duration usual) const;
  uint64_t window_bytes(bool lease_lapsed) const;  // the most that should be unacknowledged

 private:
  void on_answer(Time sent, Time now);

  Time acknowledged_{};  // the latest stamps that came back
  Time echoed_{};
  Time pulsed_{};
  uint64_t swamped_stamp_ = 0;
  Time reprieved_until_{};
  Duration quickest_ = kLease;  // round trip
  Time full_until_{};
  bool too_late_ = false;
  bool seems_late_ = false;
  uint64_t window_bytes_ = kGiB;
};

}  // namespace ccr::protocol
