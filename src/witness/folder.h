// The names of a copy's files, and the operations on its directory.
#pragma once

#include <set>

#include "base/file.h"
#include "protocol/record/record.h"
#include "witness/direct_file.h"
#include "witness/disk_budget.h"

namespace ccr::witness {

using SegmentNumber = uint64_t;

// Each call asks for so many bytes in all. They go back when the last copy of it does.
using MemoryLoan = std::function<bool(uint64_t bytes)>;

struct Folder {
  Path path;
  protocol::CopyId copy = 0;  // seeds every checksum but the manifest's
  std::shared_ptr<DiskBudget> disk = std::make_shared<DiskBudget>(path);
  std::function<MemoryLoan()> borrow_memory{};  // as in Options

  Path manifest() const { return path / "manifest"; }
  Path record() const { return path / "record"; }
  Path image() const { return path / "image"; }
  Path archived() const { return path / "archived"; }  // empty, and only if an archive may trust its log
  Path segment(SegmentNumber number) const { return path / fmt::format("log-{:08}", number); }
  Result<DirectFile> open_segment(SegmentNumber number, int flags) const {
    return DirectFile::open(segment(number), flags, disk->files());
  }

  // One owner at a time, until the descriptor closes. Waits a while for the last owner's threads to end.
  Result<Fd> lock(Duration patience = 10s) const;
  // Removes the drafts that a crash left, and makes the names that remain durable.
  Result<> tidy() const;
  Result<> remove() const;  // only what ccr made: any other file stays, and with it the directory
  Result<std::set<SegmentNumber>> list_segments() const;
};

}  // namespace ccr::witness
