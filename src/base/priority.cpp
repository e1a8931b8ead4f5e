#include "base/priority.h"

#include <linux/sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace ccr {
namespace {

constexpr uint64_t kShortSliceNs = 300'000;
constexpr int kLowNiceness = 10;  // not the lowest: these threads take kernel locks that others need

// The first version of struct sched_attr, whose header clashes with libc's.
struct Attributes {
  uint32_t size = sizeof(Attributes);
  uint32_t policy = SCHED_NORMAL;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;  // 0 for the default
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

int niceness() { return ::getpriority(PRIO_PROCESS, 0); }
void apply(Attributes attributes) { ::syscall(SYS_sched_setattr, 0, &attributes, 0); }

}  // namespace

void hasten_this_thread() { apply({.niceness = niceness(), .slice_ns = kShortSliceNs}); }

void lower_priority() { apply({.policy = SCHED_BATCH, .niceness = std::max(niceness(), kLowNiceness)}); }

}  // namespace ccr
