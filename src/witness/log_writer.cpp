#include "witness/log_writer.h"

#include "base/heap.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

constexpr uint64_t kMostForLoop = 128 * kKiB;  // to copy and checksum on the event loop
// Damage to the very last batch would look like a torn write. So when the log falls quiet, an empty one
// follows.
constexpr Duration kSealDelay = 100ms;
constexpr Duration kIdleLifetime = 5s;
constexpr Duration kStalledWrite = 300us;  // none counts as longer, so that one stall makes no disk slow
constexpr uint64_t kTimeEvery = 256;       // writes; the thread makes that one

// Such a write says nothing about the disk. Writing the same bytes again either works or tells why not.
bool was_cut_short(int result) {
  return result >= 0 || result == -ECANCELED || result == -EINTR || result == -EAGAIN;
}

}  // namespace

LogWriter::LogWriter(protocol::CopyId copy, LogEnd end, SegmentSupply& supply, Catalog& catalog,
                     Merger& merger, RecordFile& record, Background& background, OpenAsyncWriter open_async,
                     Duration quick_write)
    : supply_(supply),
      catalog_(catalog),
      merger_(merger),
      record_(record),
      background_(background),
      open_async_(open_async),
      quick_write_(quick_write),
      base_(end.state.released),
      released_(base_),
      unreleased_(std::move(end.unreleased)),
      mark_(base_),
      appender_(copy, end, *this) {}

void LogWriter::start_at(const protocol::Position& position) { base_ = position; }

Ticket LogWriter::accept_term(protocol::Term term) { return stage(LogStep::AcceptTerm{term}); }

Ticket LogWriter::append(const Entry& entry) {
  CCR_CHECK(entry.follows(unreleased_.empty() ? base_ : unreleased_.back()));
  unreleased_.push_back(entry.position);
  queued_bytes_ += size_of(entry);
  return stage(entry);
}

Ticket LogWriter::truncate(Index keep_through) {
  CCR_CHECK(keep_through >= base_.index);
  unreleased_.resize(std::min(unreleased_.size(), keep_through - base_.index));
  return stage(LogStep::Truncate{keep_through});
}

void LogWriter::release(Index index) {
  if (unreleased_.empty() || unreleased_.front().index > index) return;
  for (; !unreleased_.empty() && unreleased_.front().index <= index; unreleased_.pop_front()) {
    base_ = released_ = unreleased_.front();
  }
  if (!staged_.empty()) return;  // the mark must not overtake the entries, so it waits for their flush
  std::unique_lock lock(mutex_);
  mark_ = released_;
  require_seal(std::move(lock));
}

void LogWriter::flush() {
  if (background_.stopped()) staged_.clear();
  if (staged_.empty()) return;
  std::unique_lock lock(mutex_);
  std::ranges::move(staged_, std::back_inserter(queue_));
  mark_ = released_;
  dispatch(std::move(lock));
  staged_.clear();
}

void LogWriter::collect() {
  std::unique_lock lock(mutex_);
  const std::optional<int> result = turn_ == Turn::kAsync ? async_->take_result() : std::nullopt;
  if (!result) return;
  if (std::cmp_equal(*result, appender_.in_hand()->sectors.size())) {
    finish();
    quiet_since_ = Clock::now();
    turn_ = Turn::kNobody;
    return dispatch(std::move(lock));
  }
  if (!was_cut_short(*result)) {
    errno = -*result;
    background_.stop(fail_errno("{}: write", appender_.segment().file.path().string()).value());
  }
  turn_ = Turn::kThread;
  wake_thread(std::move(lock));
}

void LogWriter::interrupt() {
  const std::scoped_lock lock(mutex_);
  changed_.notify_one();
}

Ticket LogWriter::stage(LogStep::Action action) {
  staged_.push_back({std::move(action), released_});
  return ++last_ticket_;
}

void LogWriter::dispatch(Lock lock) {
  if (turn_ != Turn::kNobody || queue_.empty()) return;
  const Duration quick_write = may_wait_ ? quick_write_ : 0ns;
  if (is_routine() && write_time_ < quick_write) return write_on_loop(std::move(lock));
  if (is_routine() && (quick_write == 0ns || ++untimed_writes_ % kTimeEvery != 0) && start_async()) {
    turn_ = Turn::kAsync;
    return require_seal(std::move(lock));
  }
  turn_ = Turn::kThread;
  wake_thread(std::move(lock));
}

