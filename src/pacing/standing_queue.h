// Notices a disk that takes a little less than a guest's uncompressed entries need. No I/O; one thread.
//
// Its queue fills the witness's window, which is a tenth of a second, and compressing only while that is shut
// would leave it full. journal/burst-priority.md has the figures.
#pragma once

#include "pacing/surge_meter.h"

namespace ccr::pacing {

class StandingQueue {
 public:
  void on_chunk(size_t raw_bytes, Time now) { surge_.add(raw_bytes, now); }
  // An epoch was held that much longer than the standby is behind. Busy cores would delay both.
  void on_release(Duration held_for_disks, Time now);

  // In a surge too, which such a disk would otherwise take twice as long to store.
  bool calls_for_compression(Time now) const;

 private:
  SurgeMeter surge_;
  Time released_{};
  double queued_part_ = 0;  // of the time, lately
  Time remembered_until_{};
};

}  // namespace ccr::pacing
