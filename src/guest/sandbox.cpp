#include "guest/sandbox.h"
#include "guest/crash_stack.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <ucontext.h>

#include <array>
#include <csignal>
#include <utility>

#include "channel/filter.h"
#include "guest/runtime.h"
#include "guest/signal_return.h"

namespace ccr::guest {
namespace {

using channel::Filter;
using Cause = channel::LastWords::Cause;

constexpr size_t kSignalStackSize = 256 * kKiB;
constexpr greg_t kWriteFault = 2;  // in the CPU's error code

constexpr Filter kFilter = [] {
  Filter filter;
  // The runtime's own, the most frequent first.
  filter.allow_with(SYS_ioctl, 1, UFFDIO_WRITEPROTECT);
  filter.allow_with(SYS_write, 0, channel::kWakeFd);
  for (const int call : {SYS_rt_sigreturn, SYS_futex, SYS_restart_syscall, SYS_exit}) filter.allow(call);
  for (const int call : {SYS_mincore, SYS_madvise, SYS_getrandom}) filter.allow_outside_state(call);
  filter.allow_with(SYS_madvise, 2, MADV_POPULATE_WRITE);
  filter.allow_with(SYS_madvise, 2, MADV_POPULATE_READ);
  filter.allow_with(SYS_ioctl, 1, UFFDIO_REGISTER);
  for (const int call : {SYS_mprotect, SYS_setitimer}) filter.allow_with(call, 3, kOwnCallMark);
  filter.allow_with(SYS_lseek, 0, channel::kImageFd);

  // The log, and what leaves nothing behind.
  for (const int call : {SYS_write, SYS_writev}) {
    for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) filter.allow_with(call, 0, fd);
  }
  for (const int call : {SYS_sched_yield, SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgrp, SYS_getpgid,
                         SYS_getsid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid}) {
    filter.allow(call);
  }
  for (const int call : {SYS_clock_gettime, SYS_clock_getres, SYS_nanosleep, SYS_getrusage, SYS_getgroups})
    filter.allow_outside_state(call, 1);
  for (const int call : {SYS_time, SYS_times, SYS_sysinfo, SYS_uname}) filter.allow_outside_state(call);
  for (const int call : {SYS_gettimeofday, SYS_getcpu}) filter.allow_first_outside_state(call, 2);
  for (const int call : {SYS_getresuid, SYS_getresgid}) filter.allow_first_outside_state(call, 3);
  filter.allow_outside_state(SYS_sched_getaffinity, 2);
  filter.allow_outside_state(SYS_clock_nanosleep, 3);

  for (const int call : {SYS_read, SYS_write, SYS_close}) filter.allow_with(call, 0, channel::kStreamFd);
  for (const int call : {SYS_lseek, SYS_fstat, SYS_newfstatat, SYS_ioctl})
    filter.trap_descriptors_from(call, Files::kFirstFd);

  // Libraries ask these in passing, and carry on without an answer.
  filter.fail(SYS_ioctl, ENOTTY);
  filter.fail(SYS_lseek, ESPIPE);
  for (const int call : {SYS_newfstatat, SYS_fstat, SYS_getcwd}) filter.fail(call, EACCES);
  for (const int call : {SYS_rt_sigprocmask, SYS_dup}) filter.fail(call, EPERM);
  filter.trap_the_rest();
  return filter;
}();

// The kernel cannot write to a protected page, so the bytes pass through the stack.
long fill_with_random(uint8_t* to, size_t size, long flags) {
  uint8_t bytes[256];
  for (size_t done = 0; done < size;) {
    const long got = system_call(SYS_getrandom, bytes, std::min(size - done, sizeof bytes), flags);
    if (got < 0) return got;
    runtime().tracker().store(to + done, bytes, got);
    done += got;
  }
  return static_cast<long>(size);
}

using Arguments = std::array<long, 4>;

// The same for an argument that points at one structure, or is null. The call gets a copy in its place.
template <typename Answer>
class ThroughStack {
 public:
  explicit ThroughStack(long& argument)
      : to_(reinterpret_cast<void*>(std::exchange(argument, reinterpret_cast<long>(&answer_)))) {}

  void deliver(size_t size = sizeof(Answer)) const {
    if (to_ != nullptr) runtime().tracker().store(to_, &answer_, size);
  }

