// What is durable at this moment, and who still needs the older parts of it. Any thread may call these, and
// none touches the disk.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "image/doubt.h"
#include "witness/merge_plan.h"

namespace ccr::witness {

// Where the next batch will go.
struct LogTail {
  SegmentNumber segment = 0;
  uint64_t offset = 0;
};

// All that is durable at one moment.
struct Durable {
  ManifestPtr manifest;
  Cuts cuts;
  LogState state;
  LogTail tail;
};

class Catalog {
 public:
  explicit Catalog(const LogEnd& end);

  void note_batch(const Batch& batch, SegmentNumber segment, uint64_t bytes);
  void install(Manifest manifest);  // one that is durable
  ManifestPtr manifest() const;     // null until the fill has finished
  LogTail tail() const;
  Durable durable() const;
  std::vector<ManifestPtr> manifests_in_use();
  uint64_t stored_bytes() const { return stored_bytes_; }  // of the manifest's blocks
  bool is_pinned() const;                                  // a manifest that has been replaced is in use
  // For a reader of the present manifest. Once that has been replaced, recall_readers stops it.
  std::stop_token readers_token() const;
  void recall_readers();
  bool has_merged_segments() const;
  // Forgets the segments that no manifest in use needs, and returns them.
  std::vector<SegmentNumber> take_merged_segments();

  void add_hold(protocol::Index index);
  void remove_hold(protocol::Index index);
  uint64_t holds_taken() const { return holds_taken_; }  // only grows
  // A hold that lapses while over `most_bytes` of log follow it. It replaces that reader's last one.
  void keep_log(uint64_t reader, protocol::Index after, uint64_t most_bytes);
  void forget_readers_but(const std::set<uint64_t>& readers);
  bool is_mergeable_but_for_readers(protocol::Index index) const;

  // Bytes of log that a merge could free.
  struct Surplus {
    uint64_t released = 0;   // if there were no holds, and the fill had finished
    uint64_t mergeable = 0;  // as things are
  };
  Surplus surplus() const;
  // Needs a manifest. It has at most so much log, or else one segment.
  MergeScope merge_scope(uint64_t most_bytes = UINT64_MAX) const;
  ReplacedPages& replaced_pages() { return replaced_; }
  Result<ReplayPlan> plan_snapshot(protocol::Index index) const;
  const std::shared_ptr<image::Doubt>& doubt() const { return doubt_; }  // plans report to it
  bool could_merge(protocol::Index index) const;  // it is in the log, and nothing keeps it there

  uint64_t log_bytes() const { return log_bytes_; }
  uint64_t written_bytes() const { return written_bytes_; }  // only grows

 private:
  struct Installed {
    std::weak_ptr<const Manifest> manifest;
    SegmentNumber first_segment;
    SegmentNumber last_segment = UINT64_MAX;  // that its readers can have heard of
    std::stop_source readers{};
  };

  bool is_needed(SegmentNumber segment) const;
  ReplayPlan plan_through(protocol::Index index) const;
  protocol::Index merge_target() const;
  uint64_t bytes_before(protocol::Index index) const;

  const protocol::Index opened_at_;
  const std::shared_ptr<image::Doubt> doubt_ = std::make_shared<image::Doubt>();
  ReplacedPages replaced_;
  LogOutlines outlines_;
  std::atomic<uint64_t> stored_bytes_ = 0;
  std::atomic<uint64_t> log_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<uint64_t> holds_taken_ = 0;

  mutable std::mutex mutex_;
  ManifestPtr manifest_;
  std::vector<Installed> installed_;  // oldest first
  LogState state_;
  Cuts cuts_;
  LogTail tail_;
  std::deque<SegmentSummary> segments_;
  std::multiset<protocol::Index> holds_;
  std::map<uint64_t, protocol::Index> readers_;
  uint64_t most_kept_bytes_ = 0;
};

}  // namespace ccr::witness
