// What a workload told whom, out of its archive. The call blocks.
#pragma once

#include "archive/archive.h"

namespace ccr::archive {

struct Reply {
  UnixMicros time = 0;
  ConnectionId connection = 0;  // as the guest knows it
  std::string_view address;     // the client's; empty if it is not known
  ByteView data;
};

// Where the trail does not simply go on.
struct Seam {
  enum class Kind : uint8_t {
    kStart,  // of the workload's life, at `to`
    kHandOver,
    kSetback,  // of the clock
    // From here on, replies that were asked for may be missing.
    kLateStart,  // the archive begins at `to`, and the workload may have served before
    kGap,
    kForcedRecovery,
    kForcedTakeOver,
    kClockWasAhead,  // those just before this setback had times past `until`
    kEnd,            // at `from`
  };
  Kind kind = Kind::kStart;
  UnixMicros from = 0;
  UnixMicros to = 0;

  bool may_hide_replies() const { return kind >= Kind::kLateStart; }
};

// Both times are included. Without one, the trail goes as far as the archive does.
struct Period {
  std::optional<UnixMicros> since;
  std::optional<UnixMicros> until;
  UnixMicros now = 0;

  UnixMicros end() const { return until.value_or(std::max(since.value_or(0), now)); }  // that it must reach
};

struct TrailVisitor {
  std::function<Result<>(const Reply&)> on_reply;
  std::function<void(const Seam&)> on_seam;
  std::function<void()> on_datagrams = [] {};  // once, if the workload publishes any: no trail has those
};

// In the order of release.
Result<> read_trail(const Archive& archive, const Period& period, const TrailVisitor& visitor);

}  // namespace ccr::archive
