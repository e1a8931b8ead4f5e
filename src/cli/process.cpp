#include "cli/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

namespace ccr::cli {
namespace {

// Settings meant for another cluster must not leak into this one, whose argv says everything.
std::vector<char*> child_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    const bool is_setting =
        text.starts_with("ETCD_") || text.starts_with("CCR_ETCD") || text.starts_with("CCR_CONFIG=");
    if (!is_setting) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

// Between fork and exec, so only system calls.
[[noreturn]] void become(char* const* argv, char* const* environment, int input, int output, int parent) {
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::setpgid(0, 0);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(input, STDIN_FILENO);
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  if (::getppid() == parent) ::execve(argv[0], argv, environment);
  ::_exit(127);
}

}  // namespace

Result<Process> Process::spawn(const std::vector<std::string>& argv, const Path& log) {
  if (::access(argv.at(0).c_str(), X_OK) != 0) return fail_errno("cannot run {}", argv[0]);
  const Fd input = CCR_TRY(open_file("/dev/null", O_RDONLY));
  const Fd output = CCR_TRY(open_file(log, O_WRONLY | O_CREAT | O_APPEND));
  std::vector<char*> arguments(argv.size() + 1);
  std::ranges::transform(argv, arguments.begin(),
                         [](const auto& text) { return const_cast<char*>(text.c_str()); });
  const std::vector<char*> environment = child_environment();
  const int parent = ::getpid();
  const int pid = ::fork();
  if (pid < 0) return fail_errno("cannot start {}", argv[0]);
  if (pid == 0) become(arguments.data(), environment.data(), input.get(), output.get(), parent);
  ::setpgid(pid, pid);  // whichever of the two runs first
  Process process = adopt(pid);
  if (!process.handle_) return fail_errno("cannot watch {}", argv[0]);
  return process;
}

Process Process::adopt(int pid) {
  Process process;
  process.pid_ = pid;
  process.handle_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  return process;
}

bool Process::has_ended(Time deadline) const {
  if (!handle_) return true;
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  pollfd exit{handle_.get(), POLLIN, 0};
  if (::poll(&exit, 1, static_cast<int>(std::max<int64_t>(wait.count(), 0))) != 1) return false;
  siginfo_t status{};
  ::waitid(P_PIDFD, handle_.get(), &status, WEXITED | WNOHANG);
  return true;
}

void Process::signal(int number) const {
  if (!has_ended()) ::kill(::getpgid(pid_) == pid_ ? -pid_ : pid_, number);
}

std::vector<std::string> arguments_of(int pid) {
  const std::string folder = fmt::format("/proc/{}", pid);
  struct stat status{};
  if (::stat(folder.c_str(), &status) != 0 || status.st_uid != ::geteuid()) return {};
  std::ifstream file(folder + "/cmdline");
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

std::vector<int> running_pids() {
  std::vector<int> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    if (const long pid = std::strtol(entry.path().filename().c_str(), nullptr, 10); pid > 0) {
      pids.push_back(static_cast<int>(pid));
    }
  }
  return pids;
}

}  // namespace ccr::cli
