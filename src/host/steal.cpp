#include "host/steal.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ccr::host {
namespace {

constexpr double kHarmlessShare = 0.02;  // waking idle cores alone can cost half of that
constexpr Duration kTelling = 50ms;
constexpr Duration kMost = 1s;  // which is forgotten in 50 s
constexpr double kNewWeight = 0.3;

}  // namespace

void Steal::measure(Time now, const CoreTicks& total) {
  if (total.all == 0) return;
  const std::optional<CoreTicks> before = std::exchange(last_, total);
  const Duration passed = now - std::exchange(measured_, now);
  if (!before || total.cores != before->cores || total.all <= before->all) return;
  const double all = total.all - before->all;
  const double idle = total.idle - before->idle;
  const double stolen = total.stolen - before->stolen;
  const double one_core = all / static_cast<double>(total.cores);
  idle_cores_ = std::lerp(idle_cores_.load(), idle / one_core, kNewWeight);
  stolen_share_ = std::lerp(stolen_share_.load(), stolen / std::max(all - idle, one_core), kNewWeight);
  excess_ += from_seconds((stolen / all - kHarmlessShare) * to_seconds(passed));
  excess_ = std::clamp<Duration>(excess_, 0ns, kMost);
  is_heavy_ = excess_ > (is_heavy_ ? 0ns : kTelling);
}

}  // namespace ccr::host
