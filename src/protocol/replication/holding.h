// What a copy carries from one role to the next, and how it bounds the memory of that.
#pragma once

#include "protocol/environment.h"

namespace ccr::protocol {

// Beyond this, a copy's entries or output go to Environment::spill.
inline constexpr uint64_t kSpillAbove = 32 * kMiB;
// A laggard that lacks more is filled afresh (L3).
inline constexpr uint64_t kMaxRetainedBytes = 256 * kMiB;

// Whether a copy that knows of nothing doubled may take another's word for it. A workload that began without
// notaries had one image, which its primary called doubled, and which 0.5.0 went on calling so.
bool may_believe_doubled(const Record& record);

// Its image and `streams` stand at `applied`.
struct Holding {
  Log log;
  Streams streams;
  Index applied = 0;
  uint64_t claimed_bytes = 0;  // by Environment::retain
  Index doubled = 0;  // up to here no one disk's loss would lose an entry (W6); 0 if it might lose the image

  Keep keep(Environment& environment) const;                               // for the next update of `streams`
  Result<Entry> keep(const Entry& entry, Environment& environment) const;  // for `log`
  // Drops the retired entries before that one, or with 0 all. False if there is no room for the rest.
  bool trim(Index first_retained, Environment& environment);
};

}  // namespace ccr::protocol
