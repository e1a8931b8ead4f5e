#include "pacing/pacer.h"

#include <utility>

namespace ccr::pacing {
namespace {

constexpr uint64_t kEpochsInFlight = 12;
// A guest that cannot drain its input is short of CPU. If its stores fault, longer epochs take less of that.
constexpr Duration kBusyEpoch = 1ms;
constexpr Duration kFaultingBusyEpoch = 4ms;
constexpr Duration kCountingTime = 20ms;
constexpr double kManyFaultsPerSecond = 10'000;

}  // namespace

Pacing Pacer::pacing(uint64_t epochs_closed, uint64_t epochs_in_flight, uint64_t faults, Time now) {
  if (now - counted_ >= kCountingTime) {
    const double seconds = to_seconds(now - std::exchange(counted_, now));
    faulting_ = static_cast<double>(faults - std::exchange(faults_, faults)) > kManyFaultsPerSecond * seconds;
  }
  Pacing pacing;
  pacing.busy_epoch = faulting_ ? kFaultingBusyEpoch : kBusyEpoch;
  pacing.fixed = fixed_epoch_ != 0ns;
  if (pacing.fixed) pacing.max_epoch = fixed_epoch_;
  pacing.epochs_allowed = epochs_closed + kEpochsInFlight - std::min(epochs_in_flight, kEpochsInFlight);
  return pacing;
}

}  // namespace ccr::pacing
