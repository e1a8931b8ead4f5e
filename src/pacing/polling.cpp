#include "pacing/polling.h"

#include <algorithm>
#include <utility>

namespace ccr::pacing {
namespace {

constexpr int kLongGapCosts = 8;  // short ones: more than a heartbeat and its answers make
constexpr int kThickFrom = 16;
constexpr int kMostCredit = 64;

constexpr Duration kWakeUp = 50us;
constexpr Duration kLongRound = 10 * kWakeUp;  // one stall alone should not make a crowd
constexpr Duration kVerdictInterval = 10ms;

// Half of a machine's cores are usually the other half's siblings, and well before all are busy, threads that
// wake find no idle one. A process's first poller gains the most, so it may go further than the others.
constexpr double kMostUseForFirst = 0.76;
constexpr double kMostUseForOthers = 0.72;
constexpr double kSlack = 0.06;      // above those, before a poller is given up
constexpr double kSaturated = 0.95;  // every process gives one up
// On two cores, the shares above would leave half a core for all that wakes.
constexpr double kLeastIdleCores = 0.6;
// The chance of a move, over the distance from the limit. With more, a machine's processes swing together.
constexpr double kEagerness = 1.5;

constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 10min;
constexpr int kRestsToForget = 16;

double most_use(size_t pollers) { return pollers <= 1 ? kMostUseForFirst : kMostUseForOthers; }

}  // namespace

void Traffic::on_work(Time now) {
  const bool is_short = now - std::exchange(last_work_, now) < short_gap_;
  credit_ = std::clamp(credit_ + (is_short ? 1 : -kLongGapCosts), 0, kMostCredit);
}

bool Traffic::is_thick() const { return credit_ >= kThickFrom; }

// Work that comes at a random moment waits for half of the round that it falls in. A loop would wait for its
// own turns anyway.
std::optional<Crowding::Level> Crowding::on_round(Time began, Time ended, size_t loops) {
  if (since_ == Time{}) since_ = began;
  const double seconds = to_seconds(ended - began);
  const double others = 1 - 1 / static_cast<double>(loops);
  weighted_seconds_ += seconds * std::min(seconds, to_seconds(kLongRound)) / 2 * others;
  if (ended - since_ < kVerdictInterval) return std::nullopt;
  const Duration elapsed = ended - std::exchange(since_, ended);
  const Duration wait = from_seconds(std::exchange(weighted_seconds_, 0) / to_seconds(elapsed));
  return wait > kWakeUp ? Level::kCrowded : wait > kWakeUp / 4 ? Level::kTight : Level::kRoomy;
}

bool PollerRation::by_chance(double excess) {
  return std::uniform_real_distribution(0.0, 1.0)(random_) < kEagerness * excess;
}

void PollerRation::update(double core_use, size_t in_use, bool wants_more, Time now) {
  if (!wants_more) allowed_ = std::min(allowed_, std::max<size_t>(in_use, 1));
  const double one_core = 1 / static_cast<double>(cores_);
  const double limit = std::min(most_use(allowed_ + 1), 1 - kLeastIdleCores * one_core);
  if (allowed_ > 0 && (core_use > kSaturated || by_chance(2 * (core_use - most_use(allowed_) - kSlack)))) {
    --allowed_;
  } else if (wants_more && in_use >= allowed_ && now >= rest_until_ &&
             by_chance(limit - core_use - one_core)) {
    ++allowed_;
  }
}

void PollerRation::on_stall(Time now) {
  if (now < rest_until_) return;
  const bool is_again = now - rest_until_ < std::max<Duration>(rest_, kRestsToForget * kShortestRest);
  rest_ = is_again ? std::min(2 * rest_, kLongestRest) : kShortestRest;
  rest_until_ = now + rest_;
  allowed_ = 0;
}

}  // namespace ccr::pacing
