#include "host/pacer.h"

namespace ccr::host {
namespace {

constexpr uint64_t kEpochsInFlight = 4;
// A guest that cannot drain its input is short of CPU. If its stores fault, longer epochs take less of that.
constexpr Duration kBusyEpoch = 1ms;
constexpr Duration kFaultingBusyEpoch = 4ms;
constexpr Duration kCountingTime = 20ms;
constexpr double kManyFaultsPerSecond = 10'000;

}  // namespace

channel::Pacing Pacer::pacing(protocol::Primary& primary, uint64_t epochs_closed, uint64_t faults, Time now) {
  if (now - counted_ >= kCountingTime) {
    const double seconds = to_seconds(now - std::exchange(counted_, now));
    faulting_ = static_cast<double>(faults - std::exchange(faults_, faults)) > kManyFaultsPerSecond * seconds;
  }
  channel::Pacing pacing;
  pacing.busy_epoch = faulting_ ? kFaultingBusyEpoch : kBusyEpoch;
  pacing.paused = primary.guest_must_pause(now);
  pacing.one_event_per_epoch = primary.gateways().careful();
  pacing.fixed = fixed_epoch_ != 0ns;
  if (pacing.fixed) pacing.max_epoch = fixed_epoch_;
  const uint64_t in_flight = primary.gateways().unreleased_epochs();
  pacing.epochs_allowed = epochs_closed + kEpochsInFlight - std::min(in_flight, kEpochsInFlight);
  return pacing;
}

}  // namespace ccr::host
