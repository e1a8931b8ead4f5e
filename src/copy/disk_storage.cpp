#include "copy/disk_storage.h"

#include "base/priority.h"
#include "base/thread.h"
#include "control/full_of_log.h"

namespace ccr::copy {
namespace {

constexpr Duration kProbeInterval = 3s;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kMergeIsNewsFor = 2s;

// A digest reads the image and the log, and a restart would need the rest too.
Result<image::Digest> check_and_digest(witness::Store& store, protocol::Index index, witness::Hold hold) {
  witness::ScrubCursor cursor{witness::ScrubCursor::Part::kManifestAndRecord};
  CCR_TRY(store.check(cursor, witness::Pace::full_speed()));
  const auto digest = [&]() -> Result<image::Digest> {
    lower_priority();
    const std::shared_ptr<witness::Pace> pace = store.backup_pace();
    return image::digest_of(*CCR_TRY(store.snapshot_to_compare(index, *pace, std::move(hold))));
  };
  return CCR_TRY(start_async(digest)).get();
}

}  // namespace

DiskStorage::DiskStorage(Scrubber& scrubber, net::Loop& loop, std::shared_ptr<witness::Store> store,
                         bool to_fill)
    : store_(std::move(store)),
      health_(scrubber.watch(store_)),
      to_fill_(to_fill),
      watch_(loop.watch(store_->wake_fd(), EPOLLIN, [this](uint32_t) {
        stored_ = store_->poll();
        last_write_ = Clock::now();
        if (!stored_) watch_ = {};
      })) {}

Result<protocol::Ticket> DiskStorage::stored() {
  if (stored_ && replaceable_ && health_->damage() != nullptr) {
    stored_ = tl::unexpected(*health_->damage());
    watch_ = {};
  }
  return stored_;
}

protocol::Ticket DiskStorage::store_term(protocol::Term term) {
  if (stored_.value_or(0) >= term_ticket_) term_asked_ = Clock::now();
  return term_ticket_ = store_->accept_term(term);
}

std::optional<Duration> DiskStorage::stall(Time now) const {
  const Time since =
      std::min(stored_.value_or(0) < term_ticket_ ? term_asked_ : now, store_->is_probing() ? probed_ : now);
  return now - since >= kStalledAfter ? std::optional(now - since) : std::nullopt;
}

std::shared_ptr<std::atomic<int>> DiskStorage::begin_restore() {
  auto percent = std::make_shared<std::atomic<int>>();
  restored_percent_ = percent;
  return percent;
}

std::string DiskStorage::describe_delay(Time now) const {
  if (const std::optional<Duration> waited = stall(now))
    return fmt::format("a write has been waiting for its disk for {} s", *waited / 1s);
  if (const auto percent = restored_percent_.lock())
    return fmt::format("a restore has read {}% of it", percent->load());
  if (const witness::Wait wait = store_->wait(); wait != witness::Wait::kNone) {
    return wait == witness::Wait::kForMerge ? "its disk is nearly full, and a merge is making room"
                                            : std::string(control::kFullOfHeldLog);
  }
  if (!merge_behind_ || now - *merge_behind_ >= kMergeIsNewsFor) return "";
  return fmt::format("it is merging its log ({:.0f}% done), and its disk cannot keep up",
                     100 * store_->merge_progress().value_or(1));
}

void DiskStorage::apply(const protocol::Entry& entry) {
  if (entry.position.ends_epoch == 0) return;
  released_ = entry.position.index;
  store_->release(released_);
}

Time DiskStorage::work(Time now) {
  store_->flush();
  if (store_->backlogged() && store_->merge_progress()) merge_behind_ = now;
  if (stored_ && replaceable_ && !store_->is_probing() &&
      now - std::max(last_write_, probed_) >= kProbeInterval) {
    probed_ = now;
    store_->probe();
  }
  if (digest_hold_ && now >= digest_expiry_) digest_hold_.reset();
  return Time::max();
}

void DiskStorage::mark_digest(protocol::Index index, Time now) {
  digest_at_ = index;
  digest_hold_ = store_->hold(index);
  digest_expiry_ = now + kCollectWithin;
}

DigestWork DiskStorage::take_digest(protocol::Index index) {
  if (!digest_hold_ || digest_at_ != index || released_ < index) return {};
  return [store = store_, health = health_, hold = std::move(digest_hold_),
          index]() mutable -> Result<image::Digest> {
    Result<image::Digest> digest = check_and_digest(*store, index, std::move(hold));
    if (!digest) health->report(digest.error());
    if (const Error* damage = health->damage()) return tl::unexpected(*damage);
    return digest;
  };
}

}  // namespace ccr::copy
