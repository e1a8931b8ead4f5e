#include "pacing/turns.h"

#include <algorithm>
#include <utility>

namespace ccr::pacing {
namespace {

constexpr size_t kLoneRequestBytes = 512;
constexpr uint64_t kCostWithoutTurn = 256 * kKiB;
constexpr size_t kTurnsAtOnce = 2;
// Behind a backlog of other input a turn lasts seconds, and in that time the output that others cause makes
// any connection look costly. So each such amount of backlog allows one more short turn.
constexpr uint64_t kBacklogPerTurn = 32 * kKiB;
constexpr uint64_t kShortTurnCost = 64 * kKiB;
constexpr uint64_t kLongTurnCost = kMiB;
constexpr size_t kLeastTurnBytes = 16;
constexpr Duration kOthersRememberedFor = 1s;
constexpr Duration kDeafRememberedFor = 100ms;

}  // namespace

bool Turns::is_lone(const Claim& claim, const Ration& ration) {
  return claim.is_whole && claim.waiting_bytes <= kLoneRequestBytes && ration.is_at_rest();
}

size_t Turns::grant(const Claim& claim, const Ration& ration, uint64_t offset, Time now) {
  size_t granted = claim.waiting_bytes;
  if (!is_lone(claim, ration)) {
    if (claim.is_over_limit) return 0;
    if (ration.cost_in_flight() + ration.cost_of(granted) > kCostWithoutTurn * scale_)
      return take_turn(claim, ration, offset, now);
    granted = std::min(granted, ration.room());
  }
  if (claim.is_whole && granted == claim.waiting_bytes) note_traffic(claim.connection, now);
  return granted;
}

void Turns::note_traffic(uint64_t connection, Time now) {
  if (std::exchange(last_served_, connection) != connection) another_served_at_ = last_served_at_;
  last_served_at_ = now;
}

size_t Turns::take_turn(const Claim& claim, const Ration& ration, uint64_t offset, Time now) {
  if (claim.unread_bytes >= kBehindBytes && !may_feed_deaf(claim, now)) return 0;
  const uint64_t unanswered = offset - std::min(offset, answered_);
  const uint64_t backlog = unanswered - std::min(unanswered, bytes_under_way_);
  if (under_way_.size() >= kTurnsAtOnce + backlog / kBacklogPerTurn) return 0;
  const Time others_seen = claim.connection == last_served_ ? another_served_at_ : last_served_at_;
  const bool is_short = now - others_seen < kOthersRememberedFor || under_way_.size() >= kTurnsAtOnce;
  const uint64_t cost = scale_ * (is_short ? kShortTurnCost : kLongTurnCost);
  const size_t affordable = std::max(cost / ration.cost_of(1), kLeastTurnBytes);
  const size_t granted = std::min({claim.waiting_bytes, ration.room(), affordable});
  if (granted > 0) under_way_.push_back({offset, granted});
  bytes_under_way_ += granted;
  return granted;
}

// It may be blocked in a write, to read only after that. So it is served until it reads or is disconnected,
// but one such at a time, so that their output does not pile up together.
bool Turns::may_feed_deaf(const Claim& claim, Time now) {
  if (now - claim.last_read < kDeafAfter) return false;
  if (claim.connection != deaf_ && now - deaf_seen_ < kDeafRememberedFor) return false;
  deaf_ = claim.connection;
  deaf_seen_ = now;
  return true;
}

void Turns::on_answered(uint64_t offset) {
  answered_ = offset;
  for (; !under_way_.empty() && under_way_.front().offset < offset; under_way_.pop_front())
    bytes_under_way_ -= under_way_.front().bytes;
}

}  // namespace ccr::pacing
