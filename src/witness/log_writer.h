// Appends to the log. The event loop queues steps, and a thread writes all that wait as one batch, with one
// write in flight. That thread ends when the workload falls idle. All public calls are the event loop's.
#pragma once

#include <variant>

#include "witness/merger.h"
#include "witness/store.h"

namespace ccr::witness {

class LogWriter {
 public:
  LogWriter(protocol::CopyId copy, LogEnd end, SegmentSupply& supply, Catalog& catalog, Merger& merger,
            Background& background);

  // From any thread, before the first append, truncate or release.
  void start_at(const protocol::Position& position);

  Ticket accept_term(protocol::Term term);
  Ticket append(const protocol::Entry& entry);
  Ticket truncate(protocol::Index keep_through);
  void release(protocol::Index index);
  void flush();
  void interrupt();  // after the store has stopped

  Ticket durable() const { return durable_; }
  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  struct AcceptTerm {
    protocol::Term term;
  };
  struct Truncate {
    protocol::Index keep_through;
  };
  using Action = std::variant<AcceptTerm, protocol::Entry, Truncate>;
  struct Step {
    Action action;
    protocol::Position released;
  };
  // A batch in the making.
  struct Work {
    Batch batch;
    uint64_t step_count = 0;
    uint64_t entry_bytes = 0;
  };

  Ticket stage(Action action);
  void wake_writer(std::unique_lock<std::mutex> lock);

  Result<> run();
  std::optional<Work> wait_for_work();
  void add_step(Step& step, Work& work);
  Result<> write(Batch& batch, Bytes& frame, AlignedBuffer& buffer);

  const protocol::CopyId copy_;
  SegmentSupply& supply_;
  Catalog& catalog_;
  Merger& merger_;
  Background& background_;
  std::atomic<Ticket> durable_ = 0;
  std::atomic<uint64_t> queued_bytes_ = 0;

  // The event loop's.
  protocol::Position base_;  // what unreleased_ follows
  Ticket last_ticket_ = 0;
  std::vector<Step> staged_;
  protocol::Position released_;  // nothing until the first release
  std::deque<protocol::Position> unreleased_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Step> queue_;
  protocol::Position mark_;  // the release mark that follows all of the queue
  bool needs_seal_ = false;  // the last batch has nothing after it, or the mark has moved since
  bool running_ = false;

  // The writing thread's.
  LogState state_;
  Cuts cuts_;
  Segment segment_;
};

}  // namespace ccr::witness
