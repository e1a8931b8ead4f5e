#include "host/disk_storage.h"

namespace ccr::host {

DiskStorage::DiskStorage(net::Loop& loop, std::shared_ptr<witness::Store> store, bool to_fill)
    : store_(std::move(store)),
      to_fill_(to_fill),
      watch_(loop.watch(store_->wake_fd(), EPOLLIN, [this](uint32_t) {
        stored_ = store_->poll();
        if (!stored_) watch_ = {};
      })) {}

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
  return [store = store_, hold = std::move(digest_hold_), index]() -> Result<image::Digest> {
    return image::digest_of(*CCR_TRY(store->snapshot(index)));
  };
}

}  // namespace ccr::host
