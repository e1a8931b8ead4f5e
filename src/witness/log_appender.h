// Turns a witness's steps into batches, and writes those to its log, one at a time. It has no thread and no
// clock, and its files are passed in, so the simulator runs it as a LogWriter does. One caller at a time.
#pragma once

#include <variant>

#include "witness/log_reader.h"
#include "witness/sector_frame.h"

namespace ccr::witness {

struct LogStep {
  struct AcceptTerm {
    protocol::Term term;
  };
  struct Truncate {
    protocol::Index keep_through;
  };
  using Action = std::variant<AcceptTerm, protocol::Entry, Truncate>;

  Action action;
  protocol::Position released;  // the mark when it was made
};

class LogAppender {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Result<Segment> take_segment(SegmentNumber number) = 0;  // an empty one that is durable
    virtual Serial first_serial() const = 0;                         // that no merge has taken
    virtual void on_durable(const Batch& batch, SegmentNumber segment, uint64_t bytes) = 0;
  };

  // A batch, from when it leaves the queue until it is durable.
  struct Write {
    Batch batch;
    uint64_t step_count = 0;
    uint64_t entry_bytes = 0;
    bool is_needed = false;  // more than a test of the disk, a release mark, or the seal of those
    ByteView sectors{};      // none if a full disk leaves it out
  };

  // It takes the state, the cuts and the current segment of `end`.
  LogAppender(protocol::CopyId copy, LogEnd& end, Owner& owner);

  // Each write goes through these four in order. The first takes steps from the front of `queue`, which
  // `mark` follows. The second may be repeated, and takes a new segment unless the write fits this one.
  void take_steps(std::deque<LogStep>& queue, const protocol::Position& mark);
  Result<> encode();
  Result<> write() const;
  void finish();

  bool start_write(AsyncWriter& writer) const;  // in place of write
  const std::optional<Write>& in_hand() const { return write_; }
  const Segment& segment() const { return segment_; }
  bool fits_segment(uint64_t entry_bytes) const;
  void free_memory() { frame_ = SectorFrame(); }  // between writes

 private:
  void add_step(LogStep& step);

  const protocol::CopyId copy_;
  Owner& owner_;
  LogState state_;
  Cuts cuts_;
  Segment segment_;
  std::optional<Segment> next_;   // if the write closes the present one
  bool follows_entries_ = false;  // the last batch had some
  std::optional<Write> write_;
  SectorFrame frame_;
};

}  // namespace ccr::witness
