// What a connection puts into a commit, and what it does once that is released.
#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {

Change Connection::take_change(size_t& room) {
  const Recorded before = recorded_;
  Change change{.id = id_, .consumed = input_.begin() - before.consumed};
  commons_.parked_bytes -= before.received - before.consumed;
  recorded_.consumed = input_.begin();
  recorded_.received = std::max(before.received, input_.begin());
  if (wants_parking_) park(change, room);
  commons_.parked_bytes += recorded_.received - recorded_.consumed;
  if (recorded_.received != before.received && input_waits_since_ != Time::max())
    input_waits_since_ = commons_.now;
  recorded_.urgent = urgent_.count_until(recorded_.received);

  recorded_.status.input_ended = has_input_ended() && recorded_.received == input_.end();
  end_if_finished();
  recorded_.status = {phase(), marked_.ending, was_open(), recorded_.status.input_ended, status_.error};
  store(change);
  recorded_.input_note = input_note_;
  recorded_.output_note = marked_.note;
  recorded_.exists = true;

  if (recorded_.status != before.status) change.status = recorded_.status;
  if (recorded_.input_note != before.input_note) change.input_note = recorded_.input_note;
  if (recorded_.output_note != before.output_note) change.output_note = recorded_.output_note;
  if (!before.exists || (before.status.phase <= Phase::kDialling && phase() != before.status.phase) ||
      recorded_.urgent != before.urgent) {
    change.handshake = handshake_;
    change.handshake->peer_first += recorded_.urgent;
  }
  if (!before.exists && is_outbound(id_)) change.destination = destination_;
  return change;
}

void Connection::park(Change& change, size_t& room) {
  const uint64_t allowed = invited() - std::min(invited(), recorded_.received);
  const uint64_t count = std::min({input_.end() - recorded_.received, uint64_t{room}, allowed});
  change.parked = input_.view(recorded_.received, recorded_.received + count);
  recorded_.received += count;
  room -= count;
  commons_.counters.parked_bytes += count;
  wants_parking_ = false;
}

// The record follows the peer's acknowledgements only as far as it must, so most commits leave it alone.
void Connection::store(Change& change) {
  const uint64_t needed = is_over(phase()) ? output_.end() : std::max(marked_.end, store_until_);
  const uint64_t acknowledged = std::min(output_.begin(), needed);
  const uint64_t stored_from = std::max(acknowledged, recorded_.stored_end);
  store_until_ = std::max(store_until_, stored_from);
  CCR_CHECK(acknowledged >= recorded_.acknowledged && marked_.end <= store_until_);
  if (stored_from < store_until_) {
    change.stored = output_.view(stored_from, store_until_, commons_.write_buffer);
    commons_.counters.stored_bytes += change.stored.size();
    watch_at(commons_.now);
  }
  commons_.stored_bytes += store_until_ - acknowledged - stored();
  change.acknowledged = acknowledged - std::exchange(recorded_.acknowledged, acknowledged);
  change.marked = marked_.end - std::exchange(recorded_.resumes_at, marked_.end);
  recorded_.stored_end = store_until_;
}

void Connection::end_if_finished() {
  if (phase() == Phase::kOpen && recorded_.status.input_ended && gate_ != nullptr &&
      CCR_SHARED(gate_->is_finish_acked) != 0)
    set_phase(Phase::kEnded);
}

Connection::Promise Connection::promise() const {
  return {.consumed = recorded_.consumed,
          .received = recorded_.received,
          .urgent = recorded_.urgent,
          .phase = recorded_.status.phase,
          .input_ended = recorded_.status.input_ended,
          .is_closed = recorded_.status.ending == Ending::kClosed};
}

void Connection::act_on_release() {
  expected_ = 0;
  charge();
  if (is_over(released_.phase)) {
    if (leaving_ != Leaving::kNotYet) return;
    leaving_ = Leaving::kSaidGoodbye;
    calls_ = 0;
    if (owns_tuple_) say_goodbye();
    socket_.reset();
    gate_ = nullptr;
  } else if (socket_ && has_spoken_) {
    set_limits();
    line_up(Commons::kToOpen);
    line_up(Commons::kToFlush);
  } else if (released_.phase == Phase::kDialling) {
    if (phase() == Phase::kDialling && calls_ == 0) begin_calling(false);
  } else if (released_.phase >= Phase::kHalfOpen && !is_over(phase())) {
    if (!socket_) open_socket();
    if (socket_) begin_speaking();
  }
}

}  // namespace ccr::protocol::tcp
