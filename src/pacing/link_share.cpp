#include "pacing/link_share.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace ccr::pacing {
namespace {

constexpr Duration kQuickestPeriod = 1s;  // short, since clocks drift and routes change
constexpr Duration kForgetAfter = 200ms;
constexpr int kEntriesRemembered = 8;

// A round has enough entries to tell a rate.
constexpr Duration kShortestRound = 10ms;
constexpr Duration kLongestRound = 100ms;
constexpr uint64_t kRoundBytes = 512 * kKiB;

constexpr double kUsablePart = 0.95;  // the rest is for headers, and lets queues empty
constexpr double kMinCapacity = 1e6;
constexpr Duration kQueueDelay = 500us;
constexpr int kQueuedRounds = 2;
// On a link that was not thought to be nearly full, a queue must be deeper or last longer to be believed.
constexpr int kSurprisingRounds = 4;
constexpr Duration kSurprisingDelaySum = 10ms;
constexpr Duration kPlainQueueDelay = 8ms;
// A full link delays all messages alike. Where their delays scatter, as behind a busy tunnel, even the least
// is often long, so a queue must stand out from that scatter.
constexpr double kQueueOverScatter = 1.5;
constexpr int kRoundsRemembered = 16;
constexpr double kNearlyFull = 0.75;
constexpr double kQueueBytes = 128 * kKiB;  // a delay that holds less than this is not of our making
constexpr Duration kDrainTime = 40ms;
// Once a queue has drained, the senders are let go in a few steps. A link is full if the queue then keeps
// coming back at a like rate, or if it took longer to drain than a stall's.
constexpr int kTrialRounds = 3;
constexpr double kTrialStep = 4;
constexpr double kAlike = 0.8;
constexpr int kProvingRepeats = 2;
constexpr Duration kProvingTime = 300ms;
constexpr Duration kOverflowTime = 80ms;
constexpr int kOverflowLosses = 3;
constexpr double kPartAfterOverflow = 0.92;
// After a queue the estimate creeps up, and then gathers speed. So it passes a link that has not grown
// slowly, and the queue that shows this is short. Speeds are in e-folds a second.
constexpr Duration kCreepTime = 350ms;
constexpr double kCreep = 0.25;
constexpr double kAcceleration = 16;  // each second
constexpr double kRace = 8;

constexpr Duration kWindowTime = 4ms;
constexpr Duration kLull = 10ms;
constexpr uint64_t kLullWindowBytes = 48 * kKiB;
constexpr double kDemandMemory = 0.75;  // a round may hold only an entry or two of a flow's

constexpr double kResyncFloor = 0.2;
constexpr double kResyncFloorInBurst = 0.05;
constexpr Duration kLongestBurst = 500ms;
constexpr Duration kResyncSavings = 2ms;
constexpr Duration kLongestResyncWait = 3s;
constexpr uint64_t kMaxResyncWindow = 4 * kMiB;

uint64_t bytes_in(Duration time, double rate) { return static_cast<uint64_t>(rate * to_seconds(time)); }

bool are_alike(double one, double other) { return std::min(one, other) >= kAlike * std::max(one, other); }

Duration since_lull_began(Time now) { return now.time_since_epoch() % kQuickestPeriod; }

// The max-min fair rate. If everyone is content, it is what the busiest could have.
double fill(double capacity, std::vector<double> demands) {
  std::ranges::sort(demands);
  for (size_t index = 0; index + 1 < demands.size(); ++index) {
    const double share = capacity / static_cast<double>(demands.size() - index);
    if (demands[index] >= share) return share;
    capacity -= demands[index];
  }
  return capacity;
}

}  // namespace

void ArrivalMeter::on_heartbeat(uint64_t term, Time sent, Time now) {
  const Duration transit = now - sent;
  if (std::exchange(term_, term) != term) quickest_ = {transit, transit};  // another primary's clock
  if (now - rotated_ >= kQuickestPeriod) {
    quickest_ = {transit, quickest_[0]};
    rotated_ = now;
  }
  quickest_[0] = std::min(quickest_[0], transit);
  last_delay_ = transit - std::ranges::min(quickest_);
  arrivals_.least_delay = std::min(arrivals_.least_delay, last_delay_);
}

void ArrivalMeter::on_entry(uint64_t bytes, bool hungry, Time now) {
  arrivals_.bytes += bytes;
  hungry_until_ = hungry ? now + kForgetAfter : now;
  usual_entry_delay_ += (last_delay_ - usual_entry_delay_) / kEntriesRemembered;
}

