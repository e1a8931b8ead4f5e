#include "host/pacer.h"

namespace ccr::host {
namespace {

constexpr uint64_t kEpochsInFlight = 4;
// A guest that cannot drain its input is short of CPU, and longer epochs take less of it.
constexpr Duration kBusyEpoch = 4ms;

}  // namespace

channel::Pacing Pacer::pacing(protocol::Primary& primary, uint64_t epochs_closed, Time now) {
  channel::Pacing pacing;
  pacing.busy_epoch = kBusyEpoch;
  pacing.paused = primary.guest_must_pause(now);
  pacing.one_event_per_epoch = primary.gateways().careful();
  pacing.fixed = fixed_epoch_ != 0ns;
  if (pacing.fixed) pacing.max_epoch = fixed_epoch_;
  const uint64_t in_flight = primary.gateways().unreleased_epochs();
  pacing.epochs_allowed = epochs_closed + kEpochsInFlight - std::min(in_flight, kEpochsInFlight);
  return pacing;
}

}  // namespace ccr::host
