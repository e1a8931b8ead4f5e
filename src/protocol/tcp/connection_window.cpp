// How far a peer may send (T9). Each connection has a standing window, and borrows more when it fills that.
// No window's edge moves while the address's budget is spent.
#include <algorithm>

#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {
namespace {

constexpr uint64_t kLeastSegments = 3;   // Linux sends nothing into less than one
constexpr Duration kExpectedFor = 20ms;  // so long a loan is charged in full
constexpr Duration kLoanLasts = 100ms;
constexpr Duration kTimeToPark = 200ms;

}  // namespace

// The socket may have more than it has given. An unread FIN counts as a byte.
uint64_t Connection::arrived() const {
  if (gate_ == nullptr || has_input_ended()) return input_.end();
  const uint32_t given = ack_at(input_.end() + urgent_.count());
  return input_.end() + std::max(static_cast<int32_t>(CCR_SHARED(gate_->kernel_ack) - given), 0);
}

uint64_t Connection::standing_window() const {
  const uint64_t share = commons_.standing_bytes / std::max<size_t>(commons_.live, 1);
  return std::min<uint64_t>(std::max(share, kLeastSegments * commons_.mss), kWindow);
}

bool Connection::has_filled_window() const {
  return !has_input_ended() && arrived() + handshake_.mss + (1 << kOwnScale) > edge_;
}

bool Connection::is_held_back() const {
  return has_filled_window() || commons_.now < used_at_ + kLoanLasts || may_send_another_round();
}

// What a peer sends beyond its window is never parked, so it must not keep the others' windows shut.
void Connection::charge() {
  const uint64_t end = phase() == Phase::kOpen ? std::min(std::max(arrived(), expected_), invited()) : 0;
  const uint64_t due = end - std::min(end, released_.received);
  commons_.budget.charged += due - std::exchange(charged_, due);
  if (is_borrower_ && arrived() > released_.received + kLeastSegments * commons_.mss) used_at_ = commons_.now;
  if (due > 0 && has_filled_window()) line_up(Commons::kToOpen);
  if (commons_.is_gathering && arrived() >= round_end_ + handshake_.mss) {
    round_end_ = arrived();
    next_round_by_ = commons_.now + kTimeToPark + 2 * round_trip_;
  }
}

// While the guest waits for the ends of input, only parking takes any, so a window that is filled doubles.
uint64_t Connection::due_window(bool is_filled) const {
  if (!is_borrower_ || commons_.parked_bytes + commons_.budget.charged >= kMostParkedToLend)
    return standing_window();
  const uint64_t present = edge_ - std::min(edge_, released_.consumed);
  const uint64_t wanted =
      !commons_.is_gathering ? commons_.budget.loan() : std::max(present << is_filled, standing_window());
  return std::min<uint64_t>(std::max(wanted, kLeastSegments * commons_.mss), kWindow);
}

void Connection::open_window() {
  if (!socket_ || peer_ != Peer::kHeard || is_over(phase())) return;
  const bool is_filled = has_filled_window();
  if (is_filled) {
    commons_.budget.borrowers += !std::exchange(is_borrower_, true);
    lent_at_ = used_at_ = commons_.now;
    watch_at(lent_at_ + kExpectedFor);
  }
  const uint64_t edge = released_.consumed + due_window(is_filled);
  if (edge <= edge_) return;
  edge_ = edge;
  if (is_filled) {
    expected_ = edge_;
    has_waited_for_window_ = true;
    charge();
  }
  set_limits();
  line_up(Commons::kToFlush);
}

// An idle loan is taken back, or else many peers could each get one and then all use them at once. Linux
// takes no narrower window without a new number, except a shut one.
Time Connection::follow_loan() {
  if (!is_borrower_) return Time::max();
  if (commons_.now < lent_at_ + kExpectedFor) return lent_at_ + kExpectedFor;
  if (std::exchange(expected_, 0) != 0) charge();
  if (commons_.now < used_at_ + kLoanLasts) return used_at_ + kLoanLasts;
  const bool is_open = socket_ && !is_over(phase());
  const bool is_in_line = (lines_ & 1 << Commons::kToOpen) != 0;
  if (is_open && (charged_ > 0 || is_in_line || owes_input() || commons_.is_gathering))
    return commons_.now + kLoanLasts;
  is_borrower_ = false;
  --commons_.budget.borrowers;
  const uint64_t standing = std::max(released_.received, released_.consumed + standing_window());
  if (!is_open || edge_ == standing) return Time::max();
  if (edge_ > standing) {
    former_edge_ = invited();
    edge_ = released_.received;
    set_limits();
    send_ack();
  }
  edge_ = standing;
  set_limits();
  line_up(Commons::kToFlush);
  return Time::max();
}

}  // namespace ccr::protocol::tcp
