// When a guest closes an epoch. The host chooses the limits, and the guest applies them between callbacks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace ccr::pacing {

// An idle guest closes no epochs. Otherwise it closes one:
//  - early, once input was consumed or output waits, fewer than `epochs_allowed` have been closed,
//    `min_epoch` has passed since the last, and input is drained or the epoch is `busy_epoch` old;
//  - whatever the permits, when the epoch is `max_epoch` old or `max_dirty_pages` are dirty;
//  - or, if `fixed`, only on a tick every `max_epoch`.
struct Pacing {
  Duration min_epoch = 0ms;
  Duration busy_epoch = 1ms;
  Duration max_epoch = 25ms;
  bool fixed = false;
  uint64_t epochs_allowed = UINT64_MAX;  // in total, by this process
  uint32_t max_dirty_pages = UINT32_MAX;
  bool one_event_per_epoch = false;  // closes an epoch after every callback, whatever the permits
  bool polls = false;                // does not sleep for a while after work
  bool paused = false;               // starts no callback, timers included, but still closes epochs
  bool holds_timer = false;          // takes only input. The runtime of 0.5.0 ignores this.
};

struct EpochProgress {
  Time first_tick;             // of fixed epochs
  Time last_close;             // of the epoch before
  uint64_t closed = 0;         // epochs so far
  std::optional<Time> opened;  // when this epoch's first callback began
  bool awaited = false;        // input was consumed, or output waits
  uint64_t dirty_pages = 0;
};

// Polling goes on for this long after the last work, which bridges a slow write to a disk.
inline constexpr Duration kPollAfterWork = 5ms;

inline constexpr Time kNever = Time::max();

// When the open epoch is due if nothing more happens. That may be in the past.
inline Time close_time(const Pacing& pacing, const EpochProgress& epoch, bool input_drained) {
  if (!epoch.opened) return kNever;
  const Time opened = *epoch.opened;
  if (pacing.one_event_per_epoch) return opened;
  const Time latest = opened + pacing.max_epoch;
  if (pacing.fixed) return latest - (opened - epoch.first_tick) % pacing.max_epoch;
  if (epoch.dirty_pages >= pacing.max_dirty_pages) return opened;
  if (!epoch.awaited || epoch.closed >= pacing.epochs_allowed) return latest;
  const Time gathered = input_drained ? opened : opened + pacing.busy_epoch;
  return std::min(latest, std::max(gathered, epoch.last_close + pacing.min_epoch));
}

}  // namespace ccr::pacing
