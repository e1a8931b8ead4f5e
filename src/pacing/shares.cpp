#include "pacing/shares.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace ccr::pacing {
namespace {

constexpr Duration kBunch = 60ms;  // two are under way
constexpr double kTurnsInABunch = 8;
constexpr double kRound = 0.25;         // a turn for every account
constexpr double kShortestTurn = 5e-4;  // below that, a turn costs more than its requests
constexpr double kFirstTurnBytes = 64;
constexpr uint32_t kSkipOneIn = 4;
constexpr double kLeastPrice = 1e-10;
constexpr double kNegligiblePrice = 1e-7;  // a stream's whole window then takes under half a second
constexpr double kBytesToProveIt = 65536;
constexpr double kMostFall = 4;  // of a price, in one round trip
constexpr double kMostFallIfSlow = 2;
constexpr double kLeastSeenPart = 0.25;
constexpr double kRememberedTurns = 3;
constexpr Duration kLookInterval = 250ms;
constexpr int kLooksToClose = 5;

constexpr double kSlowPace = 128e3;  // bytes a second. At a higher one, a first window takes little time
constexpr double kMostInheritedPrice = 2.5e-4;
constexpr Duration kInheritedFor = 2s;  // in which clients' timers resend their backlogs

// A burst that drains sooner is best served in the order of its arrival.
constexpr double kFarBehind = 0.5;
constexpr Duration kLate = 100ms;
constexpr double kRoundTripRise = 0.005;  // of the time that passes
constexpr Duration kLongestRoundTrip = 200ms;
constexpr double kRateMemory = 0.1;
constexpr double kUsualGap = 0.02;  // one that is far longer than the last is a stall

}  // namespace

double Shares::bunch() const { return to_seconds(kBunch + round_trip_ + fixed_epoch_); }

double Shares::turn() const {
  const double share = (kRound + to_seconds(fixed_epoch_)) / static_cast<double>(accounts_.size());
  return std::clamp(share, kShortestTurn, bunch() / kTurnsInABunch) * seen_part_;
}

void Shares::inherit_pace(double bytes_per_second) {
  const bool was_slow = bytes_per_second > 0 && bytes_per_second < kSlowPace;
  inherited_price_ = was_slow ? std::min(1 / bytes_per_second, kMostInheritedPrice) : 0;
}

size_t Shares::allow(const Claim& claim) {
  const bool is_lone = claim.is_fresh && claim.is_lone;
  const double presumed = std::max(price_when_behind_, inherited_price_);
  const bool has_backlog = claim.has_short_requests && claim.waiting_bytes > claim.room && !claim.is_lone;
  const bool needs_account = presumed > 0 || has_backlog;
  if (is_lone || (accounts_.empty() && !needs_account)) return claim.waiting_bytes;
  auto found = accounts_.find(claim.connection);
  if (found == accounts_.end()) {
    if (!needs_account) return claim.waiting_bytes;
    const Account opened{.price = std::max(presumed, kLeastPrice)};
    found = accounts_.emplace(claim.connection, opened).first;
  }
  Account& account = found->second;
  if (account.price < kNegligiblePrice && account.recent_bytes >= kBytesToProveIt) return claim.waiting_bytes;
  const auto under_way = static_cast<double>(account.bytes_under_way);
  const auto waiting = static_cast<double>(claim.waiting_bytes);
  const double affordable = turn() / account.price;
  if (claim.is_fresh && claim.waiting_bytes <= claim.room && under_way + waiting <= affordable)
    return claim.waiting_bytes;

  account.idle_looks = 0;
  // One callback has one answer, so a window that passed in one piece would tell nothing of its price. Behind
  // a queue that is learnt late, and the window could grow far meanwhile.
  const double earned = static_cast<double>(claim.window) / kTurnsInABunch;
  const double part = std::max(kFirstTurnBytes, is_late_ ? std::min(earned, account.recent_bytes) : earned);
  if (is_late_ && under_way >= 2 * kTurnsInABunch * part) return 0;
  const double bytes = std::min(waiting, std::clamp(affordable, 1.0, part));
  const bool is_cheap = under_way + bytes <= affordable / 2;  // so it waits for no bunch
  return is_cheap || (!is_full_ && !skips_turn()) ? static_cast<size_t>(bytes) : 0;
}

// In a fixed order, a cheap turn would share each answer with the same dear one, and half of its cost.
bool Shares::skips_turn() {
  return accounts_.size() > 2 && work_under_way_ > bunch() / 2 && dice_() % kSkipOneIn == 0;
}

void Shares::on_passed(uint64_t connection, size_t bytes, uint64_t end_offset, Time now) {
  unanswered_.push_back({bytes, end_offset, now});
  unanswered_bytes_ += bytes;
  const auto found = accounts_.find(connection);
  if (found == accounts_.end()) return;
  const double work = found->second.price * static_cast<double>(bytes);
  under_way_.push_back({connection, bytes, end_offset, work, now});
  found->second.bytes_under_way += bytes;
  work_under_way_ += work;
  is_full_ |= work_under_way_ >= 2 * bunch();
}

