#include "protocol/tcp/claims.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

constexpr int kAnnouncements = 14;  // over a second, in case some are lost
constexpr Duration kFirstGap = 10ms;
constexpr Duration kLongestGap = 100ms;
// A question may be lost, and packets go the old way until their senders have heard an announcement.
constexpr Duration kFirstRecallGap = 2ms;
constexpr Duration kLastRecallGap = 32ms;
constexpr size_t kMaxAskers = 256;

}  // namespace

void Claims::begin() {
  owed_ = kAnnouncements;
  gap_ = kFirstGap;
  next_ = commons_.now;
}

void Claims::on_asked(const Neighbour& neighbour) {
  if (askers_.size() < kMaxAskers && std::ranges::find(askers_, neighbour) == askers_.end())
    askers_.push_back(neighbour);
}

void Claims::on_rival() {
  owed_ = std::max(owed_, 1);
  had_rival_ = true;
}

void Claims::begin_recalling() {
  recall_gap_ = kFirstRecallGap;
  next_recall_ = commons_.now;
}

Time Claims::tick_recalls() {
  if (commons_.now < next_recall_) return next_recall_;
  commons_.kernel.recall();
  const Duration gap = std::exchange(recall_gap_, 2 * recall_gap_);
  return next_recall_ = gap <= kLastRecallGap ? commons_.now + gap : Time::max();
}

Time Claims::tick() {
  const Time now = commons_.now;
  if (now >= lease_) {
    const Time needed = !askers_.empty() ? now : owed_ > 0 ? next_ : Time::max();
    if (const Time due = std::max(needed, next_plea_); now < due) return due;
    commons_.want_commit(0s);
    return next_plea_ = now + kLongestGap / 2;
  }
  for (const Neighbour& asker : std::exchange(askers_, {})) commons_.kernel.answer(asker);
  if (owed_ == 0 && !is_contested_) return Time::max();
  if (now < next_) return next_;
  commons_.kernel.announce();
  if (std::exchange(had_rival_, false)) begin_recalling();
  owed_ = std::max(owed_ - 1, 0);
  return next_ = now + std::exchange(gap_, std::min(2 * gap_, kLongestGap));
}

}  // namespace ccr::protocol::tcp
