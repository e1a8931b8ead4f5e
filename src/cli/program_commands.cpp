// `ccr signal` and `ccr cp`, for a program with a `main`.
#include <unistd.h>

#include <csignal>

#include "base/units.h"
#include "channel/refusal.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/followed_copy.h"
#include "cli/guest_files.h"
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

// As for scp, a colon after a slash is part of a local name.
bool names_guest_file(const std::string& text) { return text.find(':') < text.find('/'); }

class CopyCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "cp", "Copy a file from or to a program with a main",
                                "  ccr cp kv:dump.rdb .\n  ccr cp broker:/var/log/broker.log - | tail\n"
                                "  ccr cp --follow --trim desk:journal /data/journal\n"
                                "  ccr cp limits.new desk:/etc/limits");
    required(app->add_option("SOURCE", source_, "NAME:FILE, or a local file")->type_name(""));
    required(app->add_option("TARGET", target_, "A local file or folder, - for standard output, or NAME:FILE")
                 ->type_name(""));
    app->add_flag("-f,--follow", follows_, "Keep appending what the program appends, across failovers too");
    app->add_flag("--trim", trims_, "Free what is copied in the guest, so that the target is its only copy")
        ->needs("--follow");
    app->add_flag("--force", is_forced_, "Replace a file that the program has made or changed");
    return app;
  }

  bool takes_shared_keys() const override { return false; }

  Result<> check_usage(const Common& /*common*/) const override {
    if (!names_guest_file(source_) && !names_guest_file(target_))
      return fail("neither '{}' nor '{}' is NAME:FILE", source_, target_);
    if (names_guest_file(source_) && names_guest_file(target_))
      return fail("both are NAME:FILE: copy by way of a local file, or write ./{} for one", target_);
    if (source_.empty() || target_.empty()) return fail("the path is empty");
    if (follows_ && !names_guest_file(source_)) return fail("--follow is for a file of the workload's");
    if (is_forced_ && names_guest_file(source_)) return fail("--force is for a copy into the workload");
    if (trims_ && target_ == "-") return fail("--trim needs a file, whose bytes it can sync and check");
    return check_name(remote().substr(0, remote().find(':')));
  }

 private:
  const std::string& remote() const { return names_guest_file(source_) ? source_ : target_; }

  Result<> run_on(const Cluster& cluster) override {
    name_ = remote().substr(0, remote().find(':'));
    path_ = remote().substr(name_.size() + 1);
    if (path_.empty()) path_ = ".";
    const protocol::Record record = CCR_TRY(find_running(cluster, name_));
    if (!names_guest_file(source_)) return copy_in(cluster, record);
    if (std::error_code ignored; std::filesystem::is_directory(target_, ignored))
      target_ = target_ / Path(path_).filename();
    if (!follows_) return copy_out(cluster, record);
    const Result<> followed = follow_guest_file(cluster, record, path_, target_, trims_);
    return followed ? followed
                    : fail("cannot follow {} into {}: {}", source_, target_, followed.error().message);
  }

  Result<> copy_in(const Cluster& cluster, const protocol::Record& record) {
    const Bytes contents = CCR_TRY(read_file(source_, control::kMaxProgramSize));
    if (path_ == "." || path_.ends_with('/')) path_ = path_ / Path(source_).filename();
    if (const Result<> put = put_guest_file(cluster, record, path_, contents, is_forced_); !put)
      return fail("cannot write {} of {}: {}", path_, name_, put.error().message);
    cluster.log_event(name_,
                      fmt::format("was given the file {}, of {}", path_, format_size(contents.size())));
    return {};
  }

  Result<> copy_out(const Cluster& cluster, const protocol::Record& record) {
    const Result<Bytes> contents = cluster.host(record.primary.address).guest_file(record.spec.id, path_);
    if (!contents) return fail("cannot read {} of {}: {}", path_, name_, contents.error().message);
    const Result<Fd> lock = target_ == "-" ? Fd() : lock_against_followers(target_);
    if (!lock) return tl::unexpected(lock.error());
    const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
        target_ == "-" ? ::fdopen(::dup(STDOUT_FILENO), "w") : std::fopen(target_.c_str(), "we"),
        std::fclose);
    if (file && (contents->empty() || std::fwrite(contents->data(), contents->size(), 1, file.get()) == 1) &&
        std::fflush(file.get()) == 0)
      return {};
    return fail_errno("cannot write {}", target_);
  }

  std::string name_;
  std::string path_;
  std::string source_;
  std::string target_;
  bool follows_ = false;
  bool trims_ = false;
  bool is_forced_ = false;
};

}  // namespace

std::unique_ptr<Command> signal_command() { return std::make_unique<SignalCommand>(); }
std::unique_ptr<Command> cp_command() { return std::make_unique<CopyCommand>(); }

}  // namespace ccr::cli
