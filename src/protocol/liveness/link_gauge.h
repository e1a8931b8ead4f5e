// What a primary knows of the queue on its way to one replica and back. Once an answer is overdue it sends
// pulses, and an echo that comes late shows that the link is full and not cut.
#pragma once

#include "protocol/liveness/strain.h"
#include "protocol/messages.h"

namespace ccr::protocol {

inline constexpr uint64_t kLeastWindowBytes = 8 * kKiB;

class LinkGauge {
 public:
  void on_sent(Time stamp);
  void on_ack(Time sent, Time now);   // `sent` is the stamp that came back
  bool on_pulse(const Pulse& pulse);  // whether it excuses the silence of the replica's links
  void on_stored(uint64_t bytes);
  void rest_until(Time time) { sent_ = acknowledged_ = time - 1ns; }  // no answer is owed before then
  void on_late(Time now);  // an echo was, or heartbeats for another copy on this host are

  Time pulse_due(bool awaits_entries) const;
  Pulse take_pulse(const Heartbeat& heartbeat, bool lease_lapsed, Time now);

  // It ends only with an answer over the links, since TCP may back off for long after a queue has drained.
  bool is_strained() const { return strain_.lasts_at(acknowledged_); }
  Duration silence(Time heard, Time now) const { return strain_.silence(heard, now); }

  // These buy no patience. They only slow the flow, or show in the status.
  bool has_queue(Time now) const { return now < queued_until_; }  // perhaps one that the lease survives
  bool is_jammed() const { return is_late_; }
  bool is_full(Time now) const { return is_strained() || has_queue(now); }
  bool has_stopped(Time now) const { return is_strained() || now - kUsualDelay >= expected(); }
  uint64_t window_bytes(bool lease_lapsed, Time now) const;  // the most that should be unacknowledged

  Duration round_trip() const { return quickest_ < kLease ? quickest_ : 0ns; }  // 0 until it is known
  Time sent() const { return sent_; }
  Time acknowledged() const { return acknowledged_; }
  Time expected() const;  // when the next answer is overdue, by the usual round trip

 private:
  void on_punctual(Time now);

  Time acknowledged_{};  // the latest stamps that came back
  Time echoed_{};
  uint64_t swamped_stamp_ = 0;
  Time sent_{};
  Time awaited_{};  // no unanswered stamp is older
  Time pulsed_{};
  Time lapsed_{};               // the lease, at a pulse
  Duration quickest_ = kLease;  // round trip
  Duration latest_{};
  Duration usual_ = kLease / 2;

  Strain strain_;
  bool is_late_ = false;    // the queue that caused it has not drained yet
  bool is_narrow_ = false;  // that queue was deep, or came before the window had grown back
  Time queued_until_{};
  Time quiet_until_{};
  uint64_t window_bytes_ = 16 * kKiB;
};

}  // namespace ccr::protocol
