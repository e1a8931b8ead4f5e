#include "copy/crash_report.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/priority.h"
#include "channel/post_mortem.h"

namespace ccr::copy {
namespace {

constexpr size_t kInputsKept = 64;  // of each workload
constexpr Duration kInputLife = 7 * 24h;
constexpr size_t kShownFrames = 12;
constexpr size_t kLongestName = 120;

bool is_old(const Path& file) {
  std::error_code error;
  const auto written = std::filesystem::last_write_time(file, error);
  return !error && decltype(written)::clock::now() - written > kInputLife;
}

// The names of a workload's files sort by time.
void remove_surplus_inputs(const Path& folder, const std::string& prefix) {
  std::vector<Path> files = list_directory(folder).value_or(std::vector<Path>());
  std::ranges::sort(files, std::greater());
  size_t own = 0;
  for (const Path& file : files) {
    std::error_code error;
    if (file.extension() == ".input" && file.filename().string().starts_with(prefix) && ++own > kInputsKept)
      std::filesystem::remove(file, error);
  }
}

Result<Path> keep_input(const Services& services, const protocol::Spec& spec, ByteView input, Duration when) {
  const Path folder = std::filesystem::absolute(services.data / "crashes");
  const std::string prefix = fmt::format("{:016x}-", spec.id);
  Path file = folder / fmt::format("{}{}.input", prefix, when / 1us);
  CCR_TRY(make_private_directory(folder));
  CCR_TRY(replace_file(file, input));
  remove_surplus_inputs(folder, prefix);
  return file;
}

std::string describe_backtrace(std::vector<std::string> names) {
  const bool is_cut = names.size() > kShownFrames;
  names.resize(std::min(names.size(), kShownFrames));
  for (std::string& name : names) {
    if (name.size() > kLongestName) name = name.substr(0, kLongestName) + "...";
  }
  return names.empty() ? "" : fmt::format("; in {}{}", fmt::join(names, " <- "), is_cut ? " <- ..." : "");
}

std::string describe(Services& services, const protocol::Spec& spec, const channel::Crash& crash,
                     Duration when) {
  const channel::Remains& remains = *crash.remains;
  std::string text = "crash: " + crash.reason;
  if (remains.stack) {
    text += describe_backtrace(backtrace(*remains.stack, services.keeper.program_path(spec.program_hash)));
  }
  if (crash.in_timer) text += "; on its timer";
  if (crash.in_restore) text += "; after a restore";
  if (crash.event == EventKind::kSignal) text += "; on `ccr signal`";
  if (crash.event && has_connection(*crash.event))
    text += fmt::format("; on connection {}", crash.connection);
  if (!crash.peer.empty()) text += " from " + crash.peer;
  if (remains.input.empty()) return text;
  const Result<Path> kept = keep_input(services, spec, remains.input, when);
  return text +
         (kept ? "; its input is in " + kept->string() : "; its input is lost: " + kept.error().message);
}

void add_event(Services& services, const protocol::Spec& spec, const std::string& text, Duration when) {
  const Result<> added =
      services.directory.add_event({spec.name, services.keeper.housed_here({}).host, text, when / 1ms});
  if (!added) spdlog::debug("could not log a guest's event in etcd: {}", added.error().message);
}

}  // namespace

void report_crash(Services& services, const protocol::Spec& spec, const channel::Crash& crash) {
  services.workers.try_start([&services, spec, crash, when = services.clock->now()](const Result<>& thread) {
    if (!thread) return;
    lower_priority();
    const std::string text = describe(services, spec, crash, when);
    spdlog::warn("{}: {}", spec.name, text);
    if (const auto admitted = services.events.admit(spec.name, text, Clock::now()))
      add_event(services, spec, *admitted, when);
  });
}

void remove_unwanted_inputs(Services& services) {
  const Path folder = services.data / "crashes";
  std::map<protocol::WorkloadId, bool> is_deleted;
  for (const Path& file : list_directory(folder).value_or(std::vector<Path>())) {
    const std::string name = file.filename();
    protocol::WorkloadId id = 0;
    if (file.extension() != ".input" ||
        *std::from_chars(name.data(), name.data() + name.size(), id, 16).ptr != '-')
      continue;
    if (!is_deleted.contains(id)) {
      const Result<bool> answer = services.directory.is_deleted_with_secret(id);
      if (!answer) return;
      is_deleted[id] = *answer;
    }
    std::error_code error;
    if (is_deleted[id] || is_old(file)) std::filesystem::remove(file, error);
  }
}

void report_refusals(Services& services, const protocol::Spec& spec,
                     const std::vector<channel::Refusal>& refusals) {
  std::vector<std::string> events;
  for (const channel::Refusal& refusal : refusals) {
    const auto admitted = services.events.admit(spec.name, channel::describe(refusal), Clock::now());
    if (admitted) services.logs.add(spec, "ccr: " + events.emplace_back(*admitted) + "\n");
  }
  if (events.empty()) return;
  services.workers.try_start([&services, spec, events, when = services.clock->now()](const Result<>& thread) {
    if (!thread) return;
    for (const std::string& text : events) add_event(services, spec, text, when);
  });
}

}  // namespace ccr::copy
