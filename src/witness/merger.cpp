#include "witness/merger.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "base/priority.h"
#include "base/units.h"
#include "protocol/streams/checkpoint_size.h"
#include "witness/merge.h"
#include "witness/renewal.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kGentleBytesPerSecond = 16 * kMiB;
constexpr size_t kLeastCost = 16 * kKiB;  // a small request keeps a disk as busy as one of this size
constexpr int kMergesAfterSlowRenewal = 8;
constexpr Duration kLoanPollInterval = 10ms;
constexpr Duration kReaderPatience = 10s;
constexpr int kRestPerFailedMerge = 9;
constexpr Duration kLeastRestAfterFailure = 1s;

// Witnesses that were created together should not merge together.
uint64_t draw_threshold(uint64_t log_limit) { return log_limit - random_id() % (log_limit / 2 + 1); }

uint64_t share_of(int64_t room, uint64_t parts) { return std::max<int64_t>(room, 0) / parts; }

bool may_pass(const Error& error) { return is_lack_of_room(error) || error.code == image::kInDoubt; }

}  // namespace

Result<> GentlePace::admit(size_t bytes) {
  surge_break_.take([this] { return !background_.stopped() && slack() > 0; });
  CCR_TRY(background_.status());
  const auto cost = static_cast<double>(std::max(bytes, kLeastCost));
  const std::chrono::duration<double> rest(slack() * cost / kGentleBytesPerSecond);
  if (rest <= 0s) return {};
  std::unique_lock lock(mutex_);
  const Time turn = std::max(next_turn_, Clock::now());
  next_turn_ = turn + std::chrono::duration_cast<Duration>(rest);
  lock.unlock();
  std::this_thread::sleep_until(turn);
  return {};
}

// A merge races the log. It has a headroom, by which the log may grow before it ends, and earns that as it
// goes. The more of its earnings the log has used, the less it rests. When all is used, the guest is slowed.
class Merger::Schedule final : public GentlePace {
 public:
  enum class WhenBehind : uint8_t { kSlowTheGuest, kGiveUp, kGoOn };

  Schedule(Merger& merger, uint64_t headroom, WhenBehind when_behind)
      : GentlePace(merger.background_),
        merger_(merger),
        start_(merger.catalog_.written_bytes()),
        headroom_(static_cast<double>(headroom)),
        when_behind_(when_behind) {
    report(0);
  }

  Result<> admit(size_t bytes) override {
    if (when_behind_ == WhenBehind::kGiveUp && has_run_out()) return fail("the log has outrun it");
    if (when_behind_ != WhenBehind::kSlowTheGuest && is_short_of_room()) return fail("its disk is too full");
    if (when_behind_ == WhenBehind::kGiveUp) merger_.room_.spend(bytes);
    return GentlePace::admit(bytes);
  }

  void go_on_to_the_end() { when_behind_ = WhenBehind::kGoOn; }
  void take_no_rest() { is_urgent_ = true; }
  bool has_run_out() const { return used() > headroom_; }

  void report(double fraction_done) override {
    constexpr double kAdvance = 0.25;
    earned_ = static_cast<uint64_t>(headroom_ * (kAdvance + (1 - kAdvance) * fraction_done));
    merger_.progress_ = fraction_done;
    merger_.allow(when_behind_ == WhenBehind::kSlowTheGuest ? start_ + earned_ : UINT64_MAX);
  }

 private:
  bool is_short_of_room() const {
    return merger_.room_.is_short(merger_.folder_.disk->room()) || merger_.room_.must_wait(0);
  }
  double used() const { return static_cast<double>(merger_.catalog_.written_bytes() - start_); }

  double slack() const override {
    constexpr double kUrgentShare = 0.75;
    if (is_urgent_ || is_short_of_room()) return 0;
    return 1 - used() / (kUrgentShare * static_cast<double>(earned_ + 1));
  }

  Merger& merger_;
  const uint64_t start_;
  const double headroom_;
  WhenBehind when_behind_;
  bool is_urgent_ = false;
  std::atomic<uint64_t> earned_ = 0;
};

Merger::Merger(Folder folder, const Options& options, uint64_t image_bytes, std::shared_ptr<ImageFile> image,
               ManifestFile& manifest, Catalog& catalog, SegmentSupply& supply, Background& background)
    : folder_(std::move(folder)),
      log_limit_(options.log_limit),
      may_merge_(options.may_merge),
      waits_until_it_pays_(options.merges_only_if_it_pays),
      least_log_to_renew_(options.least_log_to_renew),
      image_bytes_(image_bytes),
      image_(std::move(image)),
      manifest_(manifest),
      catalog_(catalog),
      supply_(supply),
      background_(background),
      room_(*folder_.disk, *image_, catalog, supply),
      threshold_(draw_threshold(log_limit_)) {}

