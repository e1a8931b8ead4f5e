#include "directory/own_drain.h"

#include <unistd.h>

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

OwnDrain::OwnDrain(Directory& directory, std::string mark, Path file)
    : directory_(directory),
      mark_(std::move(mark)),
      file_(std::move(file)),
      is_draining_(!file_.empty() && ::access(file_.c_str(), F_OK) == 0) {}

// 0.6.0 writes and erases only the first key.
Result<bool> OwnDrain::read() {
  Etcd& etcd = directory_.etcd();
  const std::string drain = keys::kDraining + mark_;
  const std::string set = keys::kDrainSet + mark_;
  const std::vector<Json> reads{txn::get(drain), txn::get(set), txn::get(keys::kRestored)};
  const TxnResult found = CCR_TRY(etcd.unless_restored([&] { return etcd.read(reads); }, reads));
  const bool is_marked = found.ranges[0].first() != nullptr;
  const int64_t restored = found.ranges[2].revision();
  if (std::max(found.ranges[0].revision(), found.ranges[1].revision()) >= restored) {
    remember(is_marked);
    return is_marked;
  }
  const Txn write{{txn::revision_below(drain, restored), txn::revision_below(set, restored)},
                  drain_writes(mark_, is_draining_)};
  if (!CCR_TRY(etcd.commit(write)).succeeded) return directory_.is_draining(mark_);
  if (is_marked != is_draining_)
    spdlog::warn("etcd was restored, so {} is marked as {} again", mark_,
                 is_draining_ ? "drained" : "in use");
  return is_draining_;
}

void OwnDrain::remember(bool is_draining) {
  if (std::exchange(is_draining_, is_draining) != is_draining) is_on_disk_ = false;
  if (is_on_disk_ || file_.empty()) return;
  is_on_disk_ = is_draining ? replace_file(file_, {}).has_value()
                            : (::unlink(file_.c_str()) == 0 || errno == ENOENT) &&
                                  sync_directory(file_.parent_path()).has_value();
}

}  // namespace ccr::directory
