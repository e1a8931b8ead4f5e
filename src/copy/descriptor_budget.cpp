#include "copy/descriptor_budget.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace ccr::copy {

uint64_t limit_on_open_files() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void DescriptorBudget::Account::book(uint64_t count) {
  const bool grows = count > count_;
  if (count != count_) budget_.booked_ += count - std::exchange(count_, count);
  is_overdrawn_ = (grows || is_overdrawn_) && count > 0 && budget_.is_overbooked();
}

uint64_t DescriptorBudget::Account::most() const {
  const uint64_t limit = budget_.limit_();
  const uint64_t capacity = limit - limit / 4;
  return (capacity - std::min(capacity, budget_.booked_ - count_)) / 3 * 2;
}

// Addresses that grow at once may each be offered the same descriptors, so half of the reserve is slack.
bool DescriptorBudget::is_overbooked() const {
  const uint64_t limit = limit_();
  return booked_ > limit - limit / 8;
}

}  // namespace ccr::copy
