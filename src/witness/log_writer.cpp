#include "witness/log_writer.h"

#include "witness/frame.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

constexpr uint64_t kBatchTarget = kMiB;        // a batch takes no more steps once it has this much
constexpr uint64_t kClosingSlack = 16 * kKiB;  // a segment with less room is closed: growing it would be slow
// Damage to the very last batch would look like a torn write. So when the log falls quiet, an empty one
// follows.
constexpr Duration kSealDelay = 100ms;
constexpr Duration kIdleLifetime = 5s;

uint64_t size_of(const Entry& entry) { return protocol::kEntryHeaderSize + entry.body.size(); }

}  // namespace

LogWriter::LogWriter(protocol::CopyId copy, LogEnd end, SegmentSupply& supply, Catalog& catalog,
                     Merger& merger, Background& background)
    : copy_(copy),
      supply_(supply),
      catalog_(catalog),
      merger_(merger),
      background_(background),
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
  if (!std::exchange(needs_seal_, true)) wake_writer(std::move(lock));
}

void LogWriter::flush() {
  if (background_.stopped()) staged_.clear();
  if (staged_.empty()) return;
  std::unique_lock lock(mutex_);
  std::ranges::move(staged_, std::back_inserter(queue_));
  mark_ = released_;
  wake_writer(std::move(lock));
  staged_.clear();
}

void LogWriter::interrupt() {
  const std::scoped_lock lock(mutex_);
  changed_.notify_one();
}

Ticket LogWriter::stage(Action action) {
  staged_.push_back({std::move(action), released_});
  return ++last_ticket_;
}

void LogWriter::wake_writer(std::unique_lock<std::mutex> lock) {
  const bool was_running = std::exchange(running_, true);
  lock.unlock();
  if (was_running) {
    changed_.notify_one();
  } else {
    background_.spawn("witness-log", [this] { return run(); });
  }
}

Result<> LogWriter::run() {
  Bytes frame;
  AlignedBuffer buffer;
  while (std::optional<Work> work = wait_for_work()) {
    CCR_TRY(write(work->batch, frame, buffer));
    if (work->step_count > 0) {
      queued_bytes_ -= work->entry_bytes;
      durable_ += work->step_count;
      background_.wake();
    }
    supply_.look_ahead(segment_);
    merger_.consider();
  }
  return {};
}

std::optional<LogWriter::Work> LogWriter::wait_for_work() {
  std::unique_lock lock(mutex_);
  const auto is_urgent = [&] { return !queue_.empty() || background_.stopped(); };
  if (!changed_.wait_for(lock, kIdleLifetime, [&] { return needs_seal_ || is_urgent(); })) {
    running_ = false;
    return std::nullopt;
  }
  changed_.wait_for(lock, kSealDelay, is_urgent);
  if (background_.stopped()) return std::nullopt;

  needs_seal_ = !queue_.empty();
  Work work;
  for (; !queue_.empty() && work.entry_bytes < kBatchTarget; queue_.pop_front())
    add_step(queue_.front(), work);
  if (queue_.empty()) state_.released = mark_;
  work.batch.state = state_;
  return work;
}

void LogWriter::add_step(Step& step, Work& work) {
  ++work.step_count;
  state_.released = step.released;
  if (auto* entry = std::get_if<Entry>(&step.action)) {
    state_.last_index = entry->position.index;
    ++state_.next_serial;
    work.entry_bytes += size_of(*entry);
    work.batch.entries.push_back(std::move(*entry));
  } else if (const auto* accept = std::get_if<AcceptTerm>(&step.action)) {
    state_.term = std::max(state_.term, accept->term);
  } else if (const Index keep_through = std::get<Truncate>(step.action).keep_through;
             keep_through < state_.last_index) {
    state_.last_index = keep_through;
    cuts_.push_back({state_.next_serial, keep_through});
    work.batch.cuts = cuts_;
  }
}

Result<> LogWriter::write(Batch& batch, Bytes& frame, AlignedBuffer& buffer) {
  if (segment_.end == kFirstBatchOffset) {
    if (const ManifestPtr manifest = catalog_.manifest()) {
      std::erase_if(cuts_, [&](const Cut& cut) { return cut.before <= manifest->log_start.serial; });
    }
    batch.cuts = cuts_;
  }
  uint64_t expected_end = segment_.end + kClosingSlack;
  for (const Entry& entry : batch.entries) expected_end += size_of(entry);
  std::optional<Segment> next;
  if (expected_end > segment_.capacity) next = CCR_TRY(supply_.take(segment_.number + 1));
  batch.closes_segment = next.has_value();

  begin_frame(frame);
  batch.encode(frame);
  CCR_TRY(seal_frame(kBatchFrame, batch_place(copy_, segment_.number, segment_.end), frame));
  const ByteView sectors = buffer.padded(frame);
  CCR_TRY(segment_.file.write_durably(sectors, segment_.end));

  catalog_.note_batch(batch, segment_.number, sectors.size());
  segment_.end += sectors.size();
  if (next) segment_ = std::move(*next);
  return {};
}

}  // namespace ccr::witness
