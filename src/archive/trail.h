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

// Where one run of the log follows another. At the archive's start, `from` is 0.
struct Seam {
  RunCause cause = RunCause::kStart;
  UnixMicros from = 0;
  UnixMicros to = 0;
};

struct TrailVisitor {
  std::function<Result<>(const Reply&)> on_reply;
  std::function<void(const Seam&)> on_seam;
};

// In the order of release. Both times are included.
Result<> read_trail(const Archive& archive, UnixMicros since, UnixMicros until, const TrailVisitor& visitor);

}  // namespace ccr::archive
