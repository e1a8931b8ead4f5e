#include "copy/repair_turns.h"

#include <algorithm>

namespace ccr::copy {
namespace {

constexpr Duration kNextStepWithin = 50ms;
constexpr Duration kHeadStartForEach = 20ms;
constexpr size_t kCrowd = 4;
constexpr size_t kMostCounted = 25;
constexpr Duration kLongestHeadStart = 3s;  // a takeover may be stuck, and a guest may keep crashing
// And no strict order, or those for which no host has room would keep the others waiting for ever.
constexpr Duration kDelayForEachReplica = 10s;
constexpr Duration kForgetAfter = 200ms;

}  // namespace

void RepairTurns::on_takeover(protocol::CopyId copy, Time now) {
  const std::lock_guard lock(mutex_);
  if (now >= takeovers_end_) takeovers_.clear();
  if (takeovers_.empty()) takeovers_began_ = now;
  if (takeovers_.size() < kMostCounted) takeovers_.insert(copy);
  takeovers_end_ = now + kNextStepWithin + kHeadStartForEach * (std::ssize(takeovers_) - 1);
}

bool RepairTurns::has_crowd(Time now) {
  const std::lock_guard lock(mutex_);
  return takeovers_.size() >= kCrowd && now < std::min(takeovers_end_, takeovers_began_ + kLongestHeadStart);
}

bool RepairTurns::ask(protocol::CopyId primary, size_t replicas, Time now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(running_, [&](const auto& one) { return now - one.second >= kLongestTurn; });
  if (running_.contains(primary)) return true;
  Waiter& own = waiting_[primary];
  if (now - own.asked >= kForgetAfter) own.since = now;
  own.asked = now;
  own.due = own.since + kDelayForEachReplica * static_cast<int>(replicas);
  const bool gives_way = now < takeovers_end_ && now - own.since < kLongestHeadStart;
  if (gives_way || running_.size() >= kAtOnce) return false;
  std::erase_if(waiting_, [&](const auto& one) { return now - one.second.asked >= kForgetAfter; });
  const size_t ahead =
      std::ranges::count_if(waiting_, [&](const auto& one) { return one.second.due < own.due; });
  if (running_.size() + ahead >= kAtOnce) return false;
  waiting_.erase(primary);
  running_[primary] = now;
  return true;
}

void RepairTurns::end(protocol::CopyId primary) {
  const std::lock_guard lock(mutex_);
  running_.erase(primary);
}

}  // namespace ccr::copy
