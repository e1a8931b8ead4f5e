// The ccr command. It exits with 0, with 1 after a failure, or with 2 if it was called wrongly.
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "cli/command_line.h"
#include "cli/terminal.h"
#include "host/heap.h"

namespace ccr::cli {
namespace {

// Signals stay blocked in every thread, so none interrupts a system call: a command ends by its own steps.
std::stop_token stop_on_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  struct sigaction hang_up{};
  ::sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // as it is under nohup
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);

  const std::stop_source source;
  std::thread([source, signals] {
    int received = 0;
    ::sigwait(&signals, &received);
    source.request_stop();
  }).detach();
  return source.get_token();
}

void raise_open_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

int report(const Error& error, int exit_code) {
  note("ccr: " + error.message);
  return exit_code;
}

int run(std::vector<std::string> arguments) {
  std::vector<std::unique_ptr<Command>> commands;
  for (const auto make : {up_command, host_command, gateway_command, create_command, apply_command,
                          delete_command, status_command, events_command, logs_command, verify_command,
                          switchover_command, drain_command, recover_command, doctor_command}) {
    commands.push_back(make());
  }
  Common common;
  const Result<Command*> command = parse_command_line(std::move(arguments), commands, CCR_VERSION, common);
  if (!command) return report(command.error(), 2);
  if (*command == nullptr) return 0;

  raise_open_file_limit();
  host::limit_free_heap();
  spdlog::default_logger();  // made before any thread, since TSan cannot see the library guard its first use
  common.stop = stop_on_signal();
  if (const Result<> done = (*command)->run(common); !done) return report(done.error(), 1);
  return (*command)->exit_code();
}

}  // namespace
}  // namespace ccr::cli

int main(int argc, char** argv) { return ccr::cli::run({argv + 1, argv + argc}); }
