#include "channel/confinement.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <climits>
#include <csignal>
#include <fstream>

#include "base/units.h"
#include "channel/filter.h"
#include "compiler/check.h"

namespace ccr::channel {
namespace {

// Those that the runtime's sandbox allows, the most frequent first.
constexpr void allow_serving(Filter& filter) {
  filter.allow_with(SYS_ioctl, 1, UFFDIO_WRITEPROTECT);
  for (const int call : {SYS_write,
                         SYS_futex,
                         SYS_rt_sigreturn,
                         SYS_sched_yield,
                         SYS_madvise,
                         SYS_mincore,
                         SYS_lseek,
                         SYS_mprotect,
                         SYS_read,
                         SYS_writev,
                         SYS_close,
                         SYS_restart_syscall,
                         SYS_exit,
                         SYS_getrandom,
                         SYS_clock_gettime,
                         SYS_clock_getres,
                         SYS_clock_nanosleep,
                         SYS_nanosleep,
                         SYS_time,
                         SYS_times,
                         SYS_gettimeofday,
                         SYS_getrusage,
                         SYS_sysinfo,
                         SYS_uname,
                         SYS_getcpu,
                         SYS_sched_getaffinity,
                         SYS_getpid,
                         SYS_gettid,
                         SYS_getppid,
                         SYS_getpgrp,
                         SYS_getpgid,
                         SYS_getsid,
                         SYS_getuid,
                         SYS_geteuid,
                         SYS_getgid,
                         SYS_getegid,
                         SYS_getresuid,
                         SYS_getresgid,
                         SYS_getgroups}) {
    filter.allow(call);
  }
  filter.allow_with(SYS_ioctl, 1, UFFDIO_REGISTER);
}

// An allocator gets its memory, so that find_stray_memory can say what is wrong. A refusal might show only at
// some client's request.
constexpr void allow_starting(Filter& filter) {
  for (const int call : {SYS_mmap, SYS_munmap, SYS_pread64, SYS_pwrite64, SYS_arch_prctl, SYS_set_tid_address,
                         SYS_set_robust_list, SYS_rt_sigaction, SYS_sigaltstack, SYS_setitimer,
                         SYS_userfaultfd, SYS_seccomp, SYS_personality, SYS_exit_group}) {
    filter.allow(call);
  }
  filter.allow_with(SYS_execve, 3, kHostsExecMark);
  filter.allow_with(SYS_ioctl, 1, UFFDIO_API);
  for (const int call : {SYS_prlimit64, SYS_get_robust_list}) filter.allow_with(call, 0, 0);
  for (const int option :
       {PR_SET_PDEATHSIG, PR_SET_TIMERSLACK, PR_SET_NO_NEW_PRIVS, PR_SET_NAME, PR_GET_TID_ADDRESS})
    filter.allow_with(SYS_prctl, 0, option);
  // libc's, of /proc/self/exe. Up to 0.5.0, each process must allocate as the workload's first one did.
  filter.allow_with(SYS_readlink, 2, PATH_MAX);
  filter.allow_with(SYS_readlinkat, 3, PATH_MAX);
  filter.fail(SYS_brk, 0);  // as Linux does by chance, if the break lies within the image
  // The kernel would write to protected pages.
  filter.fail(SYS_rseq, ENOSYS);
}

// For posix/fork/spawner.cpp.
constexpr void allow_children(Filter& filter) {
  for (const int call :
       {SYS_fork, SYS_wait4, SYS_memfd_create, SYS_ftruncate, SYS_dup2, SYS_close_range, SYS_setrlimit})
    filter.allow(call);
  filter.allow_with(SYS_kill, 1, SIGKILL);
}

// libc takes EACCES to mean that it must do without, and aborts on EPERM.
constexpr Filter kOuterFilter = [] {
  Filter filter;
  allow_serving(filter);
  allow_starting(filter);
  allow_children(filter);
  filter.fail_the_rest(EACCES);
  return filter;
}();

// A line of /proc/PID/maps.
struct Region {
  uint64_t first = 0;
  uint64_t end = 0;
  std::string rights;
  ino_t inode = 0;  // 0 if no file backs it
  std::string name;
};

std::istream& operator>>(std::istream& maps, Region& region) {
  char dash = 0;
  std::string offset, device;
  maps >> std::hex >> region.first >> dash >> region.end >> region.rights >> offset >> device >> std::dec >>
      region.inode;
  std::getline(maps, region.name);
  region.name.erase(0, region.name.find_first_not_of(' '));
  return maps;
}

bool is_expected(const Region& region, ino_t image, const Shared& shared) {
  if (region.first >= kRuntimeAreaAddress && region.end <= kRuntimeAreaEnd) return true;
  if (region.inode != 0) return region.inode == image || region.rights[1] != 'w';
  if (region.name == "[stack]" || region.name == "[uprobes]" || region.name.starts_with("[v")) return true;
  if (region.first == compiler::kLineTableAddress) return true;
  return shared.undo.has_placings == 0;  // version 1 of the runtime lets Linux place its tables
}

}  // namespace

sock_fprog outer_filter() { return kOuterFilter.program(); }

Result<std::optional<std::string>> find_stray_memory(const Child& child) {
  struct stat image{};
  if (::fstat(child.image_fd(), &image) != 0) return fail_errno("inspect the guest's image");
  const std::string path = fmt::format("/proc/{}/maps", child.pid());
  std::ifstream maps(path);
  if (!maps) return fail_errno("open {}", path);
  for (Region region; maps >> region;) {
    if (is_expected(region, image.st_ino, child.shared())) continue;
    return fmt::format(
        "has {} of memory outside its image, which a failover would lose. It called mmap as it started: link "
        "it with this ccr, and with no allocator that maps memory, such as jemalloc",
        format_size(region.end - region.first));
  }
  if (maps.bad()) return fail_errno("read {}", path);
  return std::nullopt;
}

}  // namespace ccr::channel
