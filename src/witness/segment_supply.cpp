#include "witness/segment_supply.h"

#include <fcntl.h>

#include <algorithm>

#include "base/surge.h"

namespace ccr::witness {
namespace {

// Segments double from the smallest size, so that an idle workload takes little disk.
constexpr uint64_t kSmallestCapacity = 64 * kKiB;
constexpr uint64_t kLargestCapacity = 16 * kMiB;
constexpr uint64_t kSegmentsPerLimit = 8;
constexpr uint64_t kSegmentsPerFreeRoom = 16;  // only a segment that has been closed can be merged

// Zeros double what a log writes, and spare each batch one write of metadata. That pays only for small ones.
constexpr uint64_t kLargestBatchToZeroFor = 16 * kKiB;
constexpr uint64_t kZeroingStep = 64 * kKiB;  // an append may have to wait for one
constexpr Duration kShortestRest = 500us;     // a log that leaves less needs the disk itself
constexpr Duration kLongestRest = 20ms;

Result<Segment> make_durable(const Folder& folder, Segment segment) {
  CCR_TRY(segment.file.lock());
  CCR_TRY(write_segment_header(folder.copy, segment));
  CCR_TRY(folder.disk->files().sync_directory(folder.path));
  return segment;
}

Result<> write_zeros(const Segment& segment, uint64_t offset, AlignedBuffer& buffer) {
  const std::span<uint8_t> zeros = buffer.first(std::min(kZeroingStep, segment.capacity - offset));
  std::ranges::fill(zeros, 0);
  return segment.file.write(zeros, offset, Pace::full_speed());
}

// The old batches stay, but their checksums are seeded with the old number.
Result<Segment> reuse(const Folder& folder, SegmentNumber old_number, SegmentNumber number,
                      uint64_t capacity) {
  const Path path = folder.segment(number);
  if (::rename(folder.segment(old_number).c_str(), path.c_str()) != 0) {
    return fail_errno("cannot rename a segment to {}", path.string());
  }
  return make_durable(folder, {CCR_TRY(DirectFile::open(path, O_WRONLY)), number, capacity});
}

}  // namespace

Result<Segment> create_segment(const Folder& folder, SegmentNumber number, uint64_t capacity) {
  DirectFile file = CCR_TRY(folder.open_segment(number, O_WRONLY | O_CREAT | O_EXCL));
  CCR_TRY(file.allocate(capacity));
  return make_durable(folder, {std::move(file), number, capacity});
}

Result<Segment> create_first_segment(const Folder& folder) {
  Segment segment = CCR_TRY(create_segment(folder, 0, kSmallestCapacity));
  AlignedBuffer buffer;
  CCR_TRY(write_zeros(segment, kFirstBatchOffset, buffer));
  return segment;
}

SegmentSupply::SegmentSupply(Folder folder, uint64_t log_limit, Background& background)
    : folder_(std::move(folder)),
      full_capacity_(
          std::bit_floor(std::clamp(log_limit / kSegmentsPerLimit, kSmallestCapacity, kLargestCapacity))),
      background_(background),
      usual_capacity_(kSmallestCapacity) {}

void SegmentSupply::look_ahead(const Segment& current, uint64_t usual_batch_bytes) {
  if (!must_order(current)) return;
  // At the rate of its first eighth, the next segment is ready when this one is three quarters full.
  order(current.number + 1,
        usual_batch_bytes <= kLargestBatchToZeroFor ? 5 * (Clock::now() - taken_at_) : Duration());
}

void SegmentSupply::order(SegmentNumber number, Duration time_to_zero) {
  ordered_ = true;
  background_.spawn("witness-segment", [this, number, time_to_zero]() -> Result<> {
    Result<Segment> segment = prepare(number, time_to_zero);
    if (!segment && is_lack_of_room(segment.error())) std::ignore = remove_file(folder_.segment(number));
    const std::scoped_lock lock(mutex_);
    ready_ = std::move(segment);
    changed_.notify_all();
    return {};
  });
}

// The disk may have been full when the segment was ordered, and have room now.
Result<Segment> SegmentSupply::take(SegmentNumber number) {
  const bool was_ordered = ordered_;
  Result<Segment> segment = await(number);
  if (!segment && was_ordered && is_lack_of_room(segment.error())) return await(number);
  return segment;
}

Result<Segment> SegmentSupply::await(SegmentNumber number) {
  if (!ordered_) order(number, 0s);
  std::unique_lock lock(mutex_);
  wanted_ = true;
  changed_.notify_all();
  // A segment that got no thread never comes.
  while (!changed_.wait_for(lock, kLongestRest, [&] { return ready_.has_value(); }))
    CCR_TRY(background_.status());
  ordered_ = wanted_ = false;
  taken_at_ = Clock::now();
  return *std::exchange(ready_, std::nullopt);
}

Result<> SegmentSupply::retire(SegmentNumber number) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(folder_.segment(number), error);
  if (error || size < full_capacity_ || spare_bytes_ >= most_spare_bytes_)
    return remove_file(folder_.segment(number));
  const std::scoped_lock lock(mutex_);
  spares_.push_back(number);
  spare_bytes_ += full_capacity_;
  return {};
}

Result<> SegmentSupply::keep_spares(uint64_t most_bytes) {
  most_spare_bytes_ = most_bytes;
  while (spare_bytes_ >= most_bytes + full_capacity_) {
    if (const std::optional<SegmentNumber> spare = take_spare())
      CCR_TRY(remove_file(folder_.segment(*spare)));
  }
  return {};
}

Result<Segment> SegmentSupply::prepare(SegmentNumber number, Duration time_to_zero) {
  const uint64_t affordable =
      std::bit_floor((folder_.disk->look().free + spare_bytes_) / kSegmentsPerFreeRoom);
  if (const std::optional<SegmentNumber> spare = take_spare())
    return reuse(folder_, *spare, number, usual_capacity_ = full_capacity_);
  const uint64_t wanted = std::min(full_capacity_, kSmallestCapacity << std::min<uint64_t>(number, 16));
  usual_capacity_ = std::clamp(affordable, kSmallestCapacity, wanted);
  Segment segment = CCR_TRY(create_segment(folder_, number, usual_capacity_));
  folder_.disk->look();
  CCR_TRY(zero(segment, time_to_zero));
  return segment;
}

// The segment is durable already, so a writer that wants it waits for one step at most.
Result<> SegmentSupply::zero(const Segment& segment, Duration time) {
  const Duration rest = std::min<Duration>(time / (segment.capacity / kZeroingStep), kLongestRest);
  if (rest < kShortestRest) return {};
  AlignedBuffer buffer;
  for (uint64_t offset = kFirstBatchOffset; offset < segment.capacity; offset += kZeroingStep) {
    if (!rest_unless_wanted(rest)) return {};
    CCR_TRY(write_zeros(segment, offset, buffer));
  }
  return segment.file.sync();
}

std::optional<SegmentNumber> SegmentSupply::take_spare() {
  const std::scoped_lock lock(mutex_);
  if (spares_.empty()) return std::nullopt;
  const SegmentNumber number = spares_.back();
  spares_.pop_back();
  spare_bytes_ -= full_capacity_;
  return number;
}

bool SegmentSupply::rest_unless_wanted(Duration rest) {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, rest, [&] { return wanted_ || background_.stopped(); })) {
    if (!is_surge(Clock::now())) return true;
    rest = kLongestRest;
  }
  return false;
}

}  // namespace ccr::witness
