#include "copy/disk_storage.h"

#include "protocol/follower.h"

namespace ccr::copy {
namespace {

// A digest reads the image and the log, and a restart would need the rest too.
Result<image::Digest> check_and_digest(witness::Store& store, protocol::Index index) {
  witness::ScrubCursor cursor{witness::ScrubCursor::Part::kManifestAndRecord};
  CCR_TRY(store.check(cursor, witness::Pace::full_speed()));
  return image::digest_of(*CCR_TRY(store.snapshot(index)));
}

}  // namespace

DiskStorage::DiskStorage(Scrubber& scrubber, net::Loop& loop, std::shared_ptr<witness::Store> store,
                         bool to_fill)
    : store_(std::move(store)),
      health_(scrubber.watch(store_)),
      to_fill_(to_fill),
      watch_(loop.watch(store_->wake_fd(), EPOLLIN, [this](uint32_t) {
        stored_ = store_->poll();
        if (!stored_) watch_ = {};
      })) {}

Result<protocol::Ticket> DiskStorage::stored() {
  if (stored_ && replaceable_ && health_->damage() != nullptr) {
    stored_ = tl::unexpected(*health_->damage());
    watch_ = {};
  }
  if (stored_ || !witness::is_loss(stored_.error())) return stored_;
  return tl::unexpected(
      Error{std::string(protocol::kCopyIsLost) + stored_.error().message, stored_.error().code});
}

void DiskStorage::apply(const protocol::Entry& entry) {
  if (entry.position.ends_epoch == 0) return;
  released_ = entry.position.index;
  store_->release(released_);
}

Time DiskStorage::work(Time now) {
  store_->flush();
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
  return
      [store = store_, health = health_, hold = std::move(digest_hold_), index]() -> Result<image::Digest> {
        Result<image::Digest> digest = check_and_digest(*store, index);
        if (!digest) health->report(digest.error());
        if (const Error* damage = health->damage()) return tl::unexpected(*damage);
        return digest;
      };
}

}  // namespace ccr::copy
