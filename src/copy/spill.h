// Keeps what is too large for a copy's own memory: in unnamed files, with checksums, or else in memory that
// the host can spare. It belongs to one thread. A file goes when the last bytes in it do.
#pragma once

#include "copy/memory_budget.h"
#include "protocol/replication/kept.h"
#include "witness/disk_budget.h"

namespace ccr::copy {

class Spill {
 public:
  // It borrows no memory once all loans come to `most_bytes`.
  Spill(std::shared_ptr<witness::DiskBudget> disk, MemoryBudget& memory, uint64_t most_bytes = UINT64_MAX)
      : disk_(std::move(disk)), memory_(memory), most_bytes_(most_bytes) {}
  Spill(const Spill&) = delete;

  Result<protocol::Kept> keep(Blob bytes);         // fails if there is room in neither
  std::optional<protocol::Kept> lend(Blob bytes);  // only in memory
  // Counts memory that its owner keeps by itself, in place of the last claim. False if that is too much more.
  bool claim(uint64_t bytes) { return memory_.lend(claimed_, bytes, most_bytes_); }

 private:
  struct File;
  class Extent;

  Result<protocol::Kept> write(ByteView bytes);

  std::shared_ptr<witness::DiskBudget> disk_;
  MemoryBudget& memory_;
  uint64_t most_bytes_;
  std::weak_ptr<File> file_;
  size_t used_ = 0;
  MemoryBudget::Booking claimed_;
};

}  // namespace ccr::copy
