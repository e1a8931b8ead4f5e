#include "witness/merger.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/hash.h"
#include "base/priority.h"
#include "base/units.h"
#include "codec/compress.h"
#include "witness/renewal.h"

namespace ccr::witness {
namespace {

constexpr uint64_t kGentleBytesPerSecond = 16 * kMiB;
constexpr size_t kLeastCost = 16 * kKiB;  // a small request keeps a disk as busy as one of this size
constexpr size_t kMergeThreads = 4;
constexpr int kMergesAfterSlowRenewal = 8;
constexpr Duration kLoanPollInterval = 10ms;
constexpr Duration kReaderPatience = 10s;

// What the next merges of all the process's stores will need. They share a disk.
std::atomic<uint64_t> all_claimed_bytes = 0;

// Witnesses that were created together should not merge together.
uint64_t draw_threshold(uint64_t log_limit) { return log_limit - random_id() % (log_limit / 2 + 1); }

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
  double used() const { return static_cast<double>(merger_.catalog_.written_bytes() - start_); }

  double slack() const override {
    constexpr double kUrgentShare = 0.75;
    return is_urgent_ || merger_.is_hurried_ ? 0
                                             : 1 - used() / (kUrgentShare * static_cast<double>(earned_ + 1));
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
      waits_until_it_pays_(options.merges_only_if_it_pays),
      least_log_to_renew_(options.least_log_to_renew),
      image_bytes_(image_bytes),
      image_(std::move(image)),
      manifest_(manifest),
      catalog_(catalog),
      supply_(supply),
      background_(background),
      threshold_(draw_threshold(log_limit_)) {}

Merger::~Merger() { all_claimed_bytes -= claimed_bytes_; }

void Merger::consider() {
  const std::scoped_lock lock(mutex_);
  if (merging_ || background_.stopped()) return;
  const Catalog::Surplus surplus = catalog_.surplus();
  // A failed check that stays in the log would stop a restore after the next restart.
  const protocol::Index cleared = catalog_.doubt()->cleared();
  const bool sheds_check = cleared > cleared_ && catalog_.could_merge(cleared);
  if (sheds_check) cleared_ = cleared;
  if (sheds_check || surplus.mergeable > (is_hurried_ ? 0 : threshold_)) {
    merging_ = true;
    progress_ = 0;
    background_.spawn("witness-merge", [this, sheds_check] { return run(sheds_check); });
  } else {
    is_hurried_ = false;
    // A fill or a hold keeps merges back, and must not let the log grow for ever. A full disk bounds it too.
    const uint64_t held = surplus.released - surplus.mergeable;
    allow(!lacks_room_ && held > 2 * log_limit_ + image_bytes_ ? 0 : UINT64_MAX);
  }
}

void Merger::hurry() {
  is_hurried_ = true;
  consider();
}

std::optional<double> Merger::progress() const {
  return merging_ ? std::optional(progress_.load()) : std::nullopt;
}

Result<> Merger::run(bool takes_all) {
  lower_priority();
  const bool was_hurried = is_hurried_;
  const Result<uint64_t> threshold = was_hurried || takes_all ? merge_all() : merge_if_due();
  if (!threshold && (!may_pass(threshold.error()) || background_.stopped()))
    return tl::unexpected(threshold.error());
  if (!threshold) CCR_TRY(put_off(threshold.error()));
  for (const SegmentNumber number : catalog_.take_merged_segments()) CCR_TRY(supply_.retire(number));
  {
    const std::scoped_lock lock(mutex_);
    merging_ = false;
    if (was_hurried) is_hurried_ = false;
    lacks_room_ = !threshold && is_lack_of_room(threshold.error());
    threshold_ = threshold.value_or(catalog_.surplus().mergeable + draw_threshold(log_limit_) / 4);
  }
  consider();
  return {};
}

// These two return the next threshold.
Result<uint64_t> Merger::merge_all() {
  CCR_TRY(supply_.keep_spares(0));
  CCR_TRY(merge(plan_merge(catalog_.merge_scope(), catalog_.replaced_pages(), UINT64_MAX), true));
  // A scrub's slice keeps the old log until it ends.
  for (const Time limit = Clock::now() + kReaderPatience;
       catalog_.manifests_in_use().size() > 1 && Clock::now() < limit && !background_.stopped();)
    std::this_thread::sleep_for(kLoanPollInterval);
  return draw_threshold(log_limit_);
}

Result<uint64_t> Merger::merge_if_due() {
  const uint64_t mergeable = catalog_.surplus().mergeable;
  const MergeScope scope = catalog_.merge_scope();
  MergePlan plan = plan_merge(scope, catalog_.replaced_pages(), log_limit_ / 2);
  const bool has_room = CCR_TRY(has_room_to_wait(plan));
  const bool waits = waits_until_it_pays_ && has_room;
  // A byte of log also takes up to a byte off what the merge would write.
  if (const uint64_t more = plan.shortfall() / (1 + kLogPerWrittenByte); waits && more > 0)
    return mergeable + std::clamp(more, log_limit_ / 8, log_limit_);
  if (!waits) plan = plan_merge(scope, catalog_.replaced_pages(), mergeable / 2);
  CCR_TRY(supply_.keep_spares(waits ? std::max(log_limit_, plan.freed_bytes) : log_limit_));

  const Renewed renewed = has_room ? CCR_TRY(renew_if_cheaper(plan)) : Renewed::kNo;
  if (renewed == Renewed::kLater) return mergeable + log_limit_ / 32;
  first_asked_.reset();
  if (renewed == Renewed::kYes) return draw_threshold(log_limit_);
  CCR_TRY(merge(plan));
  return (waits ? mergeable - std::min(mergeable, plan.freed_bytes) : 0) + draw_threshold(log_limit_);
}

// A merge may rewrite the whole image, so a larger image needs more time.
uint64_t Merger::headroom(const MergePlan& plan) const { return std::max(log_limit_, plan.state_bytes); }

// A primary serves one witness at a time. So half of the headroom is for the other one's turn.
Result<Merger::Renewed> Merger::renew_if_cheaper(const MergePlan& plan) {
  if (plan.freed_bytes < least_log_to_renew_ || !plan.is_dearer_than_renewal()) return Renewed::kNo;
  if (merges_before_renewal_ > 0) {
    --merges_before_renewal_;
    return Renewed::kNo;
  }
  first_asked_ = first_asked_.value_or(catalog_.written_bytes());
  const bool may_wait = catalog_.written_bytes() - *first_asked_ < headroom(plan) / 2;
  image_->free_all_but(catalog_.manifests_in_use());
  Schedule schedule(*this, headroom(plan) / 2, Schedule::WhenBehind::kGiveUp);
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

// Until it is dropped, or the store has stopped before anybody took it.
void Merger::lend(Renewal& renewal) {
  is_lent_ = true;
  offered_ = &renewal;
  for (background_.wake(); is_lent_; std::this_thread::sleep_for(kLoanPollInterval)) {
    if (!background_.stopped()) continue;
    renewal.recall();
    take_renewal();
  }
}

std::shared_ptr<Renewal> Merger::take_renewal() {
  Renewal* const renewal = offered_ != nullptr ? offered_.exchange(nullptr) : nullptr;
  if (renewal == nullptr) return nullptr;
  return {renewal, [this](Renewal*) { is_lent_ = false; }};
}

// While a merge runs, the log may grow by the state's size, and the new blocks take as much. The scratch
// files may be as large as the log that it frees. That grows by up to the limit before the next look.
Result<bool> Merger::has_room_to_wait(const MergePlan& plan) {
  const uint64_t wanted = 2 * plan.state_bytes + plan.freed_bytes;
  const uint64_t reusable = supply_.spare_bytes() + image_->size() - catalog_.manifest()->stored_bytes();
  const uint64_t before = std::exchange(claimed_bytes_, wanted - std::min(wanted, reusable));
  const uint64_t needed = all_claimed_bytes += claimed_bytes_ - before;
  return CCR_TRY(image_->free_bytes()) >= needed + 2 * log_limit_;
}

// The copy is whole without the merge, and may be needed for a restore. But a manifest that failed late may
// have taken the old one's place, and then its blocks must stay.
Result<> Merger::put_off(const Error& obstacle) {
  if (CCR_TRY(Manifest::load(folder_)).checkpoint.position != catalog_.manifest()->checkpoint.position)
    return tl::unexpected(obstacle);
  spdlog::warn("a merge is put off: {}", obstacle.message);
  image_->free_all_but(catalog_.manifests_in_use());
  return image_->shrink();
}

Result<> Merger::merge(const MergePlan& plan, bool is_urgent) {
  const protocol::Index through = plan.replay.through;
  Schedule schedule(*this, headroom(plan), Schedule::WhenBehind::kSlowTheGuest);
  if (is_urgent) schedule.take_no_rest();
  Replay replay(folder_, image_, plan.replay, schedule, kMergeThreads);
  CCR_TRY(replay.read_log());

  Manifest merged = *plan.replay.manifest;
  merged.checkpoint = replay.checkpoint();
  merged.log_start = replay.rest_of_log();
  if (through >= merged.exact_from) merged.filled_as_of.clear();
  merged.exact_from = plan.exact_from;
  if (const auto& left_out = plan.replay.left_out)
    std::erase_if(merged.blocks, [&](const auto& block) { return (*left_out)[block.first].all(); });

  image_->free_all_but(catalog_.manifests_in_use());
  std::mutex blocks_mutex;
  const auto store_block = [&](BlockNumber block, const uint8_t* contents) -> Result<> {
    std::optional<Extent> extent;
    if (contents != nullptr) {
      thread_local Bytes encoded;
      encoded.clear();
      codec::encode_block(contents, codec::PageSet().set(), encoded);
      extent = CCR_TRY(image_->write(block, through, encoded, schedule));
    }
    const std::scoped_lock lock(blocks_mutex);
    merged.blocks.erase(block);
    if (extent) merged.blocks[block] = *extent;
    return {};
  };
  CCR_TRY(replay.read_blocks(Replay::Blocks::kChanged, store_block));

  CCR_TRY(image_->sync());
  CCR_TRY(manifest_.save(merged));
  catalog_.install(std::move(merged));
  return {};
}

void Merger::allow(uint64_t written_bytes) {
  const uint64_t before = allowance_.exchange(written_bytes);
  if (catalog_.written_bytes() > before && !backlogged()) background_.wake();
}

}  // namespace ccr::witness