void Merger::consider() {
  if (!may_merge_) return;
  has_considered_ = true;
  const std::scoped_lock lock(mutex_);
  if (background_.stopped()) return room_.close();
  const Catalog::Surplus surplus = catalog_.surplus();
  // Once a merge has touched the image, a restart takes all that the image needs for released.
  const auto is_released = [](const Durable& all) {
    return all.manifest && all.state.released.index >= all.manifest->exact_from;
  };
  const bool is_filled = is_released(catalog_.durable());
  const uint64_t held = surplus.released - (catalog_.doubt()->is_open() ? 0 : surplus.mergeable);
  held_bytes_ = is_filled ? held : 0;
  const DiskBudget::Room room = room_.declare(surplus, merging_);
  if (const std::optional<Task> task =
          merging_ || !is_filled ? std::nullopt : next_task(room, surplus.mergeable)) {
    merging_ = true;
    progress_ = 0;
    room_.declare(surplus, true);
    background_.spawn("witness-merge", [this, task = *task] {
      const Result<> done = run(task);
      if (!done) room_.close();
      return done;
    });
  } else if (!merging_) {
    // A fill or a hold keeps merges back, and must not let the log grow for ever. A full disk bounds it too.
    const bool is_too_long = surplus.released - surplus.mergeable > 2 * log_limit_ + image_bytes_;
    const bool awaits_entries = has_all_blocks_ && !catalog_.manifest();
    allow(!lacks_room_ && is_too_long && !awaits_entries ? 0 : UINT64_MAX);
  }
  if (const bool waits = wait() != Wait::kNone; std::exchange(had_to_wait_, waits) != waits)
    background_.wake();
}

void Merger::on_pressure() {
  if (!has_considered_) return;
  if (room_.is_short(folder_.disk->room())) catalog_.recall_readers();
  consider();
}

void Merger::on_last_block() {
  has_all_blocks_ = true;
  consider();
}

void Merger::book_checkpoint(protocol::Index from, uint64_t bytes) {
  {
    const std::scoped_lock lock(mutex_);
    room_.book_checkpoint(from, bytes);
  }
  if (has_considered_ && bytes > 0) consider();
}

Wait Merger::wait() const {
  if (!may_merge_ || !room_.must_wait(held_bytes_)) return Wait::kNone;
  return room_.must_wait(0) || merging_ ? Wait::kForMerge : Wait::kForReader;
}

std::optional<Merger::Task> Merger::next_task(const DiskBudget::Room& room, uint64_t mergeable) {
  // A failed check that stays in the log would stop a restore after the next restart.
  if (const protocol::Index cleared = catalog_.doubt()->cleared();
      cleared > cleared_ && catalog_.could_merge(cleared)) {
    cleared_ = cleared;
    return Task::kMergeAll;
  }
  if (catalog_.has_merged_segments() || (room.wants_slack() && (room_.slack() > 0 || !was_tidied_)))
    return Task::kTidy;
  if (room_.is_short(room) && catalog_.is_pinned()) return Task::kOutwaitReaders;
  const bool may_fit = room.free > kBlockSize && (Clock::now() >= retry_at_ || room.free >= retry_with_);
  const bool may_wait = awaits_renewal_ && mergeable <= threshold_ && !room.wants_slack();
  if (room.wants_merge(mergeable) && may_fit && !may_wait) return Task::kMergeForRoom;
  return mergeable > threshold_ ? std::optional(Task::kMergeIfItPays) : std::nullopt;
}

std::optional<double> Merger::progress() const {
  return merging_ ? std::optional(progress_.load()) : std::nullopt;
}

Result<> Merger::run(Task task) {
  give_way_on_wakeups();
  if (task == Task::kOutwaitReaders) {
    catalog_.recall_readers();
    outwait_readers();
  } else if (task != Task::kTidy) {
    CCR_TRY(merge_or_put_off(task));
  }
  room_.reserve(0);
  room_.reserve_manifest(0);
  CCR_TRY(room_.tidy(folder_.disk->look().wants_slack()));
  folder_.disk->look();
  {
    const std::scoped_lock lock(mutex_);
    merging_ = false;
    was_tidied_ = true;
  }
  consider();
  folder_.disk->look();  // the neighbours may have waited for this
  return {};
}

