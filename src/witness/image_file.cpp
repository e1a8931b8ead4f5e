#include "witness/image_file.h"

#include <fcntl.h>

#include <algorithm>

#include "witness/sector_frame.h"

namespace ccr::witness {

Result<std::shared_ptr<ImageFile>> ImageFile::create(const Folder& folder) {
  DirectFile file = CCR_TRY(DirectFile::open(folder.image(), O_RDWR | O_CREAT | O_EXCL));
  return std::make_shared<ImageFile>(std::move(file), folder.copy, 0);
}

Result<std::shared_ptr<ImageFile>> ImageFile::open(const Folder& folder, const Manifest& manifest) {
  DirectFile file = CCR_TRY(DirectFile::open(folder.image(), O_RDWR));
  const uint64_t size = CCR_TRY(file.size());
  for (const auto& [block, extent] : manifest.blocks) {
    if (extent.offset + extent.size > size)
      return fail("cannot use {}: it is cut short", folder.image().string());
  }
  return std::make_shared<ImageFile>(std::move(file), folder.copy, size);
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

Result<> ImageFile::shrink() {
  CCR_TRY(file_.truncate(end_));
  size_ = end_;
  return {};
}

Result<Extent> ImageFile::write(BlockNumber block, protocol::Index version, ByteView encoded, Pace& pace) {
  // Freed after each block, this would go back to the system, and cost page faults for the next.
  thread_local SectorFrame frame;
  append(frame.begin(encoded.size()), encoded);
  const ByteView sectors = CCR_TRY(frame.seal(kBlockFrame, place_of({copy_, block, version})));
  const Extent extent{allocate(sectors.size()), sectors.size(), version};
  CCR_TRY(file_.write(sectors, extent.offset, pace));
  return extent;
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
  const std::scoped_lock lock(mutex_);
  const auto smallest_fit = gaps_.lower_bound(size);
  if (smallest_fit == gaps_.end()) {
    end_ += size;
    size_ = std::max<uint64_t>(size_, end_);
    return end_ - size;
  }
  const auto [gap_size, offset] = *smallest_fit;
  gaps_.erase(smallest_fit);
  if (gap_size > size) gaps_.emplace(gap_size - size, offset + size);
  return offset;
}

}  // namespace ccr::witness
