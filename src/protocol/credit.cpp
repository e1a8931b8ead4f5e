#include "protocol/credit.h"

#include <algorithm>
#include <utility>

namespace ccr::protocol {
namespace {

// Unused credit is kept for this long, so that a late wake-up loses none.
constexpr Duration kSavings = 2ms;
constexpr double kMinSavingsBytes = 32 * kKiB;
// However low the rate, an entry goes this often. So a short link never looks like a stuck replica.
constexpr Duration kLongestWait = 150ms;
// For the same reason, no more is unacknowledged than the replica has lately stored in this time.
constexpr Duration kLongestWindow = 100ms;
constexpr Duration kSampleTime = 20ms;
constexpr double kRecoveryPerSample = 1.25;

}  // namespace

double Allowance::rate() const { return std::max(1.0, static_cast<double>(credit_.bytes_per_second)); }
double Allowance::drain_rate() const { return std::min(rate(), measured_rate_); }
bool Allowance::replica_is_slow() const { return limit_ == Limit::kWindow && measured_rate_ < rate() / 2; }
bool Allowance::hungry(Time now) const { return now < hungry_until_; }

// After a quiet spell it starts small, and grows with each acknowledgement.
uint64_t Allowance::window_bytes() const {
  return std::min(credit_.window_bytes, std::max({kMinWindowBytes, proven_bytes_, 2 * sample_bytes_}));
}

void Allowance::on_acknowledged(uint64_t bytes, Time now) {
  sample_bytes_ += bytes;
  const Duration elapsed = now - sample_began_;
  if (elapsed < kSampleTime) return;
  const double sample = static_cast<double>(sample_bytes_) / to_seconds(elapsed);
  proven_bytes_ = static_cast<uint64_t>(sample * to_seconds(kLongestWindow));
  // A replica that was left waiting could have taken more.
  measured_rate_ = sample_ran_dry_ ? std::min<double>(std::max(sample, measured_rate_ * kRecoveryPerSample),
                                                      kUnlimitedRate)
                                   : (std::min(drain_rate(), 4 * sample) + sample) / 2;
  sample_began_ = now;
  sample_bytes_ = 0;
  sample_ran_dry_ = limit_ == Limit::kNone;
}

bool Allowance::spend(uint64_t bytes, uint64_t unacknowledged_bytes, Time now) {
  const double earned = rate() * to_seconds(now - std::exchange(balanced_, now));
  // Small windows may open for all at once, and must not let out a burst of savings.
  const double savings = std::min(rate() * to_seconds(kSavings), static_cast<double>(credit_.window_bytes));
  balance_bytes_ = std::clamp(balance_bytes_ + earned, -rate() * to_seconds(kLongestWait),
                              std::max(kMinSavingsBytes, savings));
  if (limit_ == Limit::kRate) hungry_until_ = now + 2 * kSavings;

  if (unacknowledged_bytes >= window_bytes()) {
    limit_ = Limit::kWindow;
  } else {
    limit_ = balance_bytes_ < 0 ? Limit::kRate : Limit::kNone;
  }
  if (limit_ != Limit::kNone) return false;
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

}  // namespace ccr::protocol
