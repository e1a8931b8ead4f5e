#include "protocol/replication/lateness.h"

#include <algorithm>
#include <utility>

#include "protocol/liveness/arrears.h"

namespace ccr::protocol {
namespace {

// Only traffic shows what is usual, so an idle replica's time hardly counts.
constexpr Duration kMostPerEpoch = 5ms;
constexpr Duration kWatchFor = 1s;
constexpr Duration kMeanLife = 43s;        // of a raised threshold, which so halves in 30 s
constexpr Duration kLongestUsual = 200ms;  // only stepping aside raises a threshold beyond this

// A false alarm costs more time unprotected on a slow machine, so there the margin is wider.
Duration threshold_after(Duration wait) { return 3 * wait + wait * wait.count() / kLeastLateness.count(); }

}  // namespace

Duration allowance_for(uint64_t bytes) { return from_seconds(static_cast<double>(bytes) / kSlowLinkRate); }

void Lateness::begin(uint64_t lacked_bytes, Time now) {
  if (!began_) began_ = now + allowance_for(lacked_bytes);
}

// One long stall says little about the next, so it counts as no more than the threshold.
void Lateness::end(Time now) {
  const Duration wait = std::min(now - std::exchange(began_, std::nullopt).value_or(now), threshold_);
  if (wait > 0ns) threshold_ = std::max(threshold_, std::min(threshold_after(wait), kLongestUsual));
}

void Lateness::on_stored(Time now) {
  const Duration passed = std::min(now - std::exchange(stored_, now), kMostPerEpoch);
  watched_ += passed;
  threshold_ = std::max(kLeastLateness, threshold_ - threshold_ * passed.count() / kMeanLife.count());
  end(now);
}

// It may have begun before it showed, so it counts twice. But a short one explains no long wait.
void Lateness::on_own_stall(Duration stall, Time now) {
  if (!began_ || stall <= threshold_ / 4) return;
  if (now - *began_ <= 2 * stall) return end(now);
  *began_ += 2 * stall;
}

void Lateness::on_stepped_aside() {
  cancel();
  threshold_ = std::min(2 * threshold_, 2 * kDropReplicaAfter);
}

bool Lateness::take_knock(Time now) {
  if (now < doubted_at() || knocked_ >= *began_) return false;
  knocked_ = now;
  return true;
}

bool Lateness::is_known() const { return watched_ >= kWatchFor && threshold_ < kDropReplicaAfter; }

Time Lateness::when_it_reaches(Duration wait) const { return began_ ? *began_ + wait : Time::max(); }

}  // namespace ccr::protocol
