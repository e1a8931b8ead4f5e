// What a successor does for a peer that would otherwise wait on a timer of its own, which may have backed off
// for minutes (T5).
#include <algorithm>

#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {
namespace {

constexpr Duration kHastenAfter = 100ms;  // what a filter has kept is back by then
constexpr Duration kHastenInterval = 50ms;
constexpr int kQuickLooks = 40;  // each undoes one backoff. The later ones are a second apart
constexpr int kLooksWithHeldAck = 16;
constexpr int kMostLooks = kQuickLooks + 125;
constexpr Duration kLongestRoundTrip = 500ms;  // a later answer more likely means that probes were lost

}  // namespace

// Linux joins what is unacknowledged into one segment when it resends. After an ACK for a part of that, it
// neither resends nor heeds ICMP errors until its timer has run out. So the peer is hastened first.
void Connection::hold_last_ack() {
  holds_ack_ = true;
  held_ack_ = gate_->ack_limit;
  CCR_SHARED(gate_->sent_ack) = earlier_acks_.back();
  CCR_SHARED(gate_->ack_limit) = earlier_acks_.back();
}

void Connection::end_hold() {
  if (!std::exchange(holds_ack_, false)) return;
  CCR_SHARED(gate_->ack_limit) = held_ack_;
  set_limits();
  line_up(Commons::kToFlush);
}

// What an earlier owner has let the peer send, it may send again, whatever the budget says.
void Connection::on_heard_again() {
  const uint64_t flight_end = std::max(sent_when_heard_ - urgent_.count(), arrived()) + (1 << kOwnScale);
  edge_ = std::max(edge_, std::min(flight_end, released_.consumed + kWindow));
  tell_window();
  line_up(Commons::kToOpen);
  arrived_before_ = round_end_ = arrived();
  round_trip_ = std::min<Duration>(commons_.now - first_probed_, kLongestRoundTrip);
  if (commons_.is_gathering) next_round_by_ = std::max(next_round_by_, commons_.now + 2 * round_trip_);
  watch_at(next_look_at_resending_ = commons_.now + kHastenAfter);
  if (!owes_input()) end_hold();
}

// The peer may wait at a shut window, and takes none from a probe, whose number is old.
void Connection::tell_window() {
  CCR_SHARED(gate_->sent_edge) = CCR_SHARED(gate_->sent_ack);
  line_up(Commons::kToFlush);
}

bool Connection::owes_input() const {
  return next_look_at_resending_ != Time::max() && !has_input_ended() &&
         arrived() + urgent_.count() < sent_when_heard_;
}

// Linux heeds only an error that quotes its oldest byte, which after a rollback lies beyond the hole. A peer
// with IP_RECVERR sees a call fail.
void Connection::hasten() {
  const uint32_t hole = holds_ack_ ? held_ack_ : CCR_SHARED(gate_->sent_ack);
  commons_.kernel.send_unreachable(tuple(), hole);
  const uint32_t beyond = CCR_SHARED(gate_->excess_ack);
  if (awaits_resent_input_ && beyond != 0 && is_after(beyond, hole))
    commons_.kernel.send_unreachable(tuple(), beyond);
  if (!holds_ack_) return;
  for (const uint32_t ack : earlier_acks_) commons_.kernel.send_unreachable(tuple(), ack);
}

Time Connection::follow_resending() {
  if (commons_.now < next_look_at_resending_) return next_look_at_resending_;
  if (!socket_ || is_over(phase())) return next_look_at_resending_ = Time::max();
  const bool stands_still = std::exchange(arrived_before_, arrived()) == arrived();
  const bool is_first = looks_at_resending_ == 0;
  if (is_first && stands_still) tell_window();  // once more, since nothing shows its loss
  if (!owes_input() || !stands_still || looks_at_resending_ >= kLooksWithHeldAck) end_hold();
  if (!owes_input() || looks_at_resending_ == kMostLooks) return next_look_at_resending_ = Time::max();
  if (stands_still || is_first) {
    ++looks_at_resending_;
    if (!is_first) send_ack();  // a peer that has gone since it answered says so with a reset
    hasten();
  }
  return next_look_at_resending_ = commons_.now + (looks_at_resending_ < kQuickLooks ? kHastenInterval : 1s);
}

}  // namespace ccr::protocol::tcp
