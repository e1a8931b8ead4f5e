// Decides when the log is written, and by whom. The event loop queues steps, and all that wait go out as one
// batch, with one write in flight. The loop starts the usual small batch itself, through an AsyncWriter, or
// writes it outright if the disk is quick. A thread writes whatever might block or take long, and everything
// if there is no AsyncWriter. That thread ends when the workload falls idle. All public calls are the event
// loop's.
#pragma once

#include "witness/log_appender.h"
#include "witness/merger.h"
#include "witness/record_file.h"
#include "witness/store.h"

namespace ccr::witness {

class LogWriter final : LogAppender::Owner {
 public:
  LogWriter(protocol::CopyId copy, LogEnd end, SegmentSupply& supply, Catalog& catalog, Merger& merger,
            RecordFile& record, Background& background, OpenAsyncWriter open_async, Duration quick_write);

  // From any thread, before the first append, truncate or release.
  void start_at(const protocol::Position& position);

  Ticket accept_term(protocol::Term term);
  Ticket append(const protocol::Entry& entry);
  Ticket truncate(protocol::Index keep_through);
  void release(protocol::Index index);
  void flush();
  void set_may_wait(bool may_wait) { may_wait_ = may_wait; }  // as in Store
  void collect();                                             // when the store's wake_fd has fired
  void interrupt();                                           // after the store has stopped

  Ticket durable() const { return durable_; }
  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  enum class Turn : uint8_t { kNobody, kAsync, kLoop, kThread };
  using Lock = std::unique_lock<std::mutex>;

  Result<Segment> take_segment(SegmentNumber number) override { return supply_.take(number); }
  Serial first_serial() const override;
  void on_durable(const Batch& batch, SegmentNumber segment, uint64_t bytes) override;

  Ticket stage(LogStep::Action action);
  void dispatch(Lock lock);
  bool is_routine() const;
  bool start_async();
  void write_on_loop(Lock lock);
  void require_seal(Lock lock);
  void wake_thread(Lock lock);

  Result<> run();
  bool await_turn(Lock& lock);
  Result<> write_and_wait();
  void finish();

  SegmentSupply& supply_;
  Catalog& catalog_;
  Merger& merger_;
  RecordFile& record_;
  Background& background_;
  const OpenAsyncWriter open_async_;
  const Duration quick_write_;  // see Options
  std::atomic<Ticket> durable_ = 0;
  std::atomic<uint64_t> queued_bytes_ = 0;

  // The event loop's.
  protocol::Position base_;  // what unreleased_ follows
  Ticket last_ticket_ = 0;
  bool may_wait_ = true;
  std::vector<LogStep> staged_;
  protocol::Position released_;  // nothing until the first release
  std::deque<protocol::Position> unreleased_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<LogStep> queue_;
  protocol::Position mark_;  // the release mark that follows all of the queue
  bool needs_seal_ = false;  // the last batch has nothing after it, or the mark has moved since
  Time quiet_since_;
  bool running_ = false;          // the thread; always so while a seal is needed or it is somebody's turn
  AsyncWriter* async_ = nullptr;  // the thread's, for as long as it runs
  Turn turn_ = Turn::kNobody;

  // The thread's during its turn, and otherwise under the mutex.
  LogAppender appender_;
  Duration write_time_ = 100us;  // lately, of those that were waited for
  uint64_t untimed_writes_ = 0;
  uint64_t usual_batch_bytes_ = 0;
};

}  // namespace ccr::witness
