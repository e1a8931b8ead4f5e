// A witness's files, or a bridge's. Writes become durable in order, and a crash keeps any prefix of those
// that were not: a torn write fails its checksum, and ends the log. LogFiles must agree with that model.
#pragma once

#include "tests/sim/log_files.h"
#include "tests/sim/toy_guest.h"

namespace ccr::sim {

struct Snapshot {
  Checkpoint checkpoint;
  Image image;

  void apply(const Entry& entry);
};

class Disk {
 public:
  struct Contents {
    Term term = 0;
    Snapshot base;
    std::deque<Entry> log;
    std::optional<Record> record;
    Index released = 0;  // of a bridge
  };
  struct Fence {
    Term term;
  };
  struct Truncation {
    Index keep_through;
  };
  struct ReleaseMark {
    Index index;
  };
  using Write = std::variant<Fence, Entry, Truncation, ReleaseMark, Record>;

  explicit Disk(Facts& facts, bool has_files = true);  // they take time, so only some disks have them

  void seed(const Snapshot& base);
  Ticket write(Write write);
  void release(const Position& position) { released_ = position; }
  bool dirty() const { return !unsynced_.empty(); }
  Ticket sync(Random& random);  // of some writes
  void crash(Random& random);
  void merge_through(Index index);
  Snapshot read(Index index) const;

  void back_up();
  bool roll_back();  // to the backup, if there is one

  const Contents& contents() const { return contents_; }
  Facts& facts() const { return facts_; }

 private:
  void persist(size_t count);
  LogFiles::Steps take_steps(size_t count);  // of the first so many writes
  void reopen_files();

  Facts& facts_;
  Contents contents_;
  std::optional<Contents> backup_;
  std::deque<Write> unsynced_;
  Ticket synced_ = 0;
  std::unique_ptr<LogFiles> files_;
  Position released_;
  std::deque<Position> marks_;  // one for each of unsynced_
};

}  // namespace ccr::sim
