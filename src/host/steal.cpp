#include "host/steal.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace ccr::host {
namespace {

constexpr double kHarmlessShare = 0.02;  // waking idle cores alone can cost half of that
constexpr Duration kTelling = 50ms;
constexpr Duration kMost = 1s;  // which is forgotten in 50 s

}  // namespace

void Steal::measure(Time now) {
  std::ifstream proc_stat("/proc/stat");
  measure(proc_stat, now);
}

// Its first line has the sums of all cores: user, nice, system, idle, iowait, irq, softirq and steal.
void Steal::measure(std::istream& proc_stat, Time now) {
  std::string name;
  std::array<double, 8> ticks{};
  proc_stat >> name;
  for (double& count : ticks) proc_stat >> count;
  if (!proc_stat) return;
  const Reading reading{now, ticks.back(), std::reduce(ticks.begin(), ticks.end())};
  const std::optional<Reading> before = std::exchange(last_, reading);
  if (!before || reading.all_ticks <= before->all_ticks) return;
  const double share =
      (reading.stolen_ticks - before->stolen_ticks) / (reading.all_ticks - before->all_ticks);
  excess_ += from_seconds((share - kHarmlessShare) * to_seconds(now - before->at));
  excess_ = std::clamp<Duration>(excess_, 0ns, kMost);
  is_heavy_ = excess_ > (is_heavy_ ? 0ns : kTelling);
}

}  // namespace ccr::host
