// Finds the moment that a restore is to reach, and the base to start from. The calls block.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

struct RestorePoint {
  Moment moment;
  BaseId base;
  Manifest manifest;
  Number last_object = 0;  // whose header named the moment, so the log must lead to it
  std::optional<Settings> settings{};
  Number stretch = 0;  // if not 0, all of this is in the stretch before that run
};

// Neither takes an earlier moment in place of one that cannot be restored. Its error names one, if there is
// any. A time in a gap, past the archive's end, or that the clock showed twice, is an error too.
Result<RestorePoint> last_restore_point(const Archive& archive, const LogHeader& last);
Result<RestorePoint> restore_point_at(const Archive& archive, UnixMicros time);

// The base from which that moment is restored, if it has any.
Result<std::optional<Base>> base_for(const Archive& archive, const std::vector<BaseId>& bases,
                                     const Moment& moment);
// Whether that object's run took over from one that has all that was ever released.
Result<bool> follows_hand_over(const Archive& archive, const LogHeader& header);

// The first object that a reader needs for all from that time on.
Result<Number> first_object_for(const Archive& archive, const std::vector<BaseId>& bases, UnixMicros time);

}  // namespace ccr::archive
