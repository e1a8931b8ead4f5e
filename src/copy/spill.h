// Keeps what is too large for a copy's own memory: in unnamed files, with checksums, or else in memory that
// the host can spare. It belongs to one thread. A file goes when the last bytes in it do.
#pragma once

#include <atomic>
#include <functional>

#include "protocol/replication/kept.h"
#include "witness/disk_budget.h"

namespace ccr::copy {

class Spill {
 public:
  // `memory_limit` is for all of this process's spills together.
  Spill(std::shared_ptr<witness::DiskBudget> disk, std::function<uint64_t()> memory_limit)
      : disk_(std::move(disk)), memory_limit_(std::move(memory_limit)) {}
  Spill(const Spill&) = delete;
  ~Spill() { claim(0); }

  Result<protocol::Kept> keep(Blob bytes);         // fails if there is room in neither
  std::optional<protocol::Kept> lend(Blob bytes);  // only in memory
  // Counts memory that its owner keeps by itself, in place of the last claim. False if that is too much more.
  bool claim(uint64_t bytes);

 private:
  struct File;
  class Extent;

  Result<protocol::Kept> write(ByteView bytes);

  std::shared_ptr<witness::DiskBudget> disk_;
  std::function<uint64_t()> memory_limit_;
  std::weak_ptr<File> file_;
  size_t used_ = 0;
  uint64_t claimed_bytes_ = 0;
};

}  // namespace ccr::copy
