#include "base/priority.h"

#include <fcntl.h>
#include <fmt/format.h>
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

// Of a short file in /proc, read afresh. It is 0 if there is none.
double second_number_in(const Fd& file) {
  std::array<char, 64> text{};
  double number = 0;
  if (::pread(file.get(), text.data(), text.size() - 1, 0) > 0) std::sscanf(text.data(), "%*f %lf", &number);
  return number;
}

void run_as_batch(int least_niceness) {
  Attributes attributes{.niceness = std::max(::getpriority(PRIO_PROCESS, 0), least_niceness)};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);  // a refusal only costs time
}

}  // namespace

void lower_priority() { run_as_batch(kLowNiceness); }
void give_way_on_wakeups() { run_as_batch(0); }

Boost::Boost(int thread)
    : thread_(thread),
      is_usual_((::sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER &&
                ::getpriority(PRIO_PROCESS, thread) == 0) {}

void Boost::set(int steps) {
  if (!is_usual_ || std::exchange(steps_, steps) == steps) return;
  Attributes attributes{
      .policy = SCHED_OTHER, .flags = SCHED_FLAG_RESET_ON_FORK, .niceness = -steps, .slice_ns = 0};
  ::syscall(SYS_sched_setattr, thread_, &attributes, 0);
}

CpuWait::CpuWait(int thread)
    : statistics_(::open(
          thread == 0 ? "/proc/thread-self/schedstat" : fmt::format("/proc/{}/schedstat", thread).c_str(),
          O_RDONLY | O_CLOEXEC)) {}

// The file has the time on a core, the time waiting for one, and a count.
Duration CpuWait::total() const { return Duration(static_cast<int64_t>(second_number_in(statistics_))); }

}  // namespace ccr