 private:
  Answer answer_{};
  void* to_;
};

long call_with(int call, const Arguments& with) {
  return system_call(call, with[0], with[1], with[2], with[3]);
}

template <typename Answer>
long fill_one(int call, Arguments with, size_t argument) {
  ThroughStack<Answer> answer(with[argument]);
  const long result = call_with(call, with);
  if (result >= 0) answer.deliver();
  return result;
}

template <typename First, typename Second>
long fill_two(int call, Arguments with) {
  ThroughStack<First> first(with[0]);
  ThroughStack<Second> second(with[1]);
  const long result = call_with(call, with);
  if (result < 0) return result;
  first.deliver();
  second.deliver();
  return result;
}

long fill_three_ids(int call, Arguments with) {
  ThroughStack<uid_t> real(with[0]), effective(with[1]), saved(with[2]);
  const long result = call_with(call, with);
  if (result < 0) return result;
  for (const auto* id : {&real, &effective, &saved}) id->deliver();
  return result;
}

long fill_groups(Arguments with) {
  using Groups = std::array<gid_t, 1024>;
  ThroughStack<Groups> groups(with[1]);
  with[0] = std::min<int>(static_cast<int>(with[0]), std::tuple_size_v<Groups>);
  const long count = call_with(SYS_getgroups, with);
  if (count > 0 && with[0] != 0) groups.deliver(count * sizeof(gid_t));
  return count;
}

long fill_affinity(Arguments with) {
  using Mask = std::array<uint8_t, 1024>;  // for the most CPUs that a kernel can have
  ThroughStack<Mask> mask(with[2]);
  with[1] = static_cast<long>(std::min<size_t>(with[1], sizeof(Mask)));
  const long size = call_with(SYS_sched_getaffinity, with);
  if (size > 0) mask.deliver(size);
  return size;
}

// The kernel writes the remainder whenever the process is stopped, also if the sleep then goes on.
long sleep_through(int call, Arguments with, size_t argument) {
  ThroughStack<timespec> remainder(with[argument]);
  const long result = call_with(call, with);
  if (result == -EINTR) remainder.deliver();
  return result;
}

// EACCES is how Linux refuses a path, and libc takes it to mean that it must do without. It aborts on EPERM.
long refuse_path(const char* call, long path) {
  print({"ccr: refused the system call ", call, ", because files cannot be replicated: ",
         path != 0 ? reinterpret_cast<const char*>(path) : "", "\n"});
  return -EACCES;
}

// These are logged only while the guest starts, when they may be why it fails to.
long refuse_inquiry(const char* call, long path) {
  return shared().status.ready.load() == 0 ? refuse_path(call, path) : -EACCES;
}

// Returns the call's result, for the few that need not end the guest.
long refuse(const mcontext_t& caller, int call, const Arguments& with) {
  const auto [first, second, third, fourth] = with;
  if (call == SYS_getrandom) return fill_with_random(reinterpret_cast<uint8_t*>(first), second, third);
  if (call == SYS_clock_gettime || call == SYS_clock_getres) return fill_one<timespec>(call, with, 1);
  if (call == SYS_time) return fill_one<time_t>(call, with, 0);
  if (call == SYS_times) return fill_one<tms>(call, with, 0);
  if (call == SYS_getrusage) return fill_one<rusage>(call, with, 1);
  if (call == SYS_getresuid || call == SYS_getresgid) return fill_three_ids(call, with);
  if (call == SYS_getgroups) return fill_groups(with);
  if (call == SYS_sysinfo) return fill_one<struct sysinfo>(call, with, 0);
  if (call == SYS_uname) return fill_one<utsname>(call, with, 0);
  if (call == SYS_gettimeofday) return fill_two<timeval, struct timezone>(call, with);
  if (call == SYS_getcpu) return fill_two<unsigned, unsigned>(call, with);
  if (call == SYS_sched_getaffinity) return fill_affinity(with);
  if (call == SYS_nanosleep) return sleep_through(call, with, 1);
  if (call == SYS_clock_nanosleep) return sleep_through(call, with, 3);
  if (const std::optional<long> result = runtime().files().answer(call, with))
    return *result == -EACCES ? refuse_inquiry("stat", second) : *result;
  if (call == SYS_statx) return refuse_inquiry("statx", second);
  if (call == SYS_access) return refuse_inquiry("access", first);
  if (call == SYS_readlink) return refuse_inquiry("readlink", first);
  // Libraries look for /dev/urandom, locales and the like, and do without.
  if (call == SYS_openat && (third & (O_ACCMODE | O_CREAT)) == O_RDONLY) return refuse_path("openat", second);
  keep_stack(caller);
  if (call == SYS_exit_group) die(Cause::kExit, static_cast<int>(first));
  if (call == SYS_tgkill) die(Cause::kSignal, static_cast<int>(third));  // from abort or raise
  die(Cause::kSystemCall, call);
}

void install(const Filter& filter) {
  const sock_fprog program = filter.program();
  require(system_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1), "give up privileges");
  require(system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program),
          "install its seccomp filter");
}

}  // namespace

void on_signal(int signal, siginfo_t* info, void* context) {
  const bool from_kernel = info->si_code > 0;
  const auto address = from_kernel ? reinterpret_cast<uintptr_t>(info->si_addr) : 0;
  ucontext_t& interrupted = *static_cast<ucontext_t*>(context);
  mcontext_t& machine = interrupted.uc_mcontext;
  const bool is_nested =
      machine.gregs[REG_RSP] - reinterpret_cast<uintptr_t>(interrupted.uc_stack.ss_sp) < kSignalStackSize;
  const bool is_store =
      signal == SIGBUS || (signal == SIGSEGV && (machine.gregs[REG_ERR] & kWriteFault) != 0);
  if (is_store && !is_nested && runtime().tracker().handle_fault(address, machine)) {
    return resume_from_signal(interrupted);
  }
  if (signal != SIGSYS || !from_kernel) {
    keep_stack(machine);
    die(Cause::kSignal, signal, address);
  }
  greg_t* registers = machine.gregs;
  registers[REG_RAX] =
      refuse(machine, info->si_syscall,
             {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX], registers[REG_R10]});
}

void handle_signals() {
  const stack_t stack{.ss_sp = allocate_private<uint8_t>(kSignalStackSize), .ss_size = kSignalStackSize};
  require(system_call(SYS_sigaltstack, &stack, nullptr), "set its signal stack");
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  for (const int signal : {SIGBUS, SIGSYS, SIGSEGV, SIGILL, SIGFPE, SIGTRAP, SIGABRT}) {
    libc::sigaction(signal, &action, nullptr);
  }
}

void enter_sandbox() { install(kFilter); }

// Of two filters, the stricter decides.
void trap_programs_calls() {
  Filter filter;
  filter.allow(SYS_rt_sigreturn);
  filter.trap_code_but_for(static_cast<uint32_t>(reinterpret_cast<uintptr_t>(ccr_own_call_end)));
  install(filter);
}

}  // namespace ccr::guest
