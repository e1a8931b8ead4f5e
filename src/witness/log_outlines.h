// Keeps in memory what a dense segment holds besides its whole pages. A merge leaves most of those out, and
// so need not read the segment. It sees only segments begun since the store opened, and all of a process's
// take at most 64 MiB; what it lacks is read from the disk. Any thread may call, but one at a time notes
// batches.
#pragma once

#include <map>
#include <mutex>

#include "witness/log_reader.h"

namespace ccr::witness {

// Its body lacks the whole pages, which only reread_entry can supply.
inline bool is_outline(const protocol::Entry& entry, const EntryPlace& place) {
  return size_of(entry) < place.size;
}

class LogOutlines {
 public:
  ~LogOutlines();

  void note_batch(const Batch& batch, SegmentNumber segment, uint64_t offset);  // each, once it is durable
  std::optional<std::vector<PlacedEntry>> recall(SegmentNumber segment) const;  // dropped entries too
  void forget_before(SegmentNumber segment);

 private:
  bool add(const PlacedEntry& placed);
  void drop_open();

  // The noting thread's, while the open segment is dense.
  std::optional<Bytes> open_;
  uint64_t open_entry_bytes_ = 0;
  uint64_t open_claim_ = 0;  // on the process's bytes

  mutable std::mutex mutex_;
  std::map<SegmentNumber, Blob> closed_;
};

}  // namespace ccr::witness
