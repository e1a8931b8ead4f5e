#include "image/reservation.h"

#include "image/huge_pages.h"
#include "image/pages.h"
#include "image/threads.h"

namespace ccr::image {

Reservation::Reservation(std::unique_ptr<MappedImage> target, HugeRun run)
    : target_(std::move(target)), run_(run), sizes_(*target_) {}

Result<> Reservation::trim() {
  const auto end =
      std::min<size_t>((run_.first + run_.count) * kBlocksPerHugePage, target_->image()->block_count());
  std::atomic<size_t> next = run_.first * kBlocksPerHugePage;
  const auto trim_next = [&]() -> Result<bool> {
    const size_t block = next++;
    if (block >= end) return false;
    if (!sizes_.is_huge(block)) return true;
    const codec::PageSet used = nonzero_pages(target_->address(first_page(block)));
    if (is_dense(used.count(), kPagesPerBlock)) return true;
    CCR_TRY(for_each_run(block, ~used, std::bind_front(&MappedImage::clear, target_.get())));
    return true;
  };
  return repeat_in_parallel(Priority::kNormal, trim_next, worker_count(run_.count * kHugePageSize));
}

}  // namespace ccr::image
