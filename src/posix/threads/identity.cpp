// What a program is told of itself and its machine. It is the same on every host: one user without
// privileges, one CPU, and --memory.
#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/fork/child.h"
#include "posix/memory/stacks.h"
#include "posix/threads/clocks.h"

namespace ccr::posix {
namespace {

constexpr unsigned kUnchanged = -1;

constinit auto limits = [] {
  std::array<rlimit, RLIM_NLIMITS> all{};
  all.fill({RLIM_INFINITY, RLIM_INFINITY});
  all[RLIMIT_CORE].rlim_cur = 0;
  all[RLIMIT_NOFILE] = {kMaxDescriptors, kMaxDescriptors};
  all[RLIMIT_STACK] = {kStackSize, kStackSize};
  return all;
}();

long change_limit(int process, unsigned resource, const rlimit* wish, rlimit* former) {
  if (process != 0 && process != process_id()) return -ESRCH;
  if (resource >= limits.size()) return -EINVAL;
  const rlimit before = limits[resource];
  if (wish != nullptr) {
    if (wish->rlim_cur > wish->rlim_max) return -EINVAL;
    if (wish->rlim_max > before.rlim_max) return -EPERM;
    const bool holds =
        resource == RLIMIT_NOFILE || resource == RLIMIT_CORE || wish->rlim_cur == before.rlim_cur;
    if (!holds) return refuse_variant(EPERM, resource);
    if (resource == RLIMIT_NOFILE) limit_descriptors(wish->rlim_cur);
    limits[resource] = *wish;
  }
  if (former != nullptr) *former = before;
  return 0;
}

template <typename... Ids>
long set_ids(Ids... ids) {
  return ((ids == kUserId || ids == kUnchanged) && ...) ? 0 : -EPERM;
}

long get_three_ids(unsigned* real, unsigned* effective, unsigned* saved) {
  *real = *effective = *saved = kUserId;
  return 0;
}

long describe_kernel(utsname* names) {
  *names = {"Linux", "ccr", "5.19.0", "ccr", "x86_64", "(none)"};  // the oldest that runs a guest
  return 0;
}

long describe_machine(struct sysinfo* machine) {
  const long uptime = (now() - *origin_of(CLOCK_BOOTTIME)) / 1s;
  std::memset(machine, 0, sizeof *machine);
  machine->uptime = uptime;
  machine->totalram = runtime::heap_bytes();
  machine->freeram = runtime::free_bytes();
  machine->procs = machine->mem_unit = 1;
  return 0;
}

long get_affinity(int /*thread*/, size_t size, uint64_t* cpus) {
  if (size < sizeof *cpus) return -EINVAL;
  *cpus = 1;
  return sizeof *cpus;
}

// A server names the cores of the machine that it was set up for. Its threads take turns on one all the same.
long set_affinity(int /*thread*/, size_t size, const uint8_t* cpus) {
  return std::any_of(cpus, cpus + size, std::identity()) ? 0 : -EINVAL;
}

long get_cpu(unsigned* cpu, unsigned* node) {
  if (cpu != nullptr) *cpu = 0;
  if (node != nullptr) *node = 0;
  return 0;
}

bool is_real_time(int policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }

}  // namespace

void define_identity_calls() {
  for (const int call : {SYS_getpid, SYS_getpgrp}) define(call, [] { return process_id(); });
  for (const int call : {SYS_getpgid, SYS_getsid})
    define(call, [](int id) {
      return id == 0 || id == running_child() || find_thread(id) != nullptr ? process_id() : -ESRCH;
    });
  for (const int call : {SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid})
    define(call, [] { return kUserId; });
  for (const int call : {SYS_getresuid, SYS_getresgid}) define(call, get_three_ids);
  for (const int call : {SYS_setuid, SYS_setgid}) define(call, set_ids<unsigned>);
  for (const int call : {SYS_setreuid, SYS_setregid}) define(call, set_ids<unsigned, unsigned>);
  for (const int call : {SYS_setresuid, SYS_setresgid}) define(call, set_ids<unsigned, unsigned, unsigned>);
  for (const int call : {SYS_setsid, SYS_setpgid, SYS_setgroups}) define(call, [] { return -EPERM; });
  define(SYS_getppid, [] { return 1; });
  define(SYS_getgroups, [] { return 0; });

  define(SYS_prlimit64, change_limit);
  define(SYS_getrlimit,
         [](unsigned resource, rlimit* limit) { return change_limit(0, resource, nullptr, limit); });
  define(SYS_setrlimit,
         [](unsigned resource, rlimit* limit) { return change_limit(0, resource, limit, nullptr); });
  define(SYS_uname, describe_kernel);
  define(SYS_getrandom,
         [](void* to, size_t size, int flags) { return guest::system_call(SYS_getrandom, to, size, flags); });
  define(SYS_sysinfo, describe_machine);

  define(SYS_sched_getaffinity, get_affinity);
  define(SYS_sched_setaffinity, set_affinity);
  define(SYS_getcpu, get_cpu);
  define(SYS_getpriority, [] { return 20; });  // which stands for a niceness of 0
  define(SYS_setpriority,
         [](int, int, int niceness) { return niceness == 0 ? 0 : refuse_variant(EACCES, niceness); });
  define(SYS_sched_getscheduler, [] { return SCHED_OTHER; });
  define(SYS_sched_getparam, [](int, sched_param* parameters) { return *parameters = {}, 0; });
  define(SYS_sched_setscheduler,
         [](int, int policy) { return policy == SCHED_OTHER ? 0 : refuse_variant(EPERM, policy); });
  define(SYS_sched_get_priority_min, [](int policy) { return is_real_time(policy) ? 1 : 0; });
  define(SYS_sched_get_priority_max, [](int policy) { return is_real_time(policy) ? 99 : 0; });
}

}  // namespace ccr::posix
