// A witness's log as bytes: the shipped writer and reader, on files in memory. A Disk gives it every step,
// and requires of it after each crash exactly what its own model has.
#pragma once

#include "tests/sim/memory_files.h"
#include "witness/log_appender.h"

namespace ccr::sim {

class LogFiles final : witness::LogAppender::Owner {
 public:
  using Steps = std::deque<witness::LogStep>;
  struct Found {
    protocol::Term term = 0;
    std::vector<protocol::Position> entries;  // that no merge has taken
  };

  explicit LogFiles(protocol::CopyId copy);

  void seed(const protocol::Position& checkpoint) { stored_.checkpoint = checkpoint; }
  void write(Steps steps);  // durably, in as few batches as it takes
  // The disk fills or fails while it writes the first batch of these, and then the power does. If that batch
  // was whole all the same, it is taken back, since the model has decided that it was not.
  void tear(Steps steps);
  void merge_through(protocol::Index index);
  Found reopen();

  void back_up() { backup_ = stored_; }
  void roll_back();  // call reopen next

 private:
  // The last two stand for the manifest.
  struct Stored {
    MemoryFiles files;
    protocol::Position checkpoint{};
    witness::LogStart start{};
  };

  Result<witness::Segment> take_segment(witness::SegmentNumber number) override;
  witness::Serial first_serial() const override { return stored_.start.serial; }
  void on_durable(const witness::Batch& batch, witness::SegmentNumber segment, uint64_t bytes) override;

  Result<> write_batch(Steps& steps);
  witness::LogEnd recover();

  Stored stored_;
  std::optional<Stored> backup_;
  const witness::Folder folder_;
  std::optional<witness::LogAppender> appender_;
  witness::Cuts cuts_;
  witness::Serial next_serial_ = 0;
};

}  // namespace ccr::sim
