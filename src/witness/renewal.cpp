#include "witness/renewal.h"

#include <thread>

namespace ccr::witness {
namespace {

using protocol::Index;

constexpr Duration kReleaseLimit = 10s;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kLatePollInterval = 100ms;

}  // namespace

Renewal::Renewal(const Folder& folder, std::shared_ptr<ImageFile> image, const Catalog& catalog,
                 uint64_t expected_bytes, Pace& pace)
    : folder_(folder),
      catalog_(catalog),
      expected_bytes_(expected_bytes),
      pace_(pace),
      holds_before_(catalog.holds_taken()),
      fill_(catalog.manifest()->member, catalog.manifest()->spec, std::move(image)) {}

Result<> Renewal::seed(const protocol::Checkpoint& start) {
  if (state_ != State::kNotBegun) return fail("the image was seeded twice");
  if (start.position.index <= catalog_.manifest()->earliest_snapshot())
    return fail("the image is no later than the witness's own");
  state_ = State::kBegun;
  fill_.seed(start, start.position.index);
  return {};
}

Result<> Renewal::check_begun() const {
  return state_ == State::kBegun ? Result<>() : fail("the image has not been seeded");
}

Result<> Renewal::put(const image::BlockRun& run) {
  CCR_TRY(check_begun());
  CCR_TRY(fill_.put(run, pace_));
  stored_bytes_ += run.encoded.size();
  pace_.report(std::min(1.0, static_cast<double>(stored_bytes_) / static_cast<double>(expected_bytes_ + 1)));
  return {};
}

Result<> Renewal::catch_up(Index index) {
  return check_begun().map([&] { fill_.catch_up(index); });
}

Result<> Renewal::finish() {
  return check_begun().map([&] { state_ = State::kFinished; });
}

// The primary ran ahead of what was released. If it has failed since, its blocks may hold changes that the
// log has dropped. And `ccr verify` must not vouch for the image that is about to go.
Result<Manifest> Renewal::take_manifest() {
  if (state_ != State::kFinished) return fail("it did not arrive whole");
  Manifest manifest = CCR_TRY(fill_.finish());
  const protocol::Position& start = manifest.checkpoint.position;
  const MergeScope scope = CCR_TRY(await_release(manifest.earliest_snapshot()));
  const FoundEntry first = CCR_TRY(find(scope, start.index));
  const FoundEntry last = CCR_TRY(find(scope, manifest.earliest_snapshot()));
  if (first.position != start || last.position.term != start.term)
    return fail("it is of a history that the log has dropped");
  if (catalog_.holds_taken() != holds_before_) return fail("the old one was read meanwhile");
  manifest.log_start = first.rest_of_log;
  return manifest;
}

// An archive that lags is outwaited: it catches up, or its hold lapses within a log limit (A3).
Result<MergeScope> Renewal::await_release(Index index) {
  for (const Time limit = Clock::now() + kReleaseLimit;;) {
    if (MergeScope scope = catalog_.merge_scope(); scope.most.through >= index) return scope;
    const bool is_late = Clock::now() >= limit;
    if (is_late && !catalog_.is_mergeable_but_for_readers(index))
      return fail("entry {} is not released, or a reader needs earlier ones", index);
    CCR_TRY(pace_.admit(0));
    std::this_thread::sleep_for(is_late ? kLatePollInterval : kPollInterval);
  }
}

Result<FoundEntry> Renewal::find(const MergeScope& scope, Index index) {
  const auto segment = std::ranges::find_if(
      scope.segments, [&](const SegmentSummary& one) { return one.last_index >= index; });
  CCR_CHECK(segment != scope.segments.end());
  LogRange range = scope.most.range();
  range.start.segment = segment->number;
  range.through = index;
  return find_last_entry(folder_, range, pace_);
}

}  // namespace ccr::witness
