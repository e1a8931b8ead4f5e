#include "witness/log_writer.h"

#include "base/heap.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

constexpr uint64_t kBatchTarget = kMiB;        // a batch takes no more steps once it has this much
constexpr uint64_t kClosingSlack = 16 * kKiB;  // a segment with less room is closed: growing it would be slow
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
    : copy_(copy),
      supply_(supply),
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
      state_(end.state),
      cuts_(std::move(end.cuts)),
      segment_(std::move(end.current)) {}

void LogWriter::start_at(const protocol::Position& position) { base_ = position; }

Ticket LogWriter::accept_term(protocol::Term term) { return stage(AcceptTerm{term}); }

Ticket LogWriter::append(const Entry& entry) {
  CCR_CHECK(entry.follows(unreleased_.empty() ? base_ : unreleased_.back()));
  unreleased_.push_back(entry.position);
  queued_bytes_ += size_of(entry);
  return stage(entry);
}

Ticket LogWriter::truncate(Index keep_through) {
  CCR_CHECK(keep_through >= base_.index);
  unreleased_.resize(std::min(unreleased_.size(), keep_through - base_.index));
  return stage(Truncate{keep_through});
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
  if (std::cmp_equal(*result, write_->sectors.size())) {
    finish();
    quiet_since_ = Clock::now();
    turn_ = Turn::kNobody;
    return dispatch(std::move(lock));
  }
  if (!was_cut_short(*result)) {
    errno = -*result;
    background_.stop(fail_errno("{}: write", segment_.file.path().string()).value());
  }
  turn_ = Turn::kThread;
  wake_thread(std::move(lock));
}

void LogWriter::interrupt() {
  const std::scoped_lock lock(mutex_);
  changed_.notify_one();
}

Ticket LogWriter::stage(Action action) {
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
  return async_ != nullptr && queued_bytes_ <= kMostForLoop && !supply_.must_order(segment_) &&
         !record_.is_behind() && segment_.end + kClosingSlack + queued_bytes_ <= segment_.capacity;
}

// After a failure the batch is left for the thread.
bool LogWriter::start_async() {
  take_steps();
  return encode() && segment_.file.start_write(*async_, write_->sectors, segment_.end);
}

void LogWriter::write_on_loop(Lock lock) {
  take_steps();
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
    if (!write_) take_steps();
    needs_seal_ = write_->step_count > 0;
    lock.unlock();
    CCR_TRY(write_and_wait());
    supply_.look_ahead(segment_, usual_batch_bytes_);
    merger_.consider();
    lock.lock();
    quiet_since_ = Clock::now();
    turn_ = Turn::kNobody;
  }
  async_ = nullptr;
  if (!background_.stopped()) {
    running_ = false;
    frame_ = SectorFrame();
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

// A full disk takes no more entries. But a restore needs a new term, and the segment's slack has room for a
// few.
Result<> LogWriter::write_and_wait() {
  const bool has_entries = !write_->batch.entries.empty();
  if (has_entries && record_.is_behind()) CCR_TRY(record_.catch_up());
  std::optional<Segment> next;
  if (segment_.end + kClosingSlack + write_->entry_bytes > segment_.capacity) {
    Result<Segment> taken = supply_.take(segment_.number + 1);
    if (!taken && (has_entries || !is_lack_of_room(taken.error()))) return tl::unexpected(taken.error());
    if (!taken && !write_->is_needed && !follows_entries_) return skip_write();
    if (taken) next = std::move(*taken);
  }
  write_->batch.closes_segment = next.has_value();
  CCR_TRY(encode());
  const Time began = Clock::now();
  CCR_TRY(segment_.file.write_durably(write_->sectors, segment_.end));
  write_time_ += (std::min(Clock::now() - began, kStalledWrite) - write_time_) / 8;
  const bool is_awaited = write_->step_count > 0;
  finish();
  if (is_awaited) background_.wake();
  if (next) segment_ = std::move(*next);
  return {};
}

Result<> LogWriter::skip_write() {
  CCR_TRY(segment_.file.sync());
  durable_ += write_->step_count;
  write_.reset();
  background_.wake();
  return {};
}

void LogWriter::take_steps() {
  Write& write = write_.emplace(Write());
  for (; !queue_.empty() && write.entry_bytes < kBatchTarget; queue_.pop_front())
    add_step(queue_.front(), write);
  if (queue_.empty()) state_.released = mark_;
  write.batch.state = state_;
}

void LogWriter::add_step(Step& step, Write& write) {
  ++write.step_count;
  state_.released = step.released;
  if (auto* entry = std::get_if<Entry>(&step.action)) {
    state_.last_index = entry->position.index;
    ++state_.next_serial;
    write.is_needed = true;
    write.entry_bytes += size_of(*entry);
    write.batch.entries.push_back(std::move(*entry));
  } else if (const auto* accept = std::get_if<AcceptTerm>(&step.action)) {
    write.is_needed |= accept->term > state_.term;
    state_.term = std::max(state_.term, accept->term);
  } else if (const Index keep_through = std::get<Truncate>(step.action).keep_through;
             keep_through < state_.last_index) {
    state_.last_index = keep_through;
    cuts_.push_back({state_.next_serial, keep_through});
    write.batch.cuts = cuts_;
    write.is_needed = true;
  }
}

Result<> LogWriter::encode() {
  Batch& batch = write_->batch;
  if (segment_.end == kFirstBatchOffset) {
    if (const ManifestPtr manifest = catalog_.manifest()) {
      std::erase_if(cuts_, [&](const Cut& cut) { return cut.before <= manifest->log_start.serial; });
    }
    batch.cuts = cuts_;
  }
  batch.encode(frame_.begin(batch.most_encoded_bytes()));
  write_->sectors = CCR_TRY(frame_.seal(kBatchFrame, batch_place(copy_, segment_.number, segment_.end)));
  return {};
}

void LogWriter::finish() {
  catalog_.note_batch(write_->batch, segment_.number, write_->sectors.size());
  segment_.end += write_->sectors.size();
  usual_batch_bytes_ = (15 * usual_batch_bytes_ + write_->sectors.size()) / 16;
  follows_entries_ = !write_->batch.entries.empty();
  queued_bytes_ -= write_->entry_bytes;
  durable_ += write_->step_count;
  write_.reset();
}

}  // namespace ccr::witness
