#include "protocol/liveness/race.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kSecond = 1s;
// Between ticks, while an entry is awaited. A longer one is a stall of the primary's own, which would count
// against whoever usually answers last. So less of it counts, and none of one that is twice as long.
constexpr Duration kLongestGap = kHurriedHeartbeatInterval + 1ms;
constexpr Duration kStaleAfter = 3s;  // with no round, all evidence goes
constexpr int kLeastRounds = 8;       // in a second that counts, unless fewer fill half of it

// A replica's lateness is the root of its mean squared wait. None counts as less than this, since no move is
// worth a fill for less.
constexpr Duration kLeastWait = 1ms;

// Each second adds the doublings by which one replica was later than all others. So it takes three seconds
// at eight times, and eight at twice.
constexpr double kLeastDoublings = 1;
constexpr double kMostDoublings = 3;
constexpr double kTelling = 8;
constexpr double kForgiven = 2;  // by any other second

constexpr Duration kLeastTrial = 250ms;
constexpr double kWinningFactor = 2;

double squared(Duration wait) { return to_seconds(wait) * to_seconds(wait); }

}  // namespace

void Race::tick(std::span<const Runner> runners, Index last, Time now) {
  const Duration gap = now - std::exchange(ticked_, now);
  follow(runners);
  if (round_began_) {
    if (gap > kLongestGap) *round_began_ += std::min(gap, 2 * (gap - kLongestGap));
    bool is_over = true;
    for (Lane& lane : lanes_) {
      if (!lane.is_in_round || lane.wait) continue;
      if (lane.runner.held >= goal_ || now - *round_began_ >= kSecond) lane.wait = now - *round_began_;
      is_over &= lane.wait.has_value();
    }
    if (!is_over) return;
    end_round(now);
  }
  begin_round(last, now);
}

// It may have begun before it showed, so it counts twice.
void Race::on_own_stall(Duration stall) { own_cost_ += squared(2 * stall) * to_seconds(2 * stall); }

void Race::follow(std::span<const Runner> runners) {
  std::erase_if(lanes_, [&](const Lane& lane) {
    return std::ranges::find(runners, lane.runner.id, &Runner::id) == runners.end();
  });
  for (const Runner& runner : runners) {
    auto lane = std::ranges::find(lanes_, runner.id, [](const Lane& one) { return one.runner.id; });
    if (lane == lanes_.end()) lane = lanes_.insert(lane, Lane{});
    lane->runner = runner;
    lane->was_excused |= runner.is_excused;
  }
}

// One that has a backlog from before sits out.
void Race::begin_round(Index last, Time now) {
  const auto lacks_last = [&](const Lane& lane) { return lane.runner.held < last; };
  if (lanes_.empty() || !std::ranges::all_of(lanes_, lacks_last)) return;
  for (Lane& lane : lanes_) {
    lane.is_in_round = lane.runner.held >= goal_;
    lane.wait.reset();
  }
  goal_ = last;
  round_began_ = now;
}

void Race::end_round(Time now) {
  const Duration length = now - *std::exchange(round_began_, std::nullopt);
  const auto straggler = std::ranges::find(lanes_, suspect_, [](const Lane& one) { return one.runner.id; });
  for (Lane& lane : lanes_) {
    if (!lane.wait) continue;
    if (!lane.runner.is_recruit) {
      lane.cost += squared(std::max(0ns, *lane.wait - lane.runner.round_trip)) * to_seconds(length);
      lane.raced += length;
    } else if (straggler != lanes_.end() && straggler->wait) {  // here a longer way does count
      lane.cost += squared(*lane.wait) * to_seconds(length);
      lane.stragglers_cost += squared(*straggler->wait) * to_seconds(length);
      lane.raced += length;
    }
  }
  ++rounds_;
  if (now - second_began_ < kSecond) return;
  judge_second(now - std::exchange(second_began_, now));
  rounds_ = 0;
  own_cost_ = 0;
  for (Lane& lane : lanes_) lane = {.runner = lane.runner, .has_won = wins(lane)};
}

void Race::judge_second(Duration length) {
  const Lane* latest = nullptr;
  double others = std::max(own_cost_, squared(kLeastWait) * to_seconds(length));
  int members = 0;
  for (const Lane& lane : lanes_) {
    if (lane.runner.is_recruit) continue;
    ++members;
    const Lane* other = latest == nullptr || lane.cost > latest->cost ? std::exchange(latest, &lane) : &lane;
    if (other != nullptr) others = std::max(others, other->cost);
  }
  if (rounds_ < kLeastRounds && members < std::ssize(lanes_) && length < kStaleAfter)
    return;  // a fill's fault
  const bool is_busy =
      rounds_ >= kLeastRounds || (rounds_ > 1 && latest != nullptr && latest->raced >= length / 2);
  const bool counts = members >= 3 && is_busy && length < kStaleAfter;
  const double doublings = counts && latest->cost > others ? std::log2(latest->cost / others) / 2 : 0;
  if (length >= kStaleAfter) evidence_ = 0;
  if (doublings >= kLeastDoublings && !latest->was_excused &&
      (!is_convicted_ || latest->runner.id == suspect_)) {
    if (std::exchange(suspect_, latest->runner.id) != latest->runner.id) evidence_ = 0;
    evidence_ = std::min(kTelling, evidence_ + std::min(doublings, kMostDoublings));
  } else {
    evidence_ = std::max(0.0, evidence_ - kForgiven);
  }
  is_convicted_ = evidence_ > kTelling / 2 && (is_convicted_ || evidence_ >= kTelling);
}

bool Race::wins(const Lane& recruit) const {
  const double cost = std::max(recruit.cost, squared(kLeastWait) * to_seconds(recruit.raced));
  return recruit.raced >= kLeastTrial && recruit.stragglers_cost >= kWinningFactor * kWinningFactor * cost;
}

CopyId Race::straggler(Time now) const {
  return is_convicted_ && now - second_began_ < kStaleAfter ? suspect_ : 0;
}

bool Race::has_beaten_straggler(CopyId recruit) const {
  return std::ranges::any_of(
      lanes_, [&](const Lane& lane) { return lane.runner.id == recruit && (lane.has_won || wins(lane)); });
}

}  // namespace ccr::protocol
