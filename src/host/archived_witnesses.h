// The witnesses on this host that an archiver has read. An upgrade replaces all that have the earlier log, so
// these stay until the archives have it. Any thread may call.
#pragma once

#include "copy/services.h"

namespace ccr::host {

class ArchivedWitnesses {
 public:
  explicit ArchivedWitnesses(copy::Services& services) : services_(services) {}

  void note(protocol::CopyId witness, uint64_t conversion, uint64_t disk_bytes);
  bool contains(protocol::CopyId witness);
  // Of one that `record` no longer names. Never while the disk is short. Blocks.
  bool is_awaited(protocol::CopyId witness, const protocol::Record& record);

 private:
  struct Witness {
    uint64_t conversion;
    uint64_t disk_bytes;
  };

  copy::Services& services_;
  std::mutex mutex_;
  std::map<protocol::CopyId, Witness> witnesses_;
};

}  // namespace ccr::host
