#include "image/mapped_image.h"

#include "base/shortage.h"
#include "codec/lines.h"
#include "codec/stream.h"
#include "image/pages.h"
#include "image/threads.h"

namespace ccr::image {
namespace {

constexpr size_t kGrowthStep = kMiB;
constexpr size_t kUnmapSlice = 4 * kMiB;

// One munmap of a full image would hold the process's mmap lock for a second or so. Emptying it in slices
// first leaves the image's contents alone, because the mapping is shared.
class SlicedMapping {
 public:
  explicit SlicedMapping(Mapping mapping) : mapping_(std::move(mapping)) {}
  ~SlicedMapping() {
    for (size_t offset = 0; offset < mapping_.size(); offset += kUnmapSlice) {
      ::madvise(mapping_.data() + offset, std::min(kUnmapSlice, mapping_.size() - offset), MADV_DONTNEED);
    }
  }

 private:
  Mapping mapping_;
};

std::shared_ptr<uint8_t> share(Mapping mapping) {
  uint8_t* const base = mapping.data();
  return {std::make_shared<SlicedMapping>(std::move(mapping)), base};
}

}  // namespace

Result<std::unique_ptr<MappedImage>> MappedImage::map(std::shared_ptr<Image> image, Room room) {
  Mapping mapping = CCR_TRY(Mapping::map(image->fd(), image->size()));
  if (::madvise(mapping.data(), mapping.size(), MADV_DONTDUMP) != 0) {
    return fail_errno("keep an image out of core dumps");
  }
  return std::make_unique<MappedImage>(std::move(image), std::move(room), std::move(mapping));
}

MappedImage::MappedImage(std::shared_ptr<Image> image, Room room, Mapping mapping)
    : image_(std::move(image)),
      room_(std::move(room)),
      base_(share(std::move(mapping))),
      mapped_(image_->page_count() / kWordBits),
      allowed_bytes_(image_->resident_bytes()) {}

MappedImage::~MappedImage() { dispose(std::move(base_)); }

bool MappedImage::has_room(uint64_t bytes) const { return room_(bytes + kGrowthStep); }

Result<> MappedImage::populate(PageNumber first, uint32_t count) {
  if (::madvise(address(first), count * kPageSize, MADV_POPULATE_WRITE) != 0) {
    return noted(fail_errno("allocate memory for the copy"));
  }
  set_mapped(first, count, true);
  return ask_for_room();
}

// A read maps a page's neighbours too, and shared memory is writable however it was mapped.
Result<> MappedImage::map_resident(BlockNumber block) {
  std::array<uint8_t, kPagesPerBlock> flags{};
  if (::mincore(address(first_page(block)), kBlockSize, flags.data()) != 0)
    return fail_errno("find the pages of an old copy");
  codec::PageSet resident;
  for (size_t page = 0; page < kPagesPerBlock; ++page) resident[page] = (flags[page] & 1) != 0;
  return for_each_run(block, resident, [this](PageNumber first, uint32_t count) -> Result<> {
    if (::madvise(address(first), count * kPageSize, MADV_POPULATE_READ) != 0)
      return noted(fail_errno("map the pages of an old copy"));
    set_mapped(first, count, true);
    return {};
  });
}

Result<> MappedImage::clear(PageNumber first, uint32_t count) {
  set_mapped(first, count, false);
  CCR_TRY(image_->clear(first, count));
  allowed_bytes_ = std::min(allowed_bytes_.load(), image_->resident_bytes() + kGrowthStep);
  return {};
}

// All its lines are on their way before the first is written.
Result<> MappedImage::write_lines(ByteView record) {
  const codec::Lines lines = codec::Lines::of(record);
  for (const codec::LineHead head : lines.heads) {
    __builtin_prefetch(address(0) + size_t{head.line} * kLineSize, 1);
    if (!is_mapped(head.page())) CCR_TRY(populate(head.page(), 1));
  }
  codec::apply_lines(codec::this_cpus_simd(), lines, address(0));
  return {};
}

// Asked after the fact, since only the kernel knows which of the pages were holes.
Result<> MappedImage::ask_for_room() {
  const uint64_t resident = image_->resident_bytes();
  if (resident <= allowed_bytes_) return {};
  if (!room_(kGrowthStep)) {
    return tl::unexpected(Error{
        fmt::format("the host has no memory for the copy to grow past {} MiB", resident / kMiB), ENOMEM});
  }
  allowed_bytes_ = resident + kGrowthStep;
  return {};
}

void MappedImage::set_mapped(PageNumber first, uint32_t count, bool mapped) {
  while (count > 0) {
    const uint32_t width = std::min(count, kWordBits - first % kWordBits);
    const uint64_t bits = UINT64_MAX >> (kWordBits - width) << first % kWordBits;
    if (mapped) {
      mapped_[first / kWordBits] |= bits;
    } else {
      mapped_[first / kWordBits] &= ~bits;
    }
    first += width;
    count -= width;
  }
}

}  // namespace ccr::image
