#include "copy/image_patch.h"

#include "base/file.h"
#include "image/pages.h"

namespace ccr::copy {
namespace {

// Returns whether it has any memory. Past the image's end it has none.
Result<bool> read_block(const image::Image& image, BlockNumber block, Bytes& to) {
  if (block >= image.block_count() || image.next_resident_block(block) != block) {
    std::ranges::fill(to, 0);
    return false;
  }
  CCR_TRY(image.read(image::first_page(block), to));
  return true;
}

BlockNumber next_resident_or(const image::Image& image, BlockNumber from, BlockNumber none) {
  const BlockNumber next = image.next_resident_block(from);
  return next < image.block_count() ? next : none;
}

}  // namespace

Result<ImagePatch> ImagePatch::between(const image::Image& old, std::shared_ptr<const image::Image> changed,
                                       const channel::ImageLayout& old_layout, PageNumber first) {
  const auto heap = static_cast<PageNumber>(old_layout.heap / kPageSize);
  const auto heap_end = static_cast<PageNumber>(heap + old_layout.heap_pages);
  const BlockNumber count = changed->block_count();
  const auto next_to_compare = [&](BlockNumber from) {
    const bool is_in_heap = from > heap / kPagesPerBlock;
    const BlockNumber old_from = is_in_heap ? std::max<BlockNumber>(from, heap_end / kPagesPerBlock) : from;
    return std::min(changed->next_resident_block(from), next_resident_or(old, old_from, count));
  };
  ImagePatch patch;
  Bytes before(kBlockSize);
  Bytes after(kBlockSize);
  for (BlockNumber block = next_to_compare(first / kPagesPerBlock); block < count;
       block = next_to_compare(block + 1)) {
    CCR_TRY(read_block(old, block, before));
    CCR_TRY(read_block(*changed, block, after));
    const codec::PageSet written = image::nonzero_pages(after.data());
    for (size_t offset = 0; offset < kPagesPerBlock; ++offset) {
      const PageNumber page = image::first_page(block) + offset;
      const bool stays = page < first || (page >= heap && page < heap_end && !written[offset]);
      const bool differs =
          std::memcmp(&before[offset * kPageSize], &after[offset * kPageSize], kPageSize) != 0;
      if ((differs && !stays) || page == old_layout.runtime / kPageSize) patch.pages.push_back(page);
    }
  }
  patch.source = std::move(changed);
  return patch;
}

Result<> ImagePatch::apply_to(image::Image& image) const {
  CCR_TRY(image.fit());
  const std::span<uint8_t> contents = image::scratch_block();
  for (auto next = pages.begin(); next != pages.end();) {
    const BlockNumber block = *next / kPagesPerBlock;
    codec::PageSet taken;
    for (; next != pages.end() && *next / kPagesPerBlock == block; ++next) taken.set(*next % kPagesPerBlock);
    CCR_TRY(source->read(image::first_page(block), contents));
    const codec::PageSet written = image::nonzero_pages(contents.data(), taken);
    CCR_TRY(image::for_each_run(block, written, [&](PageNumber first, uint32_t count) {
      return write_at(image.fd(), contents.subspan(first % kPagesPerBlock * kPageSize, count * kPageSize),
                      uint64_t{first} * kPageSize);
    }));
    CCR_TRY(image::for_each_run(block, taken & ~written, std::bind_front(&image::Image::clear, &image)));
  }
  return {};
}

}  // namespace ccr::copy
