#include "pacing/metronome.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "pacing/polling.h"

namespace ccr::pacing {
namespace {

constexpr Duration kSampleInterval = 20ms;
constexpr double kWaitingPart = 0.12;  // of its time, that the thread may spend waiting for a core
// Some machines are slow to wake a thread even with most cores free. Fewer epochs would gain little there.
constexpr double kWaitingPartIfFree = 0.35;
constexpr double kFreeBelow = 0.5;
constexpr double kBusyAbove = 0.65;
// The p99 follows the longest ticks, so near that aim the tick hardly moves. It moves quickly only when two
// samples in a row are far off, as when a spike begins or ends.
constexpr double kFarOver = 2;
constexpr double kFarUnder = 0.3;
constexpr double kQuickRise = 1.15;
constexpr double kQuickFall = 0.95;
constexpr double kGain = 0.02;
// A surge may be over before the tick has risen at that pace. One that is this long already shows that cores
// were short before it, so one sample is evidence enough.
constexpr Duration kDoublesFrom = 2ms;

// Epochs that follow each other much sooner than replicas can answer multiply the packets, and gain little.
constexpr int kEpochsPerHold = 3;
constexpr Duration kWidestSpacing = 1ms;

constexpr Duration kRetellAfter = 250ms;  // so that the gateway follows this clock's drift
constexpr Duration kForgetAfter = 1s;
constexpr int kPunctualBatches = 4;  // tell a gateway that ticks from requests that come by chance

double waiting_aim(double core_use) {
  const double shortage = std::clamp((core_use - kFreeBelow) / (kBusyAbove - kFreeBelow), 0.0, 1.0);
  return std::lerp(kWaitingPartIfFree, kWaitingPart, shortage);
}

// Both are the waiting in a sample, over the aim.
double step_for(double latest, double before) {
  if (std::min(latest, before) > kFarOver) return kQuickRise;
  if (std::max(latest, before) < kFarUnder) return kQuickFall;
  return std::pow(std::clamp(latest, kFarUnder, kFarOver), kGain);
}

Duration leeway(Duration period) { return std::min<Duration>(period / 3, 400us); }

}  // namespace

std::optional<Cadence> Metronome::on_batch(uint64_t id, Time now) {
  Gateway& gateway = gateways_[id];
  const bool punctual = std::chrono::abs(now - gateway.last_batch - period_) < leeway(period_);
  gateway.punctual_batches =
      std::clamp(gateway.punctual_batches + (punctual ? 1 : -2), 0, 2 * kPunctualBatches);
  gateway.last_batch = last_batch_ = now;

  if (gateway.told_period == period() && now - gateway.told < kRetellAfter) return std::nullopt;
  gateway.told = now;
  gateway.told_period = period();
  return Cadence{static_cast<uint64_t>(now.time_since_epoch().count()),
                 static_cast<uint64_t>(period().count())};
}

void Metronome::sample(Duration waited_for_cpu, double core_use, Time now) {
  const Duration waited = waited_for_cpu - std::exchange(waited_, waited_for_cpu);
  const Duration elapsed = now - std::exchange(sampled_, now);
  next_sample_ = now + kSampleInterval;
  std::erase_if(gateways_, [&](const auto& one) { return now - one.second.last_batch > kForgetAfter; });

  const double excess = to_seconds(waited) / to_seconds(elapsed) / waiting_aim(core_use);
  double step = step_for(excess, std::exchange(last_excess_, excess));
  if (std::exchange(has_surged_, false) && excess > 1 && ideal_ >= kDoublesFrom) step = 2;
  if (const Duration hold = std::exchange(quickest_hold_, Duration::max()); hold != Duration::max()) {
    const Duration spacing = std::min(hold / kEpochsPerHold, kWidestSpacing);
    if (std::chrono::abs(spacing - spacing_) > spacing_ / 4) spacing_ = spacing;
  }
  const Duration shortest = std::max(kShortest, spacing_);
  ideal_ = polls_ ? shortest : std::clamp(from_seconds(to_seconds(ideal_) * step), shortest, kLongest);
  // Each change upsets a tick or two.
  if (std::chrono::abs(ideal_ - period_) > period_ / 12 || ideal_ == shortest) period_ = ideal_;
}

bool Metronome::affords_polling() const { return ideal_ <= std::max(kLongestTickToPoll, spacing_); }

bool Metronome::has_far_replicas() const { return spacing_ > kWidestSpacing * 2 / 3; }

Duration Metronome::period() const { return polls_ && period_ == kShortest ? 0ns : period_; }

std::optional<Time> Metronome::pace(Pacing& pacing, bool polls, Time now) {
  polls_ = polls;
  if (pacing.fixed) return std::nullopt;
  if (period() == 0ns) {
    pacing.min_epoch = spacing_;
    return std::nullopt;
  }
  pacing.busy_epoch = std::max(pacing.busy_epoch, period_);  // one epoch takes a whole batch
  const std::optional<Time> batch_due = awaited_until(now);
  if (batch_due) pacing.epochs_allowed = 0;
  return batch_due;
}

std::optional<Time> Metronome::awaited_until(Time now) const {
  std::optional<Time> until;
  for (const auto& [id, gateway] : gateways_) {
    const Time due = gateway.last_batch + period_;
    if (gateway.punctual_batches >= kPunctualBatches && std::chrono::abs(now - due) < leeway(period_)) {
      until = std::max(until.value_or(now), due + leeway(period_));
    }
  }
  return until;
}

}  // namespace ccr::pacing
