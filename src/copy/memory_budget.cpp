#include "copy/memory_budget.h"

#include <unistd.h>

#include "base/units.h"

namespace ccr::copy {

MemoryBudget::MemoryBudget(uint64_t capacity, bool overcommit)
    : capacity_(capacity != 0 ? capacity : ::sysconf(_SC_PHYS_PAGES) * kPageSize), overcommit_(overcommit) {}

Result<std::shared_ptr<image::Image>> MemoryBudget::create_image(const protocol::Spec& spec) {
  const std::lock_guard lock(mutex_);
  const uint64_t in_use = used_locked();
  if (in_use + (overcommit_ ? kBlockSize : spec.heap_bytes) > capacity_) {
    return fail("too little memory: it needs {}, and {} of {} are taken", format_size(spec.heap_bytes),
                format_size(in_use), format_size(capacity_));
  }
  std::shared_ptr<image::Image> image = CCR_TRY(image::Image::create(spec.image_bytes));
  claims_.push_back({image, spec.heap_bytes});
  return image;
}

bool MemoryBudget::has_room(uint64_t bytes) { return !overcommit_ || used() + bytes <= capacity_; }

uint64_t MemoryBudget::used() {
  const std::lock_guard lock(mutex_);
  return used_locked();
}

uint64_t MemoryBudget::used_locked() {
  std::erase_if(claims_, [](const Claim& claim) { return claim.image.expired(); });
  uint64_t total = 0;
  for (const Claim& claim : claims_) {
    if (const auto image = claim.image.lock())
      total += overcommit_ ? image->resident_bytes() : claim.reserved_bytes;
  }
  return total;
}

}  // namespace ccr::copy