Result<> Merger::merge_or_put_off(Task task) {
  const Time began = Clock::now();
  awaits_renewal_ = false;
  const Result<uint64_t> threshold =
      task == Task::kMergeAll ? merge_all() : merge_if_due(task == Task::kMergeForRoom);
  if (!threshold && (!may_pass(threshold.error()) || background_.stopped()))
    return tl::unexpected(threshold.error());
  if (!threshold) CCR_TRY(put_off(threshold.error()));
  const uint64_t free = folder_.disk->look().free;
  const Time now = Clock::now();
  const std::scoped_lock lock(mutex_);
  lacks_room_ = !threshold && is_lack_of_room(threshold.error());
  threshold_ = threshold.value_or(catalog_.surplus().mergeable + draw_threshold(log_limit_) / 4);
  retry_at_ = threshold ? now : now + std::max(kLeastRestAfterFailure, kRestPerFailedMerge * (now - began));
  retry_with_ = free + kStripeBytes;
  return {};
}

// These two return the next threshold.
Result<uint64_t> Merger::merge_all() {
  CCR_TRY(merge(plan_merge(scope_of(UINT64_MAX), catalog_.replaced_pages(), UINT64_MAX), true));
  return draw_threshold(log_limit_);
}

Result<uint64_t> Merger::merge_if_due(bool needs_room) {
  const uint64_t mergeable = catalog_.surplus().mergeable;
  // The image may gain as much as the log has, and only the merge's end frees that. So on a nearly full disk
  // the log goes in bites.
  const MergeScope scope = scope_of((folder_.disk->look().free + room_.slack()) / 2);
  const bool waits = waits_until_it_pays_ && !needs_room;
  const MergePlan plan = plan_merge(scope, catalog_.replaced_pages(), waits ? log_limit_ / 2 : mergeable / 2);
  // A byte of log also takes up to a byte off what the merge would write.
  if (const uint64_t more = plan.shortfall() / (1 + kLogPerWrittenByte); waits && more > 0)
    return mergeable + std::clamp(more, log_limit_ / 8, log_limit_);
  CCR_TRY(supply_.keep_spares(waits ? std::max(log_limit_, plan.freed_bytes) : log_limit_));

  const Renewed renewed = CCR_TRY(renew_if_cheaper(plan));
  awaits_renewal_ = renewed == Renewed::kLater && !folder_.disk->room().wants_slack();
  if (awaits_renewal_) return mergeable + std::min(log_limit_ / 32, headroom(plan) / 8);
  first_asked_.reset();
  if (renewed == Renewed::kYes) return draw_threshold(log_limit_);
  is_checkpoint_too_large_ = false;
  Result<> merged = merge(plan);
  // Clients' output passes, so a later checkpoint may be small again.
  if (is_checkpoint_too_large_ && plan.replay.through < catalog_.merge_scope().most.through)
    return merge_all();
  CCR_TRY(merged);
  return (waits ? mergeable - std::min(mergeable, plan.freed_bytes) : 0) + draw_threshold(log_limit_);
}

// With its own copy of the manifest, as a Merge needs.
MergeScope Merger::scope_of(uint64_t most_bytes) const {
  MergeScope scope = catalog_.merge_scope(most_bytes);
  scope.most.manifest = std::make_shared<const Manifest>(*scope.most.manifest);
  return scope;
}

// A merge may rewrite the whole image, so a larger image needs more time.
uint64_t Merger::headroom(const MergePlan& plan) const {
  const uint64_t affordable = std::max(share_of(folder_.disk->room().in_all, 4), supply_.usual_capacity());
  return std::min(affordable, std::max(log_limit_, plan.state_bytes));
}

void Merger::outwait_readers() const {
  for (const Time limit = Clock::now() + kReaderPatience;
       catalog_.is_pinned() && Clock::now() < limit && !background_.stopped();)
    std::this_thread::sleep_for(kLoanPollInterval);
}

