#include "base/cores.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <numeric>
#include <string>
#include <utility>

namespace ccr {
namespace {

cpu_set_t usable_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

}  // namespace

size_t count_usable_cores() {
  const cpu_set_t cores = usable_cores();
  return std::max(1, CPU_COUNT(&cores));
}

// After the sum of all cores, /proc/stat has a line for each: user, nice, system, idle, iowait, irq, softirq
// and steal.
double CoreUse::since_last_call() {
  const cpu_set_t cores = usable_cores();
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);
  uint64_t idle = 0;
  uint64_t all = 0;
  std::array<uint64_t, 8> ticks{};
  for (unsigned core = 0;
       std::getline(file, line) &&
       std::sscanf(line.c_str(), "cpu%u %lu %lu %lu %lu %lu %lu %lu %lu", &core, &ticks[0], &ticks[1],
                   &ticks[2], &ticks[3], &ticks[4], &ticks[5], &ticks[6], &ticks[7]) == 9;) {
    if (!CPU_ISSET(core, &cores)) continue;
    idle += ticks[3] + ticks[4];
    all += std::reduce(ticks.begin(), ticks.end());
  }
  const auto more_idle = static_cast<int64_t>(idle - std::exchange(idle_ticks_, idle));
  const auto more = static_cast<int64_t>(all - std::exchange(all_ticks_, all));
  return more <= 0 ? 1 : std::clamp(1 - static_cast<double>(more_idle) / static_cast<double>(more), 0.0, 1.0);
}

}  // namespace ccr
