// What one host's stopgap log has durably. The shipped witness::Stopgaps keeps the same in files in memory,
// and whatever a recovery takes is read from those.
#pragma once

#include <map>

#include "protocol/replication/deletion.h"
#include "tests/sim/memory_files.h"
#include "witness/stopgaps.h"

namespace ccr::sim {

class StopgapLog {
 public:
  StopgapLog() = default;
  // A copy is a backup of the disk.
  StopgapLog(const StopgapLog& other) { *this = other; }
  StopgapLog& operator=(const StopgapLog& other);

  void append(protocol::GenerationId generation, protocol::Mark after, std::vector<protocol::Entry> batch);
  // The disk is full, so the write fails, or at least is not confirmed. The power then fails too.
  void fail_to_append(protocol::GenerationId generation, protocol::Mark after,
                      std::vector<protocol::Entry> batch);
  std::vector<protocol::Entry> read(const protocol::Stretch& stretch);  // after a restart of its host
  void tend(const protocol::Lookup& sealed, bool is_serving);

  std::vector<protocol::Stretch> stretches;
  std::map<std::pair<protocol::GenerationId, protocol::Mark>, protocol::Position> entries;

 private:
  witness::Stopgaps& opened();

  MemoryFiles files_{1};
  witness::DiskBudget disk_{"data", files_};
  std::optional<witness::Stopgaps> logs_;
};

}  // namespace ccr::sim
