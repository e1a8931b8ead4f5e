#include "witness/log_appender.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kBatchTarget = kMiB;        // a batch takes no more steps once it has this much
constexpr uint64_t kClosingSlack = 16 * kKiB;  // a segment with less room is closed: growing it would be slow

}  // namespace

LogAppender::LogAppender(protocol::CopyId copy, LogEnd& end, Owner& owner)
    : copy_(copy),
      owner_(owner),
      state_(end.state),
      cuts_(std::move(end.cuts)),
      segment_(std::move(end.current)) {}

bool LogAppender::fits_segment(uint64_t entry_bytes) const {
  return segment_.end + kClosingSlack + entry_bytes <= segment_.capacity;
}

void LogAppender::take_steps(std::deque<LogStep>& queue, const protocol::Position& mark) {
  write_.emplace(Write());
  for (; !queue.empty() && write_->entry_bytes < kBatchTarget; queue.pop_front()) add_step(queue.front());
  if (queue.empty()) state_.released = mark;
  write_->batch.state = state_;
}

void LogAppender::add_step(LogStep& step) {
  Write& write = *write_;
  ++write.step_count;
  state_.released = step.released;
  if (auto* entry = std::get_if<protocol::Entry>(&step.action)) {
    state_.last_index = entry->position.index;
    ++state_.next_serial;
    write.is_needed = true;
    write.entry_bytes += size_of(*entry);
    write.batch.entries.push_back(std::move(*entry));
  } else if (const auto* accept = std::get_if<LogStep::AcceptTerm>(&step.action)) {
    write.is_needed |= accept->term > state_.term;
    state_.term = std::max(state_.term, accept->term);
  } else if (const protocol::Index keep_through = std::get<LogStep::Truncate>(step.action).keep_through;
             keep_through < state_.last_index) {
    state_.last_index = keep_through;
    cuts_.push_back({state_.next_serial, keep_through});
    write.batch.cuts = cuts_;
    write.is_needed = true;
  }
}

// A full disk takes no more entries. But a restore needs a new term, and the segment's slack has room for a
// few.
Result<> LogAppender::encode() {
  Batch& batch = write_->batch;
  if (!next_ && !fits_segment(write_->entry_bytes)) {
    Result<Segment> taken = owner_.take_segment(segment_.number + 1);
    if (!taken && (!batch.entries.empty() || !is_lack_of_room(taken.error())))
      return tl::unexpected(taken.error());
    if (!taken && !write_->is_needed && !follows_entries_) return {};
    if (taken) next_ = std::move(*taken);
  }
  batch.closes_segment = next_.has_value();
  if (segment_.end == kFirstBatchOffset) {
    std::erase_if(cuts_, [first = owner_.first_serial()](const Cut& cut) { return cut.before <= first; });
    batch.cuts = cuts_;
  }
  batch.encode(frame_.begin(batch.most_encoded_bytes()));
  write_->sectors = CCR_TRY(frame_.seal(kBatchFrame, batch_place(copy_, segment_.number, segment_.end)));
  return {};
}

Result<> LogAppender::write() const { return segment_.file.write_durably(write_->sectors, segment_.end); }

bool LogAppender::start_write(AsyncWriter& writer) const {
  return segment_.file.start_write(writer, write_->sectors, segment_.end);
}

void LogAppender::finish() {
  if (!write_->sectors.empty()) {
    owner_.on_durable(write_->batch, segment_.number, write_->sectors.size());
    segment_.end += write_->sectors.size();
    follows_entries_ = !write_->batch.entries.empty();
  }
  if (next_) segment_ = *std::exchange(next_, std::nullopt);
  write_.reset();
}

}  // namespace ccr::witness
