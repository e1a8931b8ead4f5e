#include "pacing/credit.h"

#include <algorithm>
#include <utility>

namespace ccr::pacing {
namespace {

// Unused credit is kept for this long, so that a late wake-up loses none.
constexpr Duration kSavings = 3ms;
constexpr double kMinSavingsBytes = 32 * kKiB;
// However low the rate, an entry goes this often. So a short link never looks like a stuck replica.
constexpr Duration kLongestWait = 150ms;
// For the same reason, no more is unacknowledged than the replica has lately stored in this time.
constexpr Duration kLongestWindow = 100ms;
// If a link shrinks, all that is in flight queues before the heartbeats. So a window is little more than its
// flow usually needs, and grows more slowly than the receiver finds the new rate.
constexpr uint64_t kSpareWindowBytes = 192 * kKiB;
constexpr uint64_t kSpareWindowDivisor = 6;  // of the granted one, which allows for a witness's disk
constexpr double kWindowOverUsual = 2;
constexpr Duration kUsualTime = 500ms;
constexpr Duration kSampleTime = 20ms;
constexpr double kRecoveryPerSample = 1.25;

}  // namespace

double Allowance::rate() const { return std::max(1.0, static_cast<double>(credit_.bytes_per_second)); }
double Allowance::drain_rate() const { return std::min(rate(), measured_rate_); }
bool Allowance::replica_is_slow() const {
  return limit_ == Limit::kWindow && std::min(measured_rate_, last_sample_) < rate() / 2;
}
bool Allowance::hungry(Time now) const { return now < hungry_until_; }

// After a quiet spell it starts small, and grows with each acknowledgement.
uint64_t Allowance::window_bytes() const {
  const auto lately_stored = static_cast<uint64_t>(last_sample_ * to_seconds(kLongestWindow));
  const uint64_t proven = std::max({kMinWindowBytes, lately_stored, 2 * sample_bytes_});
  if (are_delays_excused_) return std::min(credit_.window_bytes, proven);
  const uint64_t needed = std::max({kSpareWindowBytes, credit_.window_bytes / kSpareWindowDivisor,
                                    static_cast<uint64_t>(kWindowOverUsual * usual_in_flight_bytes_)});
  return std::min({credit_.window_bytes, proven, needed});
}

void Allowance::set_in_flight(uint64_t bytes, Time now) {
  const double weight = to_seconds(now - std::exchange(in_flight_since_, now)) / to_seconds(kUsualTime);
  const auto earlier = static_cast<double>(std::exchange(in_flight_bytes_, bytes));
  usual_in_flight_bytes_ += std::min(weight, 1.0) * (earlier - usual_in_flight_bytes_);
}

void Allowance::on_acknowledged(uint64_t bytes, Time now) {
  set_in_flight(in_flight_bytes_ - std::min(bytes, in_flight_bytes_), now);
  sample_bytes_ += bytes;
  const Duration elapsed = now - sample_began_;
  if (elapsed < kSampleTime) return;
  const double sample = static_cast<double>(sample_bytes_) / to_seconds(elapsed);
  last_sample_ = sample;
  // A replica that was left waiting could have taken more.
  measured_rate_ = sample_ran_dry_ ? std::min<double>(std::max(sample, measured_rate_ * kRecoveryPerSample),
                                                      kUnlimitedRate)
                                   : (std::min(drain_rate(), 4 * sample) + sample) / 2;
  sample_began_ = now;
  sample_bytes_ = 0;
  sample_ran_dry_ = limit_ == Limit::kNone;
}

bool Allowance::spend(uint64_t bytes, uint64_t unacknowledged_bytes, Time now, uint64_t max_window_bytes) {
  const double earned = rate() * to_seconds(now - std::exchange(balanced_, now));
  // Small windows may open for all at once, and must not let out a burst of savings.
  const double savings = std::min(rate() * to_seconds(kSavings), static_cast<double>(credit_.window_bytes));
  balance_bytes_ = std::clamp(balance_bytes_ + earned, -rate() * to_seconds(kLongestWait),
                              std::max(kMinSavingsBytes, savings));
  if (limit_ == Limit::kRate) hungry_until_ = now + 2 * kSavings;

  if (unacknowledged_bytes >= std::min(window_bytes(), max_window_bytes)) {
    limit_ = Limit::kWindow;
  } else {
    limit_ = balance_bytes_ < 0 ? Limit::kRate : Limit::kNone;
  }
  if (limit_ != Limit::kNone) return false;
  set_in_flight(unacknowledged_bytes + bytes, now);
  balance_bytes_ = std::max(balance_bytes_ - static_cast<double>(bytes), -rate() * to_seconds(kLongestWait));
  return true;
}

void Allowance::on_drained() {
  limit_ = Limit::kNone;
  sample_ran_dry_ = true;
}

Time Allowance::due() const {
  if (limit_ != Limit::kRate) return Time::max();
  return balanced_ + from_seconds(-balance_bytes_ / rate()) + 1us;
}

}  // namespace ccr::pacing
