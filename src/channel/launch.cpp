#include "channel/launch.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/close_range.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <mutex>
#include <shared_mutex>

#include "base/file.h"
#include "base/shortage.h"
#include "channel/confinement.h"
#include "channel/supervisor.h"

namespace ccr::channel {

// By the name that sanitizers leave alone. They would take the child for one with memory of its own.
int plain_clone(int (*function)(void*), void* stack_top, int flags, void* argument, ...) asm("__clone");

namespace {

constexpr const char* kEnvironment[] = {"TZ=:", nullptr};  // or libc would open a time zone
constexpr int kProgramFd = kFilesFd + 1;                   // until the exec

// All that the child needs before its exec.
struct Plan {
  const char* program;
  char* const* argv;
  int descriptors[kProgramFd + 1];  // for each of its numbers, one above them all, or -1
  rlimit stack_limit;
  sock_fprog filter;
  sock_fprog supervised;
  int listener = -1;  // the child sets these two
  int error = 0;
};

Result<std::vector<char*>> argument_vector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  size_t size = 0;
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
    size += argument.size() + 1 + sizeof(char*);
  }
  if (size > kMaxArgumentsSize) return fail("the guest's arguments exceed {} KiB", kMaxArgumentsSize / kKiB);
  pointers.push_back(nullptr);
  return pointers;
}

// A guest of version 1 runs on the stack that Linux gives it. With an unlimited one, its own tables would
// also be mapped where its sandbox takes them for state.
rlimit stack_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = std::min<rlim_t>(kStackSize, limit.rlim_max);
  return limit;
}

// A host that serves addresses has some, which an exec would pass on. Root keeps the one without which it may
// not reach the program.
[[gnu::no_sanitize("address", "thread")]] bool drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct sets[2] = {};
  if (::syscall(SYS_capget, &header, sets) != 0) return false;
  const uint32_t kept = sets[0].effective & 1 << CAP_DAC_OVERRIDE;
  sets[0] = {.effective = kept, .permitted = kept};
  sets[1] = {};
  return ::syscall(SYS_capset, &header, sets) == 0;
}

// Runs in the host's memory, beside its other threads, so it makes nothing but system calls. Returns if one
// fails. At first it shares the host's descriptors too, so the listener is the host's. Linux gives none to a
// process that has a supervisor already, as in some containers.
[[gnu::no_sanitize("address", "thread")]] void confine_and_exec(Plan& plan) {
  if (!drop_capabilities() || ::syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0) return;
  plan.listener = static_cast<int>(
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_NEW_LISTENER, &plan.supervised));
  if ((plan.listener < 0 && errno != EBUSY) ||
      ::syscall(SYS_close_range, 0, kProgramFd, CLOSE_RANGE_UNSHARE) != 0)
    return;
  for (int number = 0; number <= kProgramFd; ++number) {
    const int flags = number == kProgramFd ? O_CLOEXEC : 0;
    if (plan.descriptors[number] >= 0 && ::syscall(SYS_dup3, plan.descriptors[number], number, flags) < 0)
      return;
  }
  static constexpr uint64_t kDefaultAction[4] = {}, kNoSignals = 0;
  for (int signal = 1; signal < NSIG; ++signal)
    ::syscall(SYS_rt_sigaction, signal, kDefaultAction, nullptr, sizeof kNoSignals);
  if (::syscall(SYS_close_range, kProgramFd + 1, ~0U, 0) == 0 &&
      ::syscall(SYS_open, "/dev/null", O_RDONLY) == STDIN_FILENO &&
      ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kNoSignals, nullptr, sizeof kNoSignals) == 0 &&
      ::syscall(SYS_setrlimit, RLIMIT_STACK, &plan.stack_limit) == 0 &&
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &plan.filter) == 0) {
    ::syscall(SYS_execve, plan.program, plan.argv, kEnvironment, kHostsExecMark);
  }
}

[[gnu::no_sanitize("address", "thread")]] int run_child(void* argument) {
  Plan& plan = *static_cast<Plan*>(argument);
  confine_and_exec(plan);
  plan.error = errno;
  return 1;
}

// Like posix_spawn, which cannot install a filter, it copies no page tables. Returns an errno value, or 0.
int spawn(Plan plan, int& pid, Fd& listener) {
  Bytes stack(64 * kKiB);
  sigset_t all, before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);  // or the child might run a handler of the host's
  pid = plain_clone(run_child, stack.data() + stack.size(), CLONE_VM | CLONE_FILES | CLONE_VFORK | SIGCHLD,
                    &plan);
  const int error = pid < 0 ? errno : plan.error;
  listener = Fd(plan.listener);
  if (pid > 0 && error != 0) ::waitpid(pid, nullptr, 0);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return error;
}

// Until its exec, a child holds all of the host's descriptors. If one of them was just used to write another
// program, Linux calls that file busy. So the second try waits until no other start is under way.
int spawn_despite_others(const std::function<int()>& spawn) {
  static std::shared_mutex starts;
  std::shared_lock beside_others(starts);
  if (const int error = spawn(); error != ETXTBSY) return error;
  beside_others.unlock();
  const std::lock_guard alone(starts);
  return spawn();
}

}  // namespace

Result<int> launch(const Path& program, const std::vector<std::string>& arguments,
                   std::initializer_list<int> descriptors) {
  CCR_CHECK(descriptors.size() == kFilesFd);
  const std::vector<char*> argv = CCR_TRY(argument_vector(arguments));
  // Without the host's capabilities, the child may not follow a link in the host's /proc/PID/fd.
  const bool is_in_memory = program.string().starts_with("/proc/");
  const Fd opened = is_in_memory ? CCR_TRY(open_file(program, O_PATH)) : Fd();
  const std::string path = is_in_memory ? fmt::format("/proc/self/fd/{}", kProgramFd) : program.string();
  std::vector<int> given(descriptors);
  given.push_back(opened.get());

  Plan plan{path.c_str(), argv.data(), {-1}, stack_limit(), outer_filter(), supervised_filter()};
  std::vector<Fd> copies;
  for (const int fd : given) {
    const Fd& copy = copies.emplace_back(fd < 0 ? -1 : ::fcntl(fd, F_DUPFD_CLOEXEC, kProgramFd + 1));
    if (fd >= 0 && !copy) return noted(fail_errno("make the guest's descriptors"));
    plan.descriptors[copies.size()] = copy.get();
  }

  int pid = 0;
  Fd listener;
  const int error = spawn_despite_others([&] { return spawn(plan, pid, listener); });
  if (error == EAGAIN) note_shortage(Resource::kThreads, "cannot start a guest");
  if (error != 0)
    return noted(tl::unexpected(
        Error{fmt::format("run {}: {}", program.string(), std::generic_category().message(error)), error}));
  const Result<> supervised = listener ? supervise(std::move(listener)) : Result<>();
  if (!supervised && ::kill(pid, SIGKILL) == 0) ::waitpid(pid, nullptr, 0);
  return supervised.map([pid] { return pid; });
}

}  // namespace ccr::channel
