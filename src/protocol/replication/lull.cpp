#include "protocol/replication/lull.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kAwakeForEachEntry = 150ms;
constexpr Duration kAwakeIfDisturbed = 1s;  // by then the usual checks have found any fault
constexpr Duration kLongestAwake = 3s;

}  // namespace

Lull::Lull(const Context& context, Followers& followers, Time now)
    : context_(context), followers_(followers), busy_until_(now + kLongestAwake) {}

bool Lull::is_vouched_for() const {
  const auto is_doubted = [&](const Follower& one) { return !context_.network.vouches_for(one.member().id); };
  return std::ranges::count_if(followers_, is_doubted) == 0;  // it asks about all, so that their beats begin
}

// Heartbeats would not bring etcd back, and its absence must not wake a whole fleet.
bool Lull::allows(const Status& status) const {
  const Follower* standby = followers_.recorded(Role::kStandby);
  const bool lacks_etcd = standby != nullptr && standby->readiness() == Readiness::kNoEtcd;
  return status.state == (lacks_etcd ? Status::State::kUnprotected : Status::State::kProtected);
}

std::optional<Time> Lull::wake(bool is_idle, Index last, Time now) {
  if (std::exchange(last_, last) != last)
    busy_until_ = std::min(std::max(busy_until_, now) + kAwakeForEachEntry, now + kLongestAwake);
  is_disturbed_ |= std::exchange(version_, context_.record().version) != context_.record().version;
  const bool is_disturbed = std::exchange(is_disturbed_, false) || (lasts() && is_idle && !is_vouched_for());
  if (is_disturbed) busy_until_ = std::max(busy_until_, now + kAwakeIfDisturbed);
  const bool may_rest = is_idle && now >= busy_until_;
  if (may_rest && (state_ != State::kAsleep || now < next_round_)) return std::nullopt;
  if (std::exchange(state_, State::kAwake) != State::kAsleep) return std::nullopt;
  woke_ = now;
  for (Follower& follower : followers_) follower.rest_until(now);
  return may_rest || is_disturbed ? now : now + kHeartbeatInterval;  // an entry will wake the replicas
}

bool Lull::offer(bool is_idle, const std::function<Status()>& status, Time now) {
  state_ = State::kAwake;
  const Record& record = context_.record();
  if (!is_idle || now < busy_until_ || !record.is_full()) return false;
  if (!is_vouched_for() || !allows(status())) {
    busy_until_ = now + kAwakeIfDisturbed;
    return false;
  }
  state_ = State::kOffered;
  next_round_ = now + kRestInterval;
  return true;
}

std::optional<Time> Lull::sleep(bool is_idle, const std::function<Status()>& status, Time now) {
  const auto has_answered = [](const Follower& one) {
    return one.gauge().sent() <= one.gauge().acknowledged();
  };
  if (state_ == State::kOffered && is_idle && std::ranges::all_of(followers_, has_answered)) {
    woke_ = {};
    status_ = status();
    if (allows(status_)) state_ = State::kAsleep;
  }
  if (state_ != State::kAsleep) return std::nullopt;
  woke_ = std::max(next_round_, now);
  for (Follower& follower : followers_) follower.rest_until(woke_);
  return woke_;
}

std::optional<Status> Lull::presumed_status(Time now) const {
  const bool holds = now < woke_ + kLease && context_.keeper.fault().empty() && !followers_.all_answer(now) &&
                     std::ranges::none_of(followers_, &Follower::is_down);
  return holds ? std::optional(status_) : std::nullopt;
}

}  // namespace ccr::protocol
