// The bytes of a stopgap log's files. See docs/formats/stopgap.md. Pure functions.
#pragma once

#include "protocol/replication/stretch.h"
#include "witness/sector_frame.h"

namespace ccr::witness {

// One write. Without entries it only tests the disk.
struct StopgapBatch {
  protocol::WorkloadId workload = 0;
  std::string name;
  protocol::GenerationId generation = 0;
  protocol::Mark after;
  std::vector<protocol::Entry> entries{};

  void add_to(std::vector<protocol::Stretch>& stretches) const;
};

// Whole sectors, for that offset of the file with that id. They last as long as `frame`.
Result<ByteView> encode(const StopgapBatch& batch, uint64_t file, uint64_t offset, SectorFrame& frame);
// Every batch that checks out, also past damage. It fails if a later version wrote the file, or if damage
// leaves no entry, since the file would then pass for a blank.
Result<std::vector<StopgapBatch>> decode_stopgap(uint64_t file, ByteView bytes);

}  // namespace ccr::witness
