#include "witness/image_file.h"

#include <fcntl.h>

#include <algorithm>

#include "witness/sector_frame.h"

namespace ccr::witness {
namespace {

// These are what a log's append may find in its way. See journal/restore-speed.md.
constexpr size_t kWritesAtOnce = 4;
constexpr uint64_t kLeastGrowth = kMiB;
constexpr uint64_t kMostGrowth = 16 * kMiB;

}  // namespace

Result<std::shared_ptr<ImageFile>> ImageFile::create(const Folder& folder) {
  DirectFile file = CCR_TRY(DirectFile::open(folder.image(), O_RDWR | O_CREAT | O_EXCL));
  return std::make_shared<ImageFile>(std::move(file), folder, 0);
}

Result<std::shared_ptr<ImageFile>> ImageFile::open(const Folder& folder, const Manifest& manifest) {
  DirectFile file = CCR_TRY(DirectFile::open(folder.image(), O_RDWR));
  const uint64_t size = CCR_TRY(file.size());
  for (const auto& [block, extent] : manifest.blocks) {
    if (extent.offset + extent.size > size)
      return fail("cannot use {}: it is cut short", folder.image().string());
  }
  return std::make_shared<ImageFile>(std::move(file), folder, size);
}

void ImageFile::free_all_but(const std::vector<ManifestPtr>& manifests) {
  std::vector<Extent> used;
  for (const ManifestPtr& manifest : manifests) {
    for (const auto& [block, extent] : manifest->blocks) used.push_back(extent);
  }
  std::ranges::sort(used, {}, &Extent::offset);
  gaps_.clear();
  end_ = 0;
  for (const Extent& extent : used) {
    if (extent.offset > end_) gaps_.emplace(extent.offset - end_, end_);
    end_ = std::max(end_, extent.offset + extent.size);
  }
}

Result<uint64_t> ImageFile::measure_gaps() {
  const uint64_t allocated = CCR_TRY(file_.allocated_bytes());
  hole_bytes_ = size_ - std::min(size_.load(), allocated);
  uint64_t used = end_;
  for (const auto& [size, offset] : gaps_) used -= size;
  return allocated - std::min(allocated, used);
}

Result<> ImageFile::give_gaps_back() {
  CCR_TRY(file_.truncate(end_));
  size_ = grown_to_ = end_;
  for (const auto& [size, offset] : gaps_) CCR_TRY(file_.deallocate(offset, size));
  return measure_gaps().map([](uint64_t) {});
}

Result<> ImageFile::sync() {
  if (std::exchange(grown_to_, 0) > size_) CCR_TRY(file_.truncate(size_));
  return file_.sync();
}

Result<Extent> ImageFile::write(BlockNumber block, protocol::Index version, ByteView encoded, Pace& pace) {
  // Freed after each block, this would go back to the system, and cost page faults for the next.
  thread_local SectorFrame frame;
  append(frame.begin(encoded.size()), encoded);
  const ByteView sectors = CCR_TRY(frame.seal(kBlockFrame, place_of({copy_, block, version})));
  std::unique_lock lock(mutex_);
  written_.wait(lock, [this] { return writing_ < kWritesAtOnce; });
  ++writing_;
  const Extent extent{allocate(sectors.size()), sectors.size(), version};
  lock.unlock();
  const Result<> outcome = file_.write(sectors, extent.offset, pace);
  lock.lock();
  --writing_;
  written_.notify_one();
  return outcome.map([&] { return extent; });
}

Result<ByteView> ImageFile::read(BlockNumber block, const Extent& extent, AlignedBuffer& buffer,
                                 Pace& pace) const {
  const std::span<uint8_t> frame = buffer.first(extent.size);
  CCR_TRY(file_.read(frame, extent.offset, pace));
  Result<ByteView> encoded = open_frame(kBlockFrame, place_of({copy_, block, extent.version}), frame);
  if (!encoded)
    return fail("cannot use block {} of {}: {}", block, file_.path().string(), encoded.error().message);
  return encoded;
}

uint64_t ImageFile::allocate(uint64_t size) {
  const auto smallest_fit = gaps_.lower_bound(size);
  if (smallest_fit == gaps_.end()) {
    end_ += size;
    size_ = std::max<uint64_t>(size_, end_);
    grow_ahead();
    return end_ - size;
  }
  const auto [gap_size, offset] = *smallest_fit;
  gaps_.erase(smallest_fit);
  if (gap_size > size) gaps_.emplace(gap_size - size, offset + size);
  return offset;
}

// Writes that lengthen a file go one at a time. If there is no room for this, they still may.
void ImageFile::grow_ahead() {
  const uint64_t step = std::min(end_ / 8, kMostGrowth) / kLeastGrowth * kLeastGrowth;
  if (end_ < size_ || end_ <= grown_to_ || step == 0) return;
  grown_to_ = end_ + step;
  if (!disk_->room().wants_slack()) file_.try_to_allocate(end_, step);
}

}  // namespace ccr::witness
