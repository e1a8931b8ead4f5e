#include "protocol/replication/lag.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

constexpr Duration kLeastProbation = 100ms;
constexpr Duration kLongestProbation = 30s;  // as long in sync ends the doubling
constexpr Duration kAwaitReturnFor = 600ms;  // so that a stall of a second costs no resync
constexpr Duration kKeepPlaceFor = 10s;
constexpr Duration kLap = 10s;  // in which it should make up a tenth of what it lacks
constexpr Duration kThrottleAfter = 1s;
// The guest pauses for twice the time that its excess takes the laggard, so more than this is forgiven.
constexpr Duration kMostExcess = 40ms;
constexpr uint64_t kLeastExcessBytes = 64 * kKiB;

}  // namespace

void Lag::begin_brief(std::string reason, Time now) {
  is_brief_ = true;
  reason_ = std::move(reason);
  began_ = began_.value_or(now);
  seen_well_ = ticked_ = now;
  place_kept_ = {};
}

void Lag::begin(std::string reason, Time now) {
  begin_brief(std::move(reason), now);
  is_brief_ = false;
  const bool is_relapse = ended_ && now - *ended_ < kLongestProbation;
  probation_ = is_relapse ? std::min(2 * probation_, kLongestProbation) : kLeastProbation;
}

void Lag::inherit(Time now) {
  begin("it was late in an earlier term", now);
  seen_well_ -= kAwaitReturnFor;
}

void Lag::end(Time now) {
  if (!std::exchange(is_brief_, false)) ended_ = now;
  began_.reset();
  lapse();
}

void Lag::lapse() {
  timely_since_.reset();
  excess_bytes_.reset();
  gains_nothing_ = false;
}

void Lag::tick(bool is_timely, Index held, double drain_rate, const Log& log, Time now) {
  const Duration passed = now - std::exchange(ticked_, now);
  const Index before = std::exchange(last_, log.last().index);
  if (keeps_its_place(now)) place_kept_ += passed;
  if (!is_timely) return lapse();
  if (!timely_since_ || now - lap_began_ >= kLap) {
    const uint64_t lacked = std::exchange(lacked_bytes_, log.bytes_between(held, last_));
    gains_nothing_ = timely_since_ && lacked_bytes_ > lacked - lacked / 10;
    lap_began_ = now;
  }
  if (!timely_since_) {
    timely_since_ = now;
    owed_ = last_;
  }
  if (!excess_bytes_ && now - *timely_since_ < kThrottleAfter) return;
  const uint64_t most =
      std::max(kLeastExcessBytes, static_cast<uint64_t>(drain_rate * to_seconds(kMostExcess)));
  excess_bytes_ = std::min(excess_bytes_.value_or(0) + log.bytes_between(before, last_), most);
}

// A queue that forms at a stroke looks like a stall, until the first late echo.
void Lag::on_short_link() {
  if (!excess_bytes_) excess_bytes_ = 0;
}

void Lag::on_stored(uint64_t bytes) {
  if (excess_bytes_) *excess_bytes_ -= std::min(*excess_bytes_, bytes / 2);
}

// A disk that has stalled again shows only by what it has not stored.
bool Lag::has_served_probation(Index held, Time now) const {
  return timely_since_ && (is_brief_ || now - *timely_since_ >= probation_) && held >= owed_;
}

bool Lag::keeps_its_place(Time now) const {
  return now - seen_well_ < kAwaitReturnFor && place_kept_ < kKeepPlaceFor;
}

}  // namespace ccr::protocol
