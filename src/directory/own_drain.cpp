#include "directory/own_drain.h"

#include <sstream>

#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

constexpr size_t kMaxFileBytes = 64;

}  // namespace

OwnDrain::OwnDrain(Directory& directory, std::string mark, Path file)
    : directory_(directory), mark_(std::move(mark)), file_(std::move(file)) {
  if (file_.empty()) return;
  const Bytes stored = read_file(file_, kMaxFileBytes).value_or(Bytes());
  std::istringstream words{std::string(as_text(stored))};
  std::string answer;
  int64_t revision = 0;
  if (words >> answer >> revision && (answer == "yes" || answer == "no"))
    known_ = {answer == "yes", revision};
}

// 0.6.0 writes and erases only the first key. So the second is written after each restore, whoever is right,
// or 0.6.0's undoing would look like another.
Result<bool> OwnDrain::read() {
  Etcd& etcd = directory_.etcd();
  const std::string drain = keys::kDraining + mark_;
  const std::string set = keys::kDrainSet + mark_;
  const std::vector<Json> reads{txn::get(drain), txn::get(set), txn::get(keys::kRestored)};
  const TxnResult found = CCR_TRY(etcd.unless_restored([&] { return etcd.read(reads); }, reads));
  const bool is_marked = found.ranges[0].first() != nullptr;
  const int64_t restored = found.ranges[2].revision();
  const int64_t written_at = std::max(found.ranges[0].revision(), found.ranges[1].revision());
  if (found.ranges[1].revision() >= restored) {
    remember({is_marked, found.revision}, written_at);
    return is_marked;
  }
  const bool knows_better = written_at < restored && known_.revision >= written_at;
  const bool is_draining = knows_better ? known_.is_draining : is_marked;
  const Txn write{{txn::revision_is(drain, found.ranges[0].revision()), txn::revision_below(set, restored)},
                  drain_writes(mark_, is_draining)};
  const TxnResult result = CCR_TRY(etcd.commit(write));
  if (!result.succeeded) return directory_.is_draining(mark_);
  if (is_marked != is_draining)
    spdlog::warn("etcd was restored, so {} is marked as {} again", mark_, is_draining ? "drained" : "in use");
  remember({is_draining, result.revision}, result.revision);
  return is_draining;
}

// Revisions go back with etcd, and the known one with them.
void OwnDrain::remember(const Known& read, int64_t written_at) {
  if (read.is_draining != known_.is_draining || known_.revision < written_at ||
      known_.revision > read.revision) {
    known_ = read;
    is_on_disk_ = false;
  }
  if (is_on_disk_ || file_.empty()) return;
  const std::string text = fmt::format("{} {}\n", known_.is_draining ? "yes" : "no", known_.revision);
  is_on_disk_ = replace_file(file_, as_bytes(text)).has_value();
}

}  // namespace ccr::directory