// A primary serves one witness at a time. So half of the headroom is for the other one's turn.
Result<Merger::Renewed> Merger::renew_if_cheaper(const MergePlan& plan) {
  if (plan.freed_bytes < least_log_to_renew_ || !plan.is_dearer_than_renewal()) return Renewed::kNo;
  if (plan.state_bytes > share_of(folder_.disk->room().in_all, 2)) return Renewed::kNo;
  if (merges_before_renewal_ > 0) {
    --merges_before_renewal_;
    return Renewed::kNo;
  }
  first_asked_ = first_asked_.value_or(catalog_.written_bytes());
  const bool may_wait = catalog_.written_bytes() - *first_asked_ < headroom(plan) / 2;
  Schedule schedule(*this, headroom(plan) / 2, Schedule::WhenBehind::kGiveUp);
  CCR_TRY(room_for_step(plan.state_bytes, 0));
  Renewal renewal(folder_, image_, catalog_, plan.state_bytes, schedule);
  lend(renewal);
  if (renewal.state() == Renewal::State::kNotBegun) return Renewed::kNo;
  if (renewal.state() == Renewal::State::kPutOff) return may_wait ? Renewed::kLater : Renewed::kNo;

  schedule.go_on_to_the_end();
  Result<Manifest> renewed = renewal.take_manifest();
  CCR_TRY(background_.status());
  const std::string& name = plan.replay.manifest->spec.name;
  if (!renewed) {
    spdlog::info("{}: its witness merges, and drops a fresh image: {}", name, renewed.error().message);
    if (schedule.has_run_out()) merges_before_renewal_ = kMergesAfterSlowRenewal;
    return Renewed::kNo;
  }
  CCR_TRY(manifest_.save(*renewed));
  spdlog::info("{}: its witness has a fresh image of {}", name, format_size(renewed->stored_bytes()));
  catalog_.install(std::move(*renewed));
  return Renewed::kYes;
}

// Until it is dropped, or is wanted back before anybody took it.
void Merger::lend(Renewal& renewal) {
  is_lent_ = true;
  offered_ = &renewal;
  for (background_.wake(); is_lent_; std::this_thread::sleep_for(kLoanPollInterval)) {
    // The primary may need its entries taken before it can go on.
    if (!background_.stopped() && wait() == Wait::kNone) continue;
    renewal.recall();
    take_renewal();
  }
}

std::shared_ptr<Renewal> Merger::take_renewal() {
  Renewal* const renewal = offered_ != nullptr ? offered_.exchange(nullptr) : nullptr;
  if (renewal == nullptr) return nullptr;
  return {renewal, [this](Renewal*) { is_lent_ = false; }};
}

// The copy is whole without the merge, and may be needed for a restore. But a manifest that failed late may
// have taken the old one's place, and then its blocks must stay.
Result<> Merger::put_off(const Error& obstacle) {
  const Manifest stored = CCR_TRY(Manifest::load(folder_));
  if (const ManifestPtr known = catalog_.manifest();
      stored.checkpoint.position != known->checkpoint.position || stored.blocks != known->blocks)
    return tl::unexpected(obstacle);
  spdlog::warn("a merge is put off: {}", obstacle.message);
  return room_.tidy(true);
}

Result<> Merger::merge(const MergePlan& plan, bool is_urgent) {
  Schedule schedule(*this, headroom(plan), Schedule::WhenBehind::kSlowTheGuest);
  if (is_urgent) schedule.take_no_rest();
  Merge merge(folder_, image_, plan, schedule);
  CCR_TRY(merge.read_log());
  const uint64_t checkpoint_bytes = protocol::checkpoint_size(merge.checkpoint().streams);
  if (checkpoint_bytes > folder_.disk->look().free + room_.slack()) {
    is_checkpoint_too_large_ = true;
    return tl::unexpected(
        Error{fmt::format("no room for a checkpoint of {}", format_size(checkpoint_bytes)), ENOSPC});
  }
  room_.reserve_manifest(checkpoint_bytes);
  do {
    const uint64_t most_bytes = CCR_TRY(room_for_step(catalog_.stored_bytes(), plan.freed_bytes / 2));
    Manifest merged = CCR_TRY(merge.step(most_bytes, std::bind_front(&MergeRoom::spend, &room_)));
    CCR_TRY(manifest_.save(merged));
    catalog_.install(std::move(merged));
  } while (!merge.is_done());
  return {};
}

// Reserves as much of it as the disk can spare, and returns that. A stripe's room is always reserved.
Result<uint64_t> Merger::room_for_step(uint64_t wanted, uint64_t for_growth) {
  room_.reserve(for_growth);
  consider();
  if (room_.is_short(folder_.disk->look())) outwait_readers();
  uint64_t gaps = CCR_TRY(room_.take_gaps());
  if (wanted > gaps + share_of(folder_.disk->room().at_hand, 2)) {
    CCR_TRY(room_.tidy(true));
    gaps = 0;
  }
  const uint64_t granted = std::min(wanted, gaps + share_of(folder_.disk->look().at_hand, 2));
  room_.reserve(for_growth + granted - std::min(granted, gaps));
  consider();
  return granted;
}

void Merger::allow(uint64_t written_bytes) {
  const uint64_t before = allowance_.exchange(written_bytes);
  if (catalog_.written_bytes() > before && !backlogged()) background_.wake();
}

}  // namespace ccr::witness
