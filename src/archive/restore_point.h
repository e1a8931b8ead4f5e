// Finds the moment that a restore is to reach, and the base to start from. The calls block.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

struct RestorePoint {
  Moment moment;
  BaseId base;
  Manifest manifest;
  Number last_object = 0;  // whose header named the moment, so the log must lead to it
};

// Neither takes an earlier moment in place of one that cannot be restored. Its error names one, if there is
// any.
Result<RestorePoint> last_restore_point(const Archive& archive, const LogHeader& last);
Result<RestorePoint> restore_point_at(const Archive& archive, UnixMicros time);

// The first object that a reader needs for all from that time on.
Result<Number> first_object_for(const Archive& archive, const std::vector<BaseId>& bases, UnixMicros time);

}  // namespace ccr::archive
