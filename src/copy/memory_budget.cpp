#include "copy/memory_budget.h"

#include <unistd.h>

#include "base/memory_limit.h"
#include "base/units.h"

namespace ccr::copy {
namespace {

constexpr Duration kForgetShortfallAfter = 1min;   // the workload may have run and shrunk since
constexpr uint64_t kOutputInBuffers = 192 * kMiB;  // of those for a burst, which come on top of the capacity
constexpr uint64_t kLeastOutputRoom = 8 * kMiB;    // less would reset clients that keep up

uint64_t beyond(uint64_t bytes, uint64_t limit) { return bytes - std::min(bytes, limit); }

// A cgroup's limit covers the host's other buffers too.
uint64_t within_cgroup(uint64_t bytes) { return std::min(bytes, beyond(memory_limit(), 64 * kMiB)); }

uint64_t available_memory() { return std::min(::sysconf(_SC_PHYS_PAGES) * kPageSize, memory_limit()); }

}  // namespace

MemoryBudget::Booking::Booking(std::shared_ptr<std::atomic<uint64_t>> total, uint64_t bytes)
    : total_(std::move(total)), bytes_(bytes) {
  *total_ += bytes;
}

MemoryBudget::Booking& MemoryBudget::Booking::operator=(Booking other) noexcept {
  std::swap(total_, other.total_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

void MemoryBudget::Booking::shrink_to(uint64_t bytes) {
  if (bytes < this->bytes()) *total_ -= std::exchange(bytes_, bytes) - bytes;
}

MemoryBudget::MemoryBudget(uint64_t capacity, bool overcommit)
    : capacity_(capacity != 0 ? capacity : available_memory()), overcommit_(overcommit) {}

Result<MemoryBudget::ImagePtr> MemoryBudget::create_image(const protocol::Spec& spec, const ImagePtr& old) {
  return add(spec, old, false);
}

Result<MemoryBudget::ImagePtr> MemoryBudget::share_image(const protocol::Spec& spec, const ImagePtr& old) {
  return add(spec, old, true);
}

Result<MemoryBudget::ImagePtr> MemoryBudget::add(const protocol::Spec& spec, const ImagePtr& old,
                                                 bool shares_memory) {
  const std::lock_guard lock(mutex_);
  Claim claim{
      {}, spec.heap_bytes, old, spec.heap_bytes, shares_memory, spec.id, old ? 0 : least_bytes_of(spec.id)};
  for (const Claim& other : claims_) {
    if (!old || other.image.lock() != old) continue;
    const uint64_t growth = spec.heap_bytes - std::min(spec.heap_bytes, other.reserved_bytes);
    const uint64_t copied = shares_memory ? 0 : std::min(old->resident_bytes(), spec.heap_bytes);
    claim.bytes_beside_old = std::max(growth, copied);
  }
  const uint64_t in_use = used_locked();
  const uint64_t needed = !overcommit_    ? claim.bytes_beside_old
                          : shares_memory ? 0
                                          : claim.least_bytes + kBlockSize;
  if (needed > 0 && in_use + needed > capacity_) {
    return fail("too little memory: it needs {}, and {} of {} are taken",
                format_size(overcommit_ ? needed : claim.bytes_beside_old), format_size(in_use),
                format_size(capacity_));
  }
  ImagePtr image =
      CCR_TRY(shares_memory ? old->share(spec.image_bytes) : image::Image::create(spec.image_bytes));
  claim.image = image;
  claims_.push_back(std::move(claim));
  return image;
}

Result<MemoryBudget::ImagePtr> MemoryBudget::adopt_image(Fd memory, const protocol::Spec& spec) {
  ImagePtr image = CCR_TRY(image::Image::adopt(std::move(memory), spec.image_bytes));
  const std::lock_guard lock(mutex_);
  claims_.push_back({image, spec.heap_bytes});
  return image;
}

Result<MemoryBudget::ImagePtr> MemoryBudget::overdraw_image(const protocol::Spec& spec) {
  ImagePtr image = CCR_TRY(image::Image::create(spec.image_bytes));
  const std::lock_guard lock(mutex_);
  claims_.push_back({.image = image,
                     .reserved_bytes = spec.heap_bytes,
                     .workload = spec.id,
                     .least_bytes = least_bytes_of(spec.id)});
  return image;
}

uint64_t MemoryBudget::least_bytes_of(protocol::WorkloadId workload) {
  std::erase_if(shortfalls_, [now = Clock::now()](const auto& one) {
    return now - one.second.noted > kForgetShortfallAfter;
  });
  const auto found = shortfalls_.find(workload);
  return found == shortfalls_.end() ? 0 : found->second.bytes;
}

// Each takes half of what is left.
MemoryBudget::Booking MemoryBudget::book_buffers(uint64_t least, uint64_t most) {
  const std::lock_guard lock(mutex_);
  const uint64_t free = beyond(within_cgroup(capacity_ + kOwnBytes), images_locked() + *booked_ + *lent_);
  return book(std::max(least, std::min(free / 2, most)));
}

bool MemoryBudget::lend(Booking& loan, uint64_t bytes, uint64_t most_in_all) {
  if (bytes <= loan.bytes()) {
    loan.shrink_to(bytes);
    return true;
  }
  const std::lock_guard lock(mutex_);
  const uint64_t free = beyond(within_cgroup(capacity_ + kOwnBytes), images_locked() + *booked_);
  if (*lent_ + bytes - loan.bytes() > std::min(free / 2, most_in_all)) return false;
  loan = {lent_, bytes};
  return true;
}

MemoryBudget::Booking MemoryBudget::book_output(protocol::WorkloadId workload, uint64_t bytes_of_all_copies) {
  const std::lock_guard lock(mutex_);
  if (bytes_of_all_copies == 0) return {};
  std::shared_ptr<std::atomic<uint64_t>>& total = outputs_[workload];
  if (!total) total = std::make_shared<std::atomic<uint64_t>>();
  return {total, bytes_of_all_copies};
}

uint64_t MemoryBudget::room_for_output(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  std::erase_if(outputs_, [](const auto& one) { return one.second.use_count() == 1; });
  uint64_t taken = images_locked() + beyond(*lent_, kOwnBytes);
  for (const auto& [other, total] : outputs_) taken += other == workload ? 0 : total->load();
  return std::max(beyond(within_cgroup(capacity_ + kOutputInBuffers), taken) / kOutputCopies,
                  kLeastOutputRoom);
}

uint64_t MemoryBudget::largest_resident_bytes() {
  const std::lock_guard lock(mutex_);
  uint64_t largest = 0;
  for (const Claim& claim : claims_) {
    if (const ImagePtr image = claim.image.lock()) largest = std::max(largest, image->resident_bytes());
  }
  return largest;
}

uint64_t MemoryBudget::overdraft() {
  const std::lock_guard lock(mutex_);
  return beyond(images_locked() + (overcommit_ ? kBlockSize : 0), capacity_);
}

uint64_t MemoryBudget::bytes_of(const ImagePtr& image) {
  const std::lock_guard lock(mutex_);
  const auto claim = std::ranges::find(claims_, image, [](const Claim& one) { return one.image.lock(); });
  return claim == claims_.end() ? 0 : bytes_of(*claim);
}

bool MemoryBudget::has_room(uint64_t bytes) {
  if (!overcommit_) return true;
  const std::lock_guard lock(mutex_);
  return images_locked() + bytes <= capacity_;
}

bool MemoryBudget::has_room_to_restore(const image::Image& image, uint64_t bytes) {
  if (has_room(bytes)) return true;
  const uint64_t wanted = image.resident_bytes() + bytes;
  const std::lock_guard lock(mutex_);
  const auto claim =
      std::ranges::find(claims_, &image, [](const Claim& one) { return one.image.lock().get(); });
  if (claim == claims_.end()) return false;
  if (wanted <= claim->least_bytes) return true;
  shortfalls_[claim->workload] = {wanted, Clock::now()};
  return false;
}

uint64_t MemoryBudget::used() {
  const std::lock_guard lock(mutex_);
  return used_locked();
}

uint64_t MemoryBudget::used_locked() { return images_locked() + beyond(*booked_ + *lent_, kOwnBytes); }

uint64_t MemoryBudget::images_locked() {
  std::erase_if(claims_, [](const Claim& claim) { return claim.image.expired(); });
  uint64_t total = 0;
  for (const Claim& claim : claims_) total += bytes_of(claim);
  return total;
}

uint64_t MemoryBudget::bytes_of(const Claim& claim) const {
  const ImagePtr image = claim.image.lock();
  if (!image) return 0;
  if (claim.old.expired())
    return overcommit_ ? std::max(image->resident_bytes(), claim.least_bytes) : claim.reserved_bytes;
  const uint64_t own = claim.shares_memory ? 0 : std::min(image->resident_bytes(), claim.reserved_bytes);
  return overcommit_ ? own : std::max(own, claim.bytes_beside_old);
}

}  // namespace ccr::copy
