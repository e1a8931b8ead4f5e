#include "cli/blueprint.h"

#include "base/hash.h"
#include "base/json.h"
#include "base/units.h"
#include "channel/image_layout.h"
#include "channel/program.h"
#include "cli/network_flags.h"
#include "cli/terminal.h"
#include "control/client.h"
#include "control/program_fit.h"
#include "directory/files_notes.h"

namespace ccr::cli {
namespace {

using protocol::Spec;

constexpr uint64_t kMinHeap = kMiB;
constexpr uint64_t kMaxHeap = channel::kMaxHeapSize;
constexpr size_t kMaxArgumentBytes = 32 * kKiB;  // they are part of the record

Result<uint64_t> parse_epoch(const std::string& text) {
  constexpr std::string_view kFixed = "fixed:";
  if (text == "adaptive") return 0;
  if (!text.starts_with(kFixed)) return fail("'{}' is neither adaptive nor, for example, fixed:25ms", text);
  return parse_nanoseconds(text.substr(kFixed.size()), 100us, 10s);
}

}  // namespace

Result<uint64_t> parse_nanoseconds(const std::string& text, Duration lowest, Duration highest) {
  const Duration duration = CCR_TRY(parse_duration(text));
  if (duration < lowest || duration > highest) {
    return fail("{} is not from {} to {}", text, format_duration(lowest), format_duration(highest));
  }
  return duration.count();
}

Result<> check_settings(const Spec& spec) {
  if (spec.heap_bytes < kMinHeap || spec.heap_bytes > kMaxHeap) {
    return fail("--memory must be from {} to {}", format_size(kMinHeap), format_size(kMaxHeap));
  }
  const std::string stored = json_text(spec.argv);
  if (stored.size() > kMaxArgumentBytes) {
    return fail("the program's arguments are longer than {}", format_size(kMaxArgumentBytes));
  }
  if (Json::parse(stored) != Json(spec.argv)) return fail("the program's arguments are not valid UTF-8");
  return {};
}

Result<> check_named_hosts(const Spec& spec) {
  std::vector<std::string> hosts{spec.preferred_primary, spec.preferred_standby, spec.preferred_witness};
  std::erase(hosts, "");
  std::ranges::sort(hosts);
  if (const auto twice = std::ranges::adjacent_find(hosts); twice != hosts.end()) {
    return fail("{} is named for two roles, and each copy needs a host of its own", *twice);
  }
  return {};
}

std::string Blueprint::files_hash() const { return files.empty() ? "" : sha256_hex(files.view()); }

std::string Blueprint::users_files_hash() const { return hash_users_inputs(files.view()); }

// A program with a `main` keeps its files and variables, and no hash tells what comes of changing some.
std::string Blueprint::files_hash_after(const std::string& before) const {
  if (program.empty()) return before;  // a resize
  if (spec.streams != protocol::StreamKind::kPaced) return users_files_hash();
  switch (reach_of_inputs(files.view())) {
    case InputsReach::kNothing:
      return before;
    case InputsReach::kSome:
      return before.empty() || before == users_files_hash() ? users_files_hash() : directory::kUnknownFiles;
    case InputsReach::kAll:
      break;
  }
  return users_files_hash();
}

void warn_if_it_cannot_save(const Blueprint& blueprint) {
  const Result<channel::ProgramInfo> info = channel::inspect_program(blueprint.program.view());
  if (info && info->has_main && info->may_fork)
    note(fmt::format("warning: {} may call fork, and {}", blueprint.spec.argv.at(0), channel::kForkAdvice));
  if (!info || info->can_save) return;
  note(fmt::format("warning: {} {}, so `ccr upgrade` will not be able to replace it",
                   blueprint.spec.argv.at(0),
                   info->has_errands ? "has no ccr_on_save" : "was linked with ccr 0.3 or older"));
}

void declare_workload_flags(CLI::App& app, Spec& spec) {
  required(add_size(app, "--memory", spec.heap_bytes, "The most that the guest may allocate"));
  declare_port_flag(app, spec);
  declare_connect_flag(app, spec.destinations);
  declare_publish_flag(app, spec.publications);
  add_name(app, "--primary", spec.preferred_primary, "The host to run it on");
  add_name(app, "--standby", spec.preferred_standby, "The host for its copy in memory");
  add_name(app, "--witness", spec.preferred_witness, "The host for its copy on disk");
  declare_survive_flag(app, spec);
  // Fixed epochs make fewer entries and syncs. They are off since each reply then waits for its epoch's end.
  // Turn them on to compare with classic Remus, or if no client minds that wait (journal/remus.md).
  add_parsed(app, "--epoch", "MODE", "adaptive (the default), or for example fixed:25ms",
             [&spec](const std::string& text) {
               return parse_epoch(text).map([&](uint64_t length) { spec.fixed_epoch_ns = length; });
             });
  add_parsed(
      app, "--hang-limit", "DURATION", "A callback that takes longer counts as a crash (10s)",
      [&spec](const std::string& text) {
        return parse_nanoseconds(text, 10ms, 24h).map([&](uint64_t limit) { spec.hang_limit_ns = limit; });
      });
  add_size(app, "--client-buffer", spec.client_buffer_bytes,
           "Drop a client once this much waits for it (64MiB)");
}

Result<Blueprint> BlueprintMaker::make(Spec spec, std::vector<std::string> command,
                                       const StartInputs& inputs) {
  const Path path = CCR_TRY(find_program(command.at(0)));
  spec.argv = std::move(command);
  spec.argv[0] = path.filename();
  CCR_TRY(check_settings(spec));
  if (!programs_.contains(path)) {
    const Blob file(CCR_TRY(read_file(path, control::kMaxProgramSize)));
    const Result<ByteView> guest = channel::check_libraries(file.view(), path).and_then([&] {
      return channel::find_guest(file.view());
    });
    if (!guest) return fail("{} cannot be a guest: {}", path.string(), guest.error().message);
    programs_[path] = {file.slice(*guest), sha256_hex(*guest), channel::usable_cpu_features(*guest)};
  }
  const auto& [program, hash, usable_features] = programs_.at(path);
  const Result<channel::ProgramInfo> info = channel::inspect_new_program(program.view());
  if (!info) return fail("{} cannot be a guest: {}", path.string(), info.error().message);
  if (!inputs.files.empty() && !info->has_errands)
    return fail("{} was linked with ccr 0.3 or older, and cannot read a --file", path.string());
  spec.program_hash = hash;
  spec.cpu_features = channel::runtime_features(*info);  // its first primary adds the others
  spec.image_bytes = channel::image_size(*info, spec.heap_bytes);
  CCR_TRY(control::fit_streams(spec, *info));
  if (!spec.publications.empty() && info->has_main && info->layer_version == 0)
    return fail("{} was linked with ccr 0.5, and has no UDP: link it again", path.string());
  Blob bundle(CCR_TRY(make_start_bundle(inputs, spec, *info)));
  return Blueprint{.spec = std::move(spec),
                   .program = program,
                   .files = std::move(bundle),
                   .usable_features = usable_features};
}

Result<Path> find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return Path(name);
  const char* search_path = std::getenv("PATH");
  std::vector<std::string> folders = CLI::detail::split(search_path == nullptr ? "" : search_path, ':');
  folders.insert(folders.end(), {own_executable().parent_path(), "."});
  for (const Path folder : folders) {
    std::error_code ignored;
    if (std::filesystem::is_regular_file(folder / name, ignored))
      return std::filesystem::absolute(folder / name);
  }
  return fail("cannot find the program '{}' on PATH, beside ccr or in this folder", name);
}

Path own_executable() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace ccr::cli
