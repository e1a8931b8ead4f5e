#include "resync/sender.h"

#include <algorithm>
#include <utility>

#include "base/priority.h"
#include "base/thread.h"
#include "base/time.h"
#include "image/pages.h"
#include "image/threads.h"
#include "resync/lane.h"

namespace ccr::resync {
namespace {

// The window is a few steps long, so that the lanes have work while it moves.
constexpr size_t kMinStepBlocks = 4;
constexpr size_t kStepsPerWindow = 4;
// A move waits for the end of an epoch. Steps grow while that leaves the lanes idle for long.
constexpr Duration kSlowMove = 1s;
constexpr size_t kStepGrowth = 4;
// Clearing this much of an old copy takes a fraction of a second, well inside a link's timeout.
constexpr uint32_t kMaxZeroBlocks = 1024;
constexpr uint64_t kUrgentWeight = 8;  // an urgent copy gets the lanes of one this many times as large

}  // namespace

Sender::Sender(std::shared_ptr<const image::Image> image, protocol::Checkpoint start, SenderHooks hooks)
    : transfer_(new Transfer{std::move(image), std::move(start), std::move(hooks)}) {}

Sender::~Sender() = default;

Result<> Sender::run() {
  Schedule& schedule = transfer_->schedule;
  const auto lane = [&] {
    if (const Result<> ran = run_lane(); !ran) schedule.abort(ran.error());
  };
  const size_t lane_count = image::worker_count(transfer_->total_bytes * (is_urgent_ ? kUrgentWeight : 1));
  const std::vector<std::jthread> lanes = CCR_TRY(start_threads(lane_count, lane));
  Result<> planned = plan(lanes.size());
  if (planned) {
    transfer_->done_bytes = transfer_->total_bytes;
    schedule.end();
  } else {
    schedule.abort(planned.error());
  }
  return planned;
}

void Sender::cancel() { transfer_->schedule.abort({"the resync was cancelled", ECANCELED}); }

Progress Sender::progress() const {
  return {std::min(transfer_->done_bytes.load(), transfer_->total_bytes), transfer_->total_bytes};
}

Result<> Sender::run_lane() {
  if (!is_urgent_) lower_priority();
  return Lane(*transfer_, CCR_TRY(transfer_->hooks.dial())).run();
}

Result<> Sender::plan(size_t lane_count) {
  Schedule& schedule = transfer_->schedule;
  schedule.add({Job::Kind::kSeed});
  CCR_TRY(schedule.wait_for_backlog(0));

  const size_t least_step = std::max(lane_count, kMinStepBlocks);
  size_t step = least_step;
  for (BlockNumber covered = 0; covered < transfer_->image->block_count();) {
    const BlockNumber first =
        CCR_TRY(schedule.wait_for_backlog((kStepsPerWindow - 1) * step)).value_or(covered);
    const BlockNumber end = end_of_step(covered, step);
    const Time began = Clock::now();
    const protocol::Index as_of =
        CCR_TRY(transfer_->hooks.open_window(image::first_page(first), image::first_page(end)));
    const bool starves = Clock::now() - began >= kSlowMove && schedule.is_idle();
    step = starves ? step * kStepGrowth : std::max(step / 2, least_step);
    add_jobs(std::exchange(covered, end), end, as_of);
  }
  CCR_TRY(schedule.wait_for_backlog(0));

  schedule.add({.kind = Job::Kind::kFinish, .as_of = CCR_TRY(transfer_->hooks.close_window())});
  CCR_TRY(schedule.wait_for_backlog(0));
  return {};
}

// Only a guess at where the holes are, since they are not in the window yet.
BlockNumber Sender::end_of_step(BlockNumber from, size_t resident_blocks) const {
  const image::Image& image = *transfer_->image;
  BlockNumber end = image.next_resident_block(from);
  for (; resident_blocks > 0; --resident_blocks) end = image.next_resident_block(end + 1);
  return end;
}

void Sender::add_jobs(BlockNumber from, BlockNumber end, protocol::Index as_of) {
  for (BlockNumber block = from; block < end;) {
    const uint32_t holes = std::min(transfer_->image->next_resident_block(block), end) - block;
    const Job job{holes > 0 ? Job::Kind::kZeros : Job::Kind::kBlock, block,
                  std::clamp(holes, 1U, kMaxZeroBlocks), as_of};
    transfer_->schedule.add(job);
    block += job.count;
  }
}

}  // namespace ccr::resync
