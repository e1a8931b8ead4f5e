#include "protocol/replication/contention.h"

#include <algorithm>
#include <utility>

#include "protocol/replication/lateness.h"

namespace ccr::protocol {
namespace {

// Cores count as short once they have been so for over a fifth of the time, and for up to 7 s afterwards.
constexpr Duration kTelling = 300ms;
constexpr Duration kMost = 2s;
constexpr int kForgetting = 4;

constexpr Duration kDisksBusyFor = 30s;

}  // namespace

void Contention::on_cores(bool are_short, bool is_surge, Time now) {
  const Duration passed = now - std::exchange(sampled_, now);
  const Duration more = are_short ? std::min(passed, kUsualDelay) : -passed / kForgetting;
  short_for_ = std::clamp<Duration>(short_for_ + more, 0ns, kMost);
  is_crowded_surge_ = are_short && is_surge;
}

// Two disks hardly fail together. If both are late, they have too much to do.
void Contention::on_disks(const Log& log, Index stored, Index received, Time now) {
  if (std::exchange(stored_, stored) != stored || received <= stored) disks_late_at_.reset();
  if (received <= stored) return;
  if (!disks_late_at_)
    disks_late_at_ = now + allowance_for(log.bytes_between(stored, received)) + kLeastLateness;
  if (now >= *disks_late_at_) disks_busy_until_ = now + kDisksBusyFor;
}

bool Contention::may_witness_wait_for_core() const { return is_crowded_surge_ || short_for_ >= kTelling; }

}  // namespace ccr::protocol
