#include "guest/page_checks.h"

#include <algorithm>
#include <utility>

namespace ccr::guest {
namespace {

constexpr Duration kTimePerCheck = 500us;
constexpr size_t kMinChecks = 4;  // share the cost of finding resident pages

}  // namespace

void PageChecks::hash_some(Time now, PageNumber page_count, channel::PageRun holes) {
  const size_t due = std::min<size_t>((now - last_) / kTimePerCheck, kMaxChecks);
  if (due < kMinChecks) return;
  last_ = now;
  if (next_ - holes.first < holes.count) next_ = holes.first + holes.count;
  if (next_ >= page_count) next_ = 0;
  const PageNumber end = next_ < holes.first ? holes.first : page_count;
  uint8_t flags[kPagesPerBlock];
  const size_t wanted = among_holes_ ? kPagesPerBlock : due;  // each page asked about is a cache miss
  const std::span resident(flags, std::min<size_t>(wanted, end - next_));
  const PageNumber end_without_holes = next_ + due;
  Image::find_resident(next_, resident);
  for (size_t index = 0; index < resident.size() && count_ < due; ++index, ++next_) {
    if ((resident[index] & 1) != 0) checks_[count_++] = {next_, codec::hash_page(Image::alias(next_))};
  }
  among_holes_ = count_ < due || next_ > end_without_holes;
}

void PageChecks::write(codec::DeltaWriter& delta) {
  for (const Check& check : std::span(checks_, std::exchange(count_, 0))) delta.check(check.page, check.hash);
}

}  // namespace ccr::guest