// A poor link loses or reorders packets at any rate. Only behind a full one do entries also pile up in their
// sender's socket.
void ArrivalMeter::on_loss() { arrivals_.lost_packets |= usual_entry_delay_ >= kPlainQueueDelay; }

Arrivals ArrivalMeter::take(Time now) {
  arrivals_.hungry = now < hungry_until_;
  return std::exchange(arrivals_, {});
}

Duration CapacityEstimate::least_queue() const {
  return std::clamp(from_seconds(kQueueOverScatter * to_seconds(usual_scatter_)), kQueueDelay,
                    kPlainQueueDelay);
}

double CapacityEstimate::usable() const {
  if (queue_) return queue_->allowed_rate;
  if (calm_rounds_ > kTrialRounds) return capacity_;
  return std::min(capacity_, std::max(kMinCapacity, suspected_rate_) * std::pow(kTrialStep, calm_rounds_));
}

bool CapacityEstimate::is_over(const Round& round) const {
  return queue_ && round.least_delay < least_queue();
}

bool CapacityEstimate::is_expected(double rate) const {
  return are_alike(rate, full_rate_) || rate >= kAlike * capacity_;
}

// A busy thread delays some messages. Only a full link delays all of them, round after round.
void CapacityEstimate::update(const Round& round) {
  look_for_overflow(round);
  const Duration least_delay = round.least_delay;
  const double rate = std::max(round.rate(), std::exchange(last_rate_, round.rate()));
  usual_scatter_ += (std::min(round.scatter(), kPlainQueueDelay) - usual_scatter_) / kRoundsRemembered;
  if (least_delay < least_queue() || rate * to_seconds(least_delay) < kQueueBytes) {
    if (queue_) judge(*std::exchange(queue_, std::nullopt));
    return grow(round.elapsed);
  }
  ++queued_rounds_;
  delay_sum_ += least_delay;
  const bool plain = is_expected(rate) || least_delay >= kPlainQueueDelay;
  if (!queue_ && queued_rounds_ < (plain ? kQueuedRounds : kSurprisingRounds)) return;
  if (!queue_ && !plain && delay_sum_ < kSurprisingDelaySum) return;
  // While it drains, less arrives only because less is allowed, and that says nothing new about the link.
  const bool is_news = !queue_ || rate < kNearlyFull * usable() || rate > queue_->rate;
  const double link_rate = is_news ? rate : queue_->rate;
  const double draining = std::min(0.5, to_seconds(least_delay) / to_seconds(kDrainTime));
  const double full = std::min(capacity_, std::max(kMinCapacity, kUsablePart * link_rate));
  queue_ = {link_rate, full * (1 - draining), (queue_ ? queue_->age : 0ns) + round.elapsed};
}

void CapacityEstimate::judge(const Queue& queue) {
  const double rate = queue.rate;
  const bool is_repeat = are_alike(rate, suspected_rate_) && calm_rounds_ <= kTrialRounds;
  repeats_ = is_repeat ? repeats_ + 1 : 0;
  suspected_rate_ = rate;
  calm_rounds_ = 0;
  if (belief_ == Belief::kEveryQueue || is_expected(rate) || repeats_ >= kProvingRepeats ||
      queue.age >= kProvingTime)
    settle(rate, kUsablePart);
}

void CapacityEstimate::settle(double rate, double usable_part) {
  capacity_ = std::min(ceiling_, std::max(kMinCapacity, usable_part * rate));
  full_rate_ = rate;
  calm_ = {};
}

// A shallow queue never holds kQueueBytes. Losses prove nothing while it is the credit that binds.
void CapacityEstimate::look_for_overflow(const Round& round) {
  if (round.least_delay < kQueueDelay) {
    delayed_ = {};
    return;
  }
  delayed_.elapsed += round.elapsed;
  delayed_.bytes += round.bytes;
  delayed_.losses += round.losses;
  if (delayed_.elapsed < kOverflowTime) return;
  const Round spell = std::exchange(delayed_, {});
  if (spell.losses < kOverflowLosses || spell.rate() >= kUsablePart * capacity_) return;
  settle(spell.rate(), kPartAfterOverflow);
}

void CapacityEstimate::grow(Duration elapsed) {
  queued_rounds_ = 0;
  delay_sum_ = {};
  calm_rounds_ = std::min(calm_rounds_, kTrialRounds) + 1;
  calm_ += elapsed;
  const double speed = std::clamp(kCreep + kAcceleration * to_seconds(calm_ - kCreepTime), kCreep, kRace);
  const double growth = speed * to_seconds(std::min(elapsed, kLongestRound));
  capacity_ = std::min(ceiling_, capacity_ * std::exp(growth));
}

