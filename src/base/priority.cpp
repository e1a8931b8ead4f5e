#include "base/priority.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <utility>

namespace ccr {
namespace {

// Since Linux 6.12, a thread that wakes preempts one with a longer slice at once.
constexpr uint64_t kLongSliceNs = 6'000'000;
constexpr int kLowNiceness = 10;  // not the lowest: these threads take kernel locks that others need

// The first version of struct sched_attr, whose header clashes with libc's.
struct Attributes {
  uint32_t size = sizeof(Attributes);
  uint32_t policy = SCHED_BATCH;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = kLongSliceNs;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

int count_usable_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof cores, &cores);
  return std::max(1, CPU_COUNT(&cores));
}

// Of a short file in /proc, read afresh. It is 0 if there is none.
double second_number_in(const Fd& file) {
  std::array<char, 64> text{};
  double number = 0;
  if (::pread(file.get(), text.data(), text.size() - 1, 0) > 0) std::sscanf(text.data(), "%*f %lf", &number);
  return number;
}

}  // namespace

void lower_priority() {
  Attributes attributes{.niceness = std::max(::getpriority(PRIO_PROCESS, 0), kLowNiceness)};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);  // a refusal only costs time
}

CpuWait::CpuWait() : statistics_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

// The file has the time on a core, the time waiting for one, and a count.
Duration CpuWait::total() const { return Duration(static_cast<int64_t>(second_number_in(statistics_))); }

CoreUse::CoreUse()
    : uptime_(::open("/proc/uptime", O_RDONLY | O_CLOEXEC)),
      all_cores_(static_cast<double>(::sysconf(_SC_NPROCESSORS_ONLN))),
      usable_cores_(count_usable_cores()) {}

// The file's second number is all cores' idle time. /proc/stat has more, and can take a millisecond to read.
double CoreUse::since_last_call(Time now) {
  const double idle_seconds = second_number_in(uptime_);
  const double idle_cores = (idle_seconds - std::exchange(idle_seconds_, idle_seconds)) /
                            to_seconds(now - std::exchange(called_, now));
  return (all_cores_ - idle_cores) / usable_cores_;
}

}  // namespace ccr
