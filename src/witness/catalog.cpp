#include "witness/catalog.h"

namespace ccr::witness {

using protocol::Index;

Catalog::Catalog(const LogEnd& end)
    : opened_at_(end.state.last_index),
      state_(end.state),
      cuts_(end.cuts),
      tail_{end.current.number, end.current.end},
      segments_(end.segments) {
  for (const SegmentSummary& segment : segments_) log_bytes_ += segment.bytes;
}

void Catalog::note_batch(const Batch& batch, SegmentNumber segment, uint64_t bytes) {
  replaced_.note_batch(batch);
  outlines_.note_batch(batch, segment, tail().offset);
  const std::scoped_lock lock(mutex_);
  state_ = batch.state;
  if (batch.cuts) cuts_ = *batch.cuts;
  tail_ =
      batch.closes_segment ? LogTail{segment + 1, kFirstBatchOffset} : LogTail{segment, tail_.offset + bytes};
  if (segments_.empty() || segments_.back().number != segment) segments_.push_back({segment});
  segments_.back().bytes += bytes;
  segments_.back().last_index = state_.last_index;
  log_bytes_ += bytes;
  written_bytes_ += bytes;
}

void Catalog::install(Manifest manifest) {
  outlines_.forget_before(manifest.log_start.segment);
  stored_bytes_ = manifest.stored_bytes();
  ManifestPtr replaced = std::make_shared<const Manifest>(std::move(manifest));  // freed outside the lock
  const std::scoped_lock lock(mutex_);
  std::swap(manifest_, replaced);
  std::erase_if(installed_, [](const Installed& one) { return one.manifest.expired(); });
  if (!installed_.empty()) installed_.back().last_segment = tail_.segment;
  installed_.push_back({manifest_, manifest_->log_start.segment});
}

ManifestPtr Catalog::manifest() const {
  const std::scoped_lock lock(mutex_);
  return manifest_;
}

LogTail Catalog::tail() const {
  const std::scoped_lock lock(mutex_);
  return tail_;
}

Durable Catalog::durable() const {
  const std::scoped_lock lock(mutex_);
  return {manifest_, cuts_, state_, tail_};
}

std::vector<ManifestPtr> Catalog::manifests_in_use() {
  const std::scoped_lock lock(mutex_);
  std::vector<ManifestPtr> in_use;
  for (const Installed& installed : installed_) {
    if (ManifestPtr manifest = installed.manifest.lock()) in_use.push_back(std::move(manifest));
  }
  return in_use;
}

bool Catalog::is_pinned() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(installed_, [](const Installed& one) { return !one.manifest.expired(); }) > 1;
}

std::stop_token Catalog::readers_token() const {
  const std::scoped_lock lock(mutex_);
  return installed_.empty() ? std::stop_token() : installed_.back().readers.get_token();
}

void Catalog::recall_readers() {
  std::unique_lock lock(mutex_);
  std::vector<Installed> all = installed_;
  lock.unlock();
  for (size_t older = 0; older + 1 < all.size(); ++older) all[older].readers.request_stop();
}

bool Catalog::is_needed(SegmentNumber segment) const {
  return !manifest_ || std::ranges::any_of(installed_, [&](const Installed& one) {
    return one.first_segment <= segment && segment <= one.last_segment && !one.manifest.expired();
  });
}

bool Catalog::has_merged_segments() const {
  const std::scoped_lock lock(mutex_);
  for (const SegmentSummary& segment : segments_) {
    if (!manifest_ || segment.number >= manifest_->log_start.segment) break;
    if (!is_needed(segment.number)) return true;
  }
  return false;
}

std::vector<SegmentNumber> Catalog::take_merged_segments() {
  const std::scoped_lock lock(mutex_);
  std::vector<SegmentNumber> merged;
  std::erase_if(segments_, [&](const SegmentSummary& segment) {
    if (is_needed(segment.number)) return false;
    merged.push_back(segment.number);
    log_bytes_ -= segment.bytes;
    return true;
  });
  return merged;
}

void Catalog::add_hold(Index index) {
  const std::scoped_lock lock(mutex_);
  holds_.insert(index);
  ++holds_taken_;
}

void Catalog::remove_hold(Index index) {
  const std::scoped_lock lock(mutex_);
  holds_.erase(holds_.find(index));
}

