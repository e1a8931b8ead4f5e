#include "witness/segment_supply.h"

#include <fcntl.h>

#include <algorithm>

namespace ccr::witness {
namespace {

// Segments double from the smallest size, so that an idle workload takes little disk.
constexpr uint64_t kSmallestCapacity = 64 * kKiB;
constexpr uint64_t kLargestCapacity = 16 * kMiB;
constexpr uint64_t kSegmentsPerLimit = 8;

// An append may have to wait for one step, and each step costs several wake-ups. So steps are small, but grow
// to keep the usual rest between them.
constexpr uint64_t kZeroingStep = 64 * kKiB;
constexpr uint64_t kLargestZeroingStep = 256 * kKiB;
constexpr Duration kUsualRest = 10ms;
// A log too fast for the shortest rest has large batches, which gain little from zeros and need the
// bandwidth.
constexpr Duration kShortestRest = 500us;
constexpr Duration kLongestRest = 20ms;

Result<Segment> make_durable(const Folder& folder, Segment segment) {
  CCR_TRY(segment.file.lock());
  CCR_TRY(write_segment_header(folder.copy, segment));
  CCR_TRY(sync_directory(folder.path));
  return segment;
}

Result<Segment> create(const Folder& folder, SegmentNumber number, uint64_t capacity, uint64_t step,
                       const std::function<bool()>& keep_zeroing) {
  DirectFile file = CCR_TRY(DirectFile::open(folder.segment(number), O_WRONLY | O_CREAT | O_EXCL));
  CCR_TRY(file.allocate(capacity));
  AlignedBuffer buffer;
  const std::span<uint8_t> zeros = buffer.first(step);
  std::ranges::fill(zeros, 0);
  for (uint64_t offset = 0; offset < capacity && keep_zeroing(); offset += step) {
    CCR_TRY(file.write(zeros, offset, Pace::full_speed()));
  }
  return make_durable(folder, {std::move(file), number, capacity});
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

Result<Segment> create_first_segment(const Folder& folder) {
  return create(folder, 0, kSmallestCapacity, kZeroingStep, [] { return true; });
}

SegmentSupply::SegmentSupply(Folder folder, uint64_t log_limit, Background& background)
    : folder_(std::move(folder)),
      log_limit_(log_limit),
      full_capacity_(
          std::bit_floor(std::clamp(log_limit / kSegmentsPerLimit, kSmallestCapacity, kLargestCapacity))),
      background_(background) {}

void SegmentSupply::look_ahead(const Segment& current) {
  // At the rate of its first eighth, the next segment is ready when this one is three quarters full.
  if (must_order(current)) order(current.number + 1, 5 * (Clock::now() - taken_at_));
}

void SegmentSupply::order(SegmentNumber number, Duration time_left) {
  ordered_ = true;
  background_.spawn("witness-segment", [this, number, time_left]() -> Result<> {
    Result<Segment> segment = prepare(number, time_left);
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
  if (error || size < full_capacity_ || spare_bytes_ >= log_limit_)
    return remove_file(folder_.segment(number));
  const std::scoped_lock lock(mutex_);
  spares_.push_back(number);
  spare_bytes_ += full_capacity_;
  return {};
}

Result<Segment> SegmentSupply::prepare(SegmentNumber number, Duration time_left) {
  if (const std::optional<SegmentNumber> spare = take_spare())
    return reuse(folder_, *spare, number, full_capacity_);
  const uint64_t capacity = std::min(full_capacity_, kSmallestCapacity << std::min<uint64_t>(number, 16));
  Duration rest = std::min<Duration>(time_left / (capacity / kZeroingStep), kLongestRest);
  const bool zeroes = rest >= kShortestRest;
  uint64_t step = kZeroingStep;
  for (; rest < kUsualRest && step < std::min(capacity, kLargestZeroingStep); step *= 2) rest *= 2;
  return create(folder_, number, capacity, step, [&] { return zeroes && rest_unless_wanted(rest); });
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
  return !changed_.wait_for(lock, rest, [&] { return wanted_ || background_.stopped(); });
}

}  // namespace ccr::witness