// Ordering a segment starts a thread, and taking one may wait for the disk.
bool LogWriter::is_routine() const {
  return async_ != nullptr && queued_bytes_ <= kMostForLoop && !supply_.must_order(appender_.segment()) &&
         !record_.is_behind() && appender_.fits_segment(queued_bytes_);
}

// After a failure the batch is left for the thread.
bool LogWriter::start_async() {
  appender_.take_steps(queue_, mark_);
  return appender_.encode() && appender_.start_write(*async_);
}

void LogWriter::write_on_loop(Lock lock) {
  appender_.take_steps(queue_, mark_);
  turn_ = Turn::kLoop;
  lock.unlock();
  if (const Result<> written = write_and_wait(); !written) return background_.stop(written.error());
  lock.lock();
  if (turn_ == Turn::kLoop) turn_ = Turn::kNobody;
  quiet_since_ = Clock::now();
  require_seal(std::move(lock));
}

void LogWriter::require_seal(Lock lock) {
  if (std::exchange(needs_seal_, true)) return;
  quiet_since_ = Clock::now();
  wake_thread(std::move(lock));
}

void LogWriter::wake_thread(Lock lock) {
  const bool was_running = std::exchange(running_, true);
  lock.unlock();
  if (was_running) {
    changed_.notify_one();
  } else {
    background_.spawn("witness-log", [this] { return run(); });
  }
}

// After an error or a stop it stays the thread's turn for ever, so nothing more is written.
Result<> LogWriter::run() {
  pool_this_threads_buffers();  // a burst's batches outgrow the frame
  const std::unique_ptr<AsyncWriter> async = open_async_(background_.wake_fd());
  std::unique_lock lock(mutex_);
  async_ = async.get();
  while (await_turn(lock)) {
    if (!appender_.in_hand()) appender_.take_steps(queue_, mark_);
    needs_seal_ = appender_.in_hand()->step_count > 0;
    lock.unlock();
    CCR_TRY(write_and_wait());
    supply_.look_ahead(appender_.segment(), usual_batch_bytes_);
    merger_.consider();
    lock.lock();
    quiet_since_ = Clock::now();
    turn_ = Turn::kNobody;
  }
  async_ = nullptr;
  if (!background_.stopped()) {
    running_ = false;
    appender_.free_memory();
    return {};
  }
  const bool is_in_flight = std::exchange(turn_, Turn::kThread) == Turn::kAsync;
  lock.unlock();
  if (is_in_flight) async->wait();
  return {};
}

// False when the thread should end.
bool LogWriter::await_turn(Lock& lock) {
  while (!background_.stopped()) {
    const Time now = Clock::now();
    const Time due =
        (turn_ == Turn::kNobody ? quiet_since_ : now) + (needs_seal_ ? kSealDelay : kIdleLifetime);
    if (turn_ == Turn::kNobody && (!queue_.empty() || (needs_seal_ && now >= due))) turn_ = Turn::kThread;
    if (turn_ == Turn::kThread) return true;
    if (now >= due) break;
    changed_.wait_for(lock, due - now);
  }
  return false;
}

Result<> LogWriter::write_and_wait() {
  if (!appender_.in_hand()->batch.entries.empty() && record_.is_behind()) CCR_TRY(record_.catch_up());
  CCR_TRY(appender_.encode());
  const Time began = Clock::now();
  CCR_TRY(appender_.write());
  write_time_ += (std::min(Clock::now() - began, kStalledWrite) - write_time_) / 8;
  const bool is_awaited = appender_.in_hand()->step_count > 0;
  finish();
  if (is_awaited) background_.wake();
  return {};
}

// The catalog must have a batch before anybody learns that it is durable.
void LogWriter::finish() {
  const uint64_t step_count = appender_.in_hand()->step_count;
  queued_bytes_ -= appender_.in_hand()->entry_bytes;
  appender_.finish();
  durable_ += step_count;
}

Serial LogWriter::first_serial() const {
  const ManifestPtr manifest = catalog_.manifest();
  return manifest ? manifest->log_start.serial : 0;
}

void LogWriter::on_durable(const Batch& batch, SegmentNumber segment, uint64_t bytes) {
  catalog_.note_batch(batch, segment, bytes);
  usual_batch_bytes_ = (15 * usual_batch_bytes_ + bytes) / 16;
}

}  // namespace ccr::witness
