// `ccr signal` and `ccr cp`, for a program with a `main`.
#include <unistd.h>

#include <csignal>

#include "channel/refusal.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/terminal.h"
#include "cli/upgrade.h"

namespace ccr::cli {
namespace {

constexpr uint32_t kLastSignal = 64;

// As `kill` takes it: TERM, SIGTERM, term or 15.
Result<uint32_t> parse_signal(const std::string& text) {
  std::string name = CLI::detail::to_lower(text);
  if (name.starts_with("sig")) name.erase(0, 3);
  for (uint32_t number = 1; number <= kLastSignal; ++number) {
    const char* known = ::sigabbrev_np(static_cast<int>(number));
    if (name == std::to_string(number) || (known != nullptr && name == CLI::detail::to_lower(known)))
      return number;
  }
  return fail("'{}' is not a signal such as TERM, HUP or 15", text);
}

Result<protocol::Record> find_running(const Cluster& cluster, const std::string& name) {
  protocol::Record record = CCR_TRY(cluster.find(name));
  if (!record.halted.empty()) return fail("{} is halted: {}", name, record.halted);
  if (record.primary.id == 0) return fail("{} is down", name);
  if (record.spec.streams != protocol::StreamKind::kPaced)
    return fail("the program of {} has no main, so it has neither signals nor files", name);
  return record;
}

class SignalCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "signal", "Send a signal to a program with a main",
                                "  ccr signal broker HUP\n  ccr signal broker TERM");
    required(add_name(*app, "WORKLOAD", name_, "Its name"));
    required(add_parsed(*app, "SIGNAL", "", "Such as TERM, SIGHUP or 10", [this](const std::string& text) {
      signal_ = text;
      return parse_signal(text).map([this](uint32_t number) { number_ = number; });
    }));
    app->add_flag("--force", is_forced_, "Send the real TERM, INT, QUIT or KILL, and try no copy first");
    declare_timeout_flag(*app, how_);
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const protocol::Record record = CCR_TRY(find_running(cluster, name_));
    if (!is_forced_ && channel::asks_to_end(number_)) {
      how_.ending_signal = number_;
      return upgrade_workload(cluster, record.spec, {record.spec}, how_);
    }
    if (!is_forced_ && number_ == SIGKILL)
      return fail("KILL loses all that the program of {} has not saved, so it needs --force", name_);
    const Result<> sent = cluster.host(record.primary.address).signal(record.spec.id, number_, is_forced_);
    if (!sent) return fail("{} has not confirmed the signal: {}", name_, sent.error().message);
    cluster.log_event(name_, "was sent the signal " + signal_);
    return {};
  }

  std::string name_;
  std::string signal_;
  uint32_t number_ = 0;
  bool is_forced_ = false;
  control::Upgrade how_;
};

class CopyCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "cp", "Copy a file of a program with a main",
                                "  ccr cp kv:dump.rdb .\n  ccr cp broker:/var/log/broker.log - | tail");
    required(add_parsed(
        *app, "SOURCE", "NAME:FILE", "A workload and its file", [this](const std::string& text) -> Result<> {
          const size_t colon = text.find(':');
          if (colon == std::string::npos)
            return fail("'{}' is not NAME:FILE; files are only copied out of a workload", text);
          name_ = text.substr(0, colon);
          path_ = colon + 1 < text.size() ? text.substr(colon + 1) : ".";
          return check_name(name_);
        }));
    required(add_path(*app, "LOCAL", target_, "FILE", "A file, a folder, or - for standard output"));
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    const protocol::Record record = CCR_TRY(find_running(cluster, name_));
    const Result<Bytes> contents = cluster.host(record.primary.address).guest_file(record.spec.id, path_);
    if (!contents) return fail("cannot read {} of {}: {}", path_, name_, contents.error().message);
    std::error_code ignored;
    if (std::filesystem::is_directory(target_, ignored)) target_ /= Path(path_).filename();
    const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
        target_ == "-" ? ::fdopen(::dup(STDOUT_FILENO), "w") : std::fopen(target_.c_str(), "we"),
        std::fclose);
    if (file && (contents->empty() || std::fwrite(contents->data(), contents->size(), 1, file.get()) == 1) &&
        std::fflush(file.get()) == 0)
      return {};
    return fail_errno("cannot write {}", target_.string());
  }

  std::string name_;
  std::string path_;
  Path target_;
};

}  // namespace

std::unique_ptr<Command> signal_command() { return std::make_unique<SignalCommand>(); }
std::unique_ptr<Command> cp_command() { return std::make_unique<CopyCommand>(); }

}  // namespace ccr::cli