void Catalog::keep_log(uint64_t reader, Index after, uint64_t most_bytes) {
  const std::scoped_lock lock(mutex_);
  readers_[reader] = std::max(readers_[reader], after);  // a twin that is cut off may know less
  most_kept_bytes_ = most_bytes;
}

void Catalog::forget_readers_but(const std::set<uint64_t>& readers) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(readers_, [&](const auto& reader) { return !readers.contains(reader.first); });
}

bool Catalog::is_mergeable_but_for_readers(Index index) const {
  const std::scoped_lock lock(mutex_);
  return index <= state_.released.index && (holds_.empty() || index <= *holds_.begin());
}

Catalog::Surplus Catalog::surplus() const {
  const std::scoped_lock lock(mutex_);
  const bool can_merge = manifest_ && merge_target() > manifest_->checkpoint.position.index;
  return {bytes_before(state_.released.index), can_merge ? bytes_before(merge_target()) : 0};
}

MergeScope Catalog::merge_scope(uint64_t most_bytes) const {
  const std::scoped_lock lock(mutex_);
  const Index checkpoint = manifest_->checkpoint.position.index;
  Index target = merge_target();
  uint64_t bytes = 0;
  std::optional<Index> past_those;  // in a later segment, so that a merge up to it frees them
  for (const SegmentSummary& segment : segments_) {
    if (segment.number < manifest_->log_start.segment) continue;
    bytes += segment.bytes;
    if (bytes > most_bytes && past_those) {
      target = std::min(target, *past_those);
      break;
    }
    if (segment.last_index >= checkpoint)
      past_those = std::max(past_those.value_or(0), segment.last_index + 1);
  }
  MergeScope scope{plan_through(std::max(target, checkpoint)), opened_at_};
  scope.most.outlines = &outlines_;
  for (const SegmentSummary& segment : segments_) {
    if (segment.number < manifest_->log_start.segment) continue;
    scope.segments.push_back(segment);
    if (segment.last_index >= scope.most.through) break;
  }
  return scope;
}

Result<ReplayPlan> Catalog::plan_snapshot(Index index) const {
  const std::scoped_lock lock(mutex_);
  if (!manifest_) return fail("the witness is still being filled");
  if (const Index earliest = manifest_->earliest_snapshot(); index < earliest) {
    return fail("the witness's image is at entry {}, past entry {}", earliest, index);
  }
  if (index > std::max(state_.last_index, manifest_->checkpoint.position.index)) {
    return fail("the witness's log ends before entry {}", index);
  }
  return plan_through(index);
}

bool Catalog::could_merge(Index index) const {
  const std::scoped_lock lock(mutex_);
  return manifest_ && manifest_->checkpoint.position.index < index && index <= merge_target();
}

ReplayPlan Catalog::plan_through(Index index) const {
  return {.manifest = manifest_,
          .cuts = cuts_,
          .through = index,
          .on_failed_check = std::bind_front(&image::Doubt::on_failed_check, doubt_)};
}

Index Catalog::merge_target() const {
  const Index released = state_.released.index;
  Index target = holds_.empty() ? released : std::min(released, *holds_.begin());
  if (!manifest_) return target;
  for (const auto& [reader, wanted] : readers_) {
    // Another witness may have what a merge has taken, and no other the rest.
    const Index after = std::max(wanted, manifest_->checkpoint.position.index);
    if (after >= target) continue;
    // The reader may have nearly all of the segment that it is in.
    const auto own = std::ranges::find_if(
        segments_, [after](const SegmentSummary& one) { return one.last_index >= after; });
    if (own == segments_.end() ||
        bytes_before(released) <= bytes_before(own->last_index + 1) + most_kept_bytes_)
      target = after;
  }
  return target;
}

// The unmerged segments that come before the one with entry `index`.
uint64_t Catalog::bytes_before(Index index) const {
  const SegmentNumber first = manifest_ ? manifest_->log_start.segment : 0;
  uint64_t so_far = 0;
  uint64_t before = 0;
  for (const SegmentSummary& segment : segments_) {
    if (segment.number >= first) so_far += segment.bytes;
    if (segment.last_index < index) before = so_far;
  }
  return before;
}

}  // namespace ccr::witness
