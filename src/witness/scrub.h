// Reads a live copy's files back from the disk, by their names, and tests every checksum that a restart would
// depend on. It goes a slice at a time, and holds nothing in between, so that it keeps no merge back.
#pragma once

#include "witness/catalog.h"

namespace ccr::witness {

// How far one pass over one part of a copy has come.
struct ScrubCursor {
  enum class Part : uint8_t { kManifestAndRecord, kImage, kLog } part;
  uint64_t next = 0;                          // a block or a segment
  std::optional<SegmentNumber> last_segment;  // a pass must end, though the log grows
  bool finished = false;
};

// Blocks. An error leaves the cursor where it was.
Result<> scrub_slice(const Folder& folder, const Catalog& catalog, ScrubCursor& cursor, Pace& pace);

bool is_disk_error(const Error& error);  // of the device or its file system, and so it may pass
// That, or one which speaks against a copy's files. The rest are shortages, denials, or a wrong question.
bool is_damage(const Error& error);
bool is_loss(const Error& error);  // damage to more than the record, without which a copy still opens

}  // namespace ccr::witness