void Shares::on_answered(uint64_t offset, Time now) {
  charge_turns(offset, now);
  watch_queue(offset, now);
  if (now >= next_look_) close_accounts(now);
}

// They have cost as much as they waited longer than the turn before them. One answer counts for half a bunch
// at most, so that neither a stall nor a disk that flushes seldom makes cheap input dear.
void Shares::charge_turns(uint64_t offset, Time now) {
  const auto end = std::ranges::upper_bound(under_way_, offset, {}, &Turn::end_offset);
  const std::ranges::subrange answered(under_way_.begin(), end);
  if (answered.empty()) return;
  const Duration wait = now - answered.front().passed;
  const double work = std::clamp(to_seconds(wait - last_wait_.value_or(wait)), 0.0, bunch() / 2);
  double expected = 0;
  for (const Turn& one : answered) expected += one.work;
  // A long epoch may hold a whole bunch, which then looks free.
  const bool is_quick = wait < round_trip_ + kBunch / 2;
  const double most_fall = is_quick ? kMostFall : inherited_price_ > 0 ? 1 : kMostFallIfSlow;
  for (const Turn& one : answered) learn(one, one.work * std::max(work / expected, 1 / most_fall));

  const double seen = is_late_ ? expected / std::max(to_seconds(now - turn_answered_at_), 1e-6) : 1;
  const double weight = std::min(to_seconds(now - std::exchange(turn_answered_at_, now)) / kRound, 0.5);
  seen_part_ = std::clamp(std::lerp(seen_part_, seen, weight), kLeastSeenPart, 1.0);
  last_wait_ = end == under_way_.end() ? std::nullopt : std::optional(now - answered.back().passed);
  under_way_.erase(under_way_.begin(), end);
  work_under_way_ = under_way_.empty() ? 0 : work_under_way_ - expected;
  is_full_ &= work_under_way_ > bunch();
}

void Shares::learn(const Turn& answered, double work) {
  const auto found = accounts_.find(answered.connection);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.bytes_under_way -= std::min(account.bytes_under_way, answered.bytes);
  const double kept = 1 / (1 + std::max(work, answered.work) / (kRememberedTurns * turn()));
  account.recent_work = account.recent_work * kept + work;
  account.recent_bytes = account.recent_bytes * kept + static_cast<double>(answered.bytes);
  account.price = std::max(account.recent_work / account.recent_bytes, kLeastPrice);
}

// Only an answer can find the stream behind, so a failover's pause does not.
void Shares::watch_queue(uint64_t offset, Time now) {
  size_t bytes = 0;
  Duration wait{};
  for (; !unanswered_.empty() && unanswered_.front().end_offset <= offset; unanswered_.pop_front()) {
    bytes += unanswered_.front().bytes;
    wait = std::max(now - unanswered_.front().passed, 1ns);
  }
  if (bytes == 0) return;
  unanswered_bytes_ -= bytes;
  if (!first_answer_) first_answer_ = now;
  if (now - *first_answer_ >= kInheritedFor) inherited_price_ = 0;
  const double gap = to_seconds(now - std::exchange(answered_at_, now));
  last_gap_ = std::clamp(gap, 0.0, std::min(2 * last_gap_ + kUsualGap, kRateMemory));
  const double kept = kRateMemory / (kRateMemory + last_gap_);
  recent_seconds_ = recent_seconds_ * kept + last_gap_;
  recent_bytes_ = recent_bytes_ * kept + static_cast<double>(bytes);
  if (accounts_.empty()) {
    const bool is_first = round_trip_ == 0ns;
    round_trip_ = is_first ? kLongestRoundTrip : round_trip_ + from_seconds(kRoundTripRise * last_gap_);
  }
  round_trip_ = std::min({round_trip_, wait, kLongestRoundTrip});

  const double price = recent_seconds_ / recent_bytes_;
  const double queue = price * static_cast<double>(unanswered_bytes_);
  is_late_ = !unanswered_.empty() && now - unanswered_.front().passed > kLate + round_trip_ + fixed_epoch_;
  const bool is_behind = is_late_ && queue > kFarBehind + 2 * to_seconds(fixed_epoch_);
  if (std::exchange(price_when_behind_, is_behind ? price : 0) > 0 || !is_behind) return;
  for (auto& [connection, account] : accounts_) {  // some price was too low
    account.price = std::max(account.price, price);
    account.recent_work = account.recent_bytes = 0;
  }
}

// A stall is only one look, since nobody asks for a turn meanwhile.
void Shares::close_accounts(Time now) {
  next_look_ = now + kLookInterval;
  if (price_when_behind_ > 0) return;
  for (auto& [connection, account] : accounts_) ++account.idle_looks;
  std::erase_if(accounts_, [](const auto& one) { return one.second.idle_looks >= kLooksToClose; });
}

}  // namespace ccr::pacing
