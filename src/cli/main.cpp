// The ccr command. It exits with 0, with 1 after a failure, with 2 if it was called wrongly, or with 3 if
// an upgrade was made and has left its workload unprotected.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "base/heap.h"
#include "base/thread.h"
#include "cli/command_line.h"
#include "cli/terminal.h"
#include "cli/upgrade.h"

namespace ccr::cli {
namespace {

// Signals stay blocked in every thread, so none interrupts a system call: a command ends by its own steps.
Result<std::stop_token> stop_on_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  struct sigaction hang_up{};
  ::sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // as it is under nohup
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);

  static const std::stop_source source;  // GCC 12 calls a local one uninitialised
  CCR_TRY(start_detached_thread([signals, source = source] {
    int received = 0;
    ::sigwait(&signals, &received);
    source.request_stop();
  }));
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
  for (const auto make :
       {up_command,     host_command,       gateway_command, create_command,  apply_command,
        set_command,    upgrade_command,    resize_command,  delete_command,  status_command,
        events_command, logs_command,       signal_command,  cp_command,      faults_command,
        verify_command, switchover_command, backup_command,  archive_command, replies_command,
        drain_command,  rebalance_command,  recover_command, doctor_command}) {
    commands.push_back(make());
  }
  Common common;
  const Result<Command*> command = parse_command_line(std::move(arguments), commands, CCR_VERSION, common);
  if (!command) return report(command.error(), 2);
  if (*command == nullptr) return 0;

  if (const Result<> prepared = (*command)->prepare(); !prepared) return report(prepared.error(), 1);
  raise_open_file_limit();
  limit_free_heap();
  // A warning must not spoil a command's JSON. This also makes the logger before any thread, since TSan
  // cannot see the library guard its first use.
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  const Result<std::stop_token> stop = stop_on_signal();
  if (!stop) return report(stop.error(), 1);
  common.stop = *stop;
  if (const Result<> done = (*command)->run(common); !done)
    return report(done.error(), done.error().code == kChangedButUnprotected ? 3 : 1);
  if (const Result<> written = check_output_was_written(); !written)
    return report(written.error(), std::max((*command)->exit_code(), 1));
  return (*command)->exit_code();
}

}  // namespace
}  // namespace ccr::cli

int main(int argc, char** argv) { return ccr::cli::run({argv + 1, argv + argc}); }
