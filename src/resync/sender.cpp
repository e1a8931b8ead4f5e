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
// A block with a few pages to send takes less time than a move.
constexpr size_t kStepsOverDifferences = 32;
constexpr uint64_t kUrgentWeight = 8;  // an urgent copy gets the lanes of one this many times as large

}  // namespace

Sender::Sender(std::shared_ptr<const image::Image> image, protocol::Checkpoint start, SenderHooks hooks,
               SenderOptions options)
    : transfer_(new Transfer{std::move(image), std::move(start), std::move(hooks), std::move(options)}) {}

Sender::~Sender() = default;

Result<> Sender::run() {
  Schedule& schedule = transfer_->schedule;
  const std::vector<std::jthread> lanes = CCR_TRY(start_lanes(transfer_->options.is_urgent));
  Result<> planned = plan(lanes.size());
  if (planned) {
    transfer_->done_bytes = transfer_->total_bytes.load();
    schedule.end();
  } else {
    schedule.abort(planned.error());
  }
  relief_.clear();
  return planned;
}

Result<std::vector<std::jthread>> Sender::start_lanes(bool is_urgent) {
  const auto lane = [this, is_urgent] {
    if (const Result<> ran = run_lane(is_urgent); !ran) transfer_->schedule.abort(ran.error());
  };
  const size_t wanted = image::worker_count(transfer_->total_bytes * (is_urgent ? kUrgentWeight : 1));
  return start_threads(transfer_->options.is_leisurely ? 1 : wanted, lane);
}

void Sender::hurry() { transfer_->is_hurried = true; }

// A thread cannot raise its priority again, at either end. So new lanes take the place of the old.
void Sender::relieve_lanes() {
  if (!transfer_->is_hurried || transfer_->options.is_urgent || !relief_.empty()) return;
  if (Result<std::vector<std::jthread>> started = start_lanes(true)) relief_ = std::move(*started);
}

void Sender::cancel() { transfer_->schedule.abort({"the resync was cancelled", ECANCELED}); }

Progress Sender::progress() const {
  const uint64_t total_bytes = transfer_->total_bytes;
  return {std::min(transfer_->done_bytes.load(), total_bytes), total_bytes, transfer_->is_narrowed};
}

Result<> Sender::run_lane(bool is_urgent) {
  if (!is_urgent) lower_priority();
  const bool is_relief = is_urgent && !transfer_->options.is_urgent;
  std::vector<net::BlockingLink> links;
  for (const auto& dial : transfer_->hooks.dials) {
    Result<net::BlockingLink> link = dial();
    if (!link && is_relief) return {};  // the old lanes go on, or have finished meanwhile
    links.push_back(CCR_TRY(std::move(link)));
  }
  if (is_urgent) transfer_->has_urgent_lane = true;
  return Lane(*transfer_, std::move(links)).run(is_urgent);
}

Result<> Sender::plan(size_t lane_count) {
  Schedule& schedule = transfer_->schedule;
  schedule.add({Job::Kind::kSeed});
  CCR_TRY(schedule.wait_for_backlog(0));

  size_t least_step = std::max(lane_count, kMinStepBlocks);
  if (transfer_->differences)
    least_step = std::max(least_step, transfer_->differences->size() / kStepsOverDifferences);
  if (transfer_->hooks.next_early_block) CCR_TRY(send_early_blocks(kStepsPerWindow * least_step));
  size_t step = least_step;
  const size_t steps_behind = transfer_->options.is_leisurely ? 0 : kStepsPerWindow - 1;
  const BlockNumber own_blocks = transfer_->image->block_count();
  for (BlockNumber covered = 0; covered < transfer_->block_count;) {
    const BlockNumber first = CCR_TRY(schedule.wait_for_backlog(steps_behind * step)).value_or(covered);
    relieve_lanes();
    const BlockNumber end = end_of_step(covered, step);
    const Time began = Clock::now();
    const protocol::Index as_of =
        CCR_TRY(transfer_->hooks.open_window(image::first_page(first), image::first_page(end)));
    const bool starves = Clock::now() - began >= kSlowMove && schedule.is_idle();
    step = starves ? step * kStepGrowth : std::max(step / 2, least_step);
    const BlockNumber from = std::exchange(covered, end == own_blocks ? transfer_->block_count : end);
    add_jobs(from, covered, as_of);
  }
  CCR_TRY(schedule.wait_for_backlog(0));

  schedule.add({.kind = Job::Kind::kFinish, .as_of = CCR_TRY(transfer_->hooks.close_window())});
  CCR_TRY(schedule.wait_for_backlog(0));
  return {};
}

Result<> Sender::send_early_blocks(size_t most_at_once) {
  Schedule& schedule = transfer_->schedule;
  while (const std::optional<BlockNumber> block = CCR_TRY(transfer_->hooks.next_early_block())) {
    CCR_CHECK(sent_early_.insert(*block).second);
    schedule.add({Job::Kind::kBlock, *block, 1, transfer_->start.position.index});
    CCR_TRY(schedule.wait_for_backlog(most_at_once));
  }
  CCR_TRY(schedule.wait_for_backlog(0));
  transfer_->total_bytes = transfer_->image->resident_bytes();
  return {};
}

// The first from there on that has anything to send, or else the image's end.
BlockNumber Sender::next_wanted_block(BlockNumber from) const {
  const image::Image& image = *transfer_->image;
  if (!transfer_->differences) return image.next_resident_block(from);
  const auto next = transfer_->differences->lower_bound(from);
  return next == transfer_->differences->end() ? image.block_count() : next->first;
}

// Only a guess at where the holes are, since they are not in the window yet.
BlockNumber Sender::end_of_step(BlockNumber from, size_t wanted_blocks) const {
  BlockNumber end = next_wanted_block(from);
  for (; wanted_blocks > 0; --wanted_blocks) end = next_wanted_block(end + 1);
  return end;
}

void Sender::add_jobs(BlockNumber from, BlockNumber end, protocol::Index as_of) {
  for (BlockNumber block = from; block < end;) {
    const auto early = sent_early_.lower_bound(block);
    const BlockNumber limit = early == sent_early_.end() ? end : std::min(*early, end);
    const BlockNumber wanted = next_wanted_block(block);
    const uint32_t holes =
        (wanted < transfer_->image->block_count() ? std::min(wanted, limit) : limit) - block;
    const Job job{holes > 0 ? Job::Kind::kZeros : Job::Kind::kBlock, block,
                  std::clamp(holes, 1U, kMaxZeroBlocks), as_of};
    if (block < limit) transfer_->schedule.add(job);
    block += job.count;
  }
}

}  // namespace ccr::resync
