// Gets the log's next segment ready before the writer needs it. A write into blocks that were written before
// changes no metadata, so its sync is one flush. Merged segments are therefore used again. For a log of small
// batches new ones are filled with zeros, slowly, on a thread that lasts for that one segment.
#pragma once

#include <condition_variable>

#include "witness/background.h"
#include "witness/segment.h"

namespace ccr::witness {

Result<Segment> create_segment(const Folder& folder, SegmentNumber number, uint64_t capacity);  // durably
Result<Segment> create_first_segment(const Folder& folder);

class SegmentSupply {
 public:
  SegmentSupply(Folder folder, uint64_t log_limit, Background& background);

  // From the log's writer. The first says whether the second has anything to do. The last blocks, and cuts
  // zeroing short.
  bool must_order(const Segment& current) const { return !ordered_ && current.end > current.capacity / 8; }
  void look_ahead(const Segment& current, uint64_t usual_batch_bytes);
  Result<Segment> take(SegmentNumber number);

  // From any thread.
  Result<> retire(SegmentNumber number);      // one that no reader needs any more
  Result<> keep_spares(uint64_t most_bytes);  // of those, from now on; at first there is no limit
  uint64_t usual_capacity() const { return usual_capacity_; }  // that of the latest segment
  uint64_t spare_bytes() const { return spare_bytes_; }

 private:
  void order(SegmentNumber number, Duration time_to_zero);
  Result<Segment> await(SegmentNumber number);
  Result<Segment> prepare(SegmentNumber number, Duration time_to_zero);
  Result<> zero(const Segment& segment, Duration time);
  std::optional<SegmentNumber> take_spare();
  bool rest_unless_wanted(Duration rest);

  const Folder folder_;
  const uint64_t full_capacity_;
  Background& background_;
  std::atomic<uint64_t> usual_capacity_;
  std::atomic<uint64_t> spare_bytes_ = 0;
  std::atomic<uint64_t> most_spare_bytes_ = UINT64_MAX;

  // The writer's.
  bool ordered_ = false;
  Time taken_at_ = Clock::now();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<SegmentNumber> spares_;
  bool wanted_ = false;
  std::optional<Result<Segment>> ready_;
};

}  // namespace ccr::witness