LinkShare::LinkShare(uint64_t uplink_bytes_per_second)
    : capacity_(uplink_bytes_per_second == 0 ? kUnlimitedRate
                                             : kUsablePart * static_cast<double>(uplink_bytes_per_second)),
      resyncs_capacity_(capacity_.usable(), CapacityEstimate::Belief::kEveryQueue),
      fair_rate_(capacity_.usable()),
      resync_rate_(capacity_.usable()) {}

void LinkShare::report(uint64_t flow, const Arrivals& arrivals, Time now) {
  Flow& known = flows_[flow];
  known = {known.bytes + arrivals.bytes, known.rate, arrivals.hungry, now};
  round_.bytes += arrivals.bytes;
  if (arrivals.least_delay != Duration::max()) {  // or no message had a stamp
    round_.least_delay = std::min(round_.least_delay, arrivals.least_delay);
    round_.delay_sum += arrivals.least_delay;
    ++round_.reports;
  }
  if (arrivals.lost_packets) ++round_.losses;
  end_round_if_due(now);
}

LinkShare::ResyncGrant LinkShare::on_resync_bytes(uint64_t bytes, Time now) {
  round_.bytes += bytes;
  end_round_if_due(now);
  const Duration cost = from_seconds(static_cast<double>(bytes) / resync_rate_);
  resyncs_paid_ = std::min(std::max(resyncs_paid_, now - kResyncSavings) + cost, now + kLongestResyncWait);
  return {resyncs_paid_, std::min(bytes_in(kResyncSavings, resync_rate_), kMaxResyncWindow)};
}

void LinkShare::end_round_if_due(Time now) {
  const Duration elapsed = now - round_began_;
  if (elapsed < (round_.bytes >= kRoundBytes || capacity_.is_over(round_) ? kShortestRound : kLongestRound))
    return;
  // A short round with a lull in it would show too little demand.
  if (elapsed >= kLongestRound || since_lull_began(now) >= kLull + elapsed) {
    if (round_.least_delay != Duration::max()) {
      // A queue hurts only the neighbours, and one flow alone cannot tell it from a busy thread.
      if (flows_.size() <= 1 && !resyncing(now)) round_.least_delay = {};
      round_.elapsed = elapsed;
      capacity_.update(round_);
      resyncs_capacity_.update(round_);
    }
    divide(to_seconds(elapsed), now);
  }
  for (auto& [id, flow] : flows_) flow.bytes = 0;
  round_began_ = now;
  round_ = {};
}

bool LinkShare::resyncing(Time now) const { return now < resyncs_paid_ + kShortestRound; }

void LinkShare::divide(double seconds, Time now) {
  std::erase_if(flows_, [&](const auto& flow) { return now - flow.second.heard >= kForgetAfter; });
  const double usable = capacity_.usable();
  std::vector<double> demands;
  double live_rate = 0;
  bool is_any_hungry = false;
  for (auto& [id, flow] : flows_) {
    const double rate = static_cast<double>(flow.bytes) / seconds;
    flow.rate = kDemandMemory * flow.rate + (1 - kDemandMemory) * rate;
    demands.push_back(flow.hungry ? usable : flow.rate);
    live_rate += rate;
    is_any_hungry |= flow.hungry;
  }
  const double certain = std::min(usable, resyncs_capacity_.usable());
  if (!is_any_hungry && live_rate <= (1 - kResyncFloor) * certain) had_room_ = now;
  const double floor = (now - had_room_ < kLongestBurst ? kResyncFloorInBurst : kResyncFloor) * certain;
  fair_rate_ = fill(resyncing(now) ? usable - floor : usable, std::move(demands));
  resync_rate_ = std::max(floor, certain - live_rate);
}

// A queue that never empties would pass for the length of the route. So once in each period of the meters,
// windows are for a moment too small for any queue, though still more than a quiet guest uses.
Credit LinkShare::credit(Time now) const {
  const auto rate = static_cast<uint64_t>(fair_rate_);
  if (since_lull_began(now) < kLull) return {rate, kLullWindowBytes};
  return {rate, std::clamp(bytes_in(kWindowTime, fair_rate_), kMinWindowBytes, kMiB)};
}

}  // namespace ccr::pacing
