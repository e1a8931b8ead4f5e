#include "cli/start_bundle.h"

#include <sys/stat.h>

#include <set>

#include "base/hash.h"
#include "base/units.h"
#include "channel/file_bundle.h"
#include "cli/flags.h"
#include "control/client.h"

namespace ccr::cli {
namespace {

constexpr size_t kMaxEnvironmentBytes = kMiB;
constexpr const char* kZoneFolder = "/usr/share/zoneinfo";

Result<> check_variable_name(const std::string& name) {
  if (!name.empty() && name.find_first_of(std::string_view("= \t\r\n\0", 6)) == std::string::npos) return {};
  return fail("a variable's name is empty, or has a space or '=' in it");
}

Result<> note_variable(StartInputs& inputs, const std::string& name, std::optional<std::string> value) {
  CCR_TRY(check_variable_name(name));
  if (value && value->find('\0') != std::string::npos) return fail("{} has a zero byte in its value", name);
  if (!inputs.environment.emplace(name, std::move(value)).second) return fail("{} is given twice", name);
  return {};
}

// With no value it takes the command's own, which keeps a secret out of `ps` and out of a fleet's file.
Result<> parse_variable(StartInputs& inputs, const std::string& text) {
  const size_t sign = text.find('=');
  if (sign != std::string::npos) return note_variable(inputs, text.substr(0, sign), text.substr(sign + 1));
  CCR_TRY(check_variable_name(text));
  const char* const own = std::getenv(text.c_str());
  if (own == nullptr) return fail("{0} is not set here: export it, or give {0}=VALUE", text);
  return note_variable(inputs, text, own);
}

// Sorted, so that the same files always give the same hash.
Result<std::vector<Path>> list_in_order(const Path& folder) {
  std::vector<Path> entries = CCR_TRY(list_directory(folder));
  std::ranges::sort(entries);
  return entries;
}

bool is_folder(const Path& path) {
  std::error_code ignored;
  return is_directory(path, ignored);
}

class FileBundler {
 public:
  explicit FileBundler(Bytes& bundle) : bundle_(bundle) {}

  Result<> add(const Path& path, const std::string& name) {
    const bool has_entries = is_folder(path);
    CCR_TRY(claim(name, has_entries));
    if (has_entries) {
      channel::add_to_bundle(bundle_, name + '/', {});
      for (const Path& entry : CCR_TRY(list_in_order(path))) CCR_TRY(add(entry, name / entry.filename()));
    } else {
      channel::add_to_bundle(bundle_, name, CCR_TRY(read_file(path, control::kMaxProgramSize)));
      std::error_code error;
      Bytes mode;
      Writer(mode).fixed(static_cast<uint16_t>(status(path, error).permissions()));
      if (!error) channel::add_to_bundle(modes_, name, mode);
    }
    if (bundle_.size() <= control::kMaxProgramSize) return {};
    return fail("the files of --file are larger than {} together", format_size(control::kMaxProgramSize));
  }

  ByteView modes() const { return modes_; }  // a bundle, of the files so far

 private:
  Result<> claim(const std::string& name, bool has_entries) {
    for (Path above = name; above.has_relative_path(); above = above.parent_path()) {
      if (files_.contains(above)) return fail("--file names two files called {}", above.string());
      if (above != name) folders_on_the_way_.insert(above);
    }
    if (!names_.insert(name).second || (!has_entries && folders_on_the_way_.contains(name)))
      return fail("--file names two files called {}", name);
    if (!has_entries) files_.insert(name);
    return {};
  }

  Bytes& bundle_;
  Bytes modes_;
  std::set<std::string> names_, files_, folders_on_the_way_;
};

// Returns FROM, and its name in the bundle. A file whose own name has a colon needs no TO.
Result<std::pair<Path, std::string>> split_file_flag(const std::string& text,
                                                     const channel::ProgramInfo& program) {
  std::error_code ignored;
  const size_t colon = std::filesystem::exists(text, ignored) ? std::string::npos : text.rfind(':');
  const std::string from = text.substr(0, colon);
  Path to = colon != std::string::npos ? text.substr(colon + 1) : "";
  if (colon != std::string::npos && (from.empty() || to.empty()))
    return fail("--file {} is neither FROM nor FROM:TO", text);
  if (std::ranges::count(to, Path("..")) != 0) return fail("--file {}: TO may not have '..' in it", text);
  to = to.lexically_normal();
  if (to.empty() || to == "." || !to.has_relative_path() || (!to.has_filename() && !is_folder(from))) {
    const Path name = Path(from.substr(0, from.find_last_not_of('/') + 1)).filename();
    if (name.empty() || name == "." || name == "..") return fail("--file {} does not end with a name", text);
    to = (to / name).lexically_normal();
  }
  if (!to.has_filename()) to = to.parent_path();
  // Only a program with a `main` has folders. Any other finds a file by exactly that text.
  return std::pair(Path(from), program.has_main ? to.relative_path().string() : to.string());
}

// As Debian has them, but for its second and third copies, and the link to this machine's own zone.
Result<Bytes> bundle_zones() {
  Bytes zones;
  if (!is_folder(kZoneFolder)) return zones;
  FileBundler bundler(zones);
  for (const Path& entry : CCR_TRY(list_in_order(kZoneFolder))) {
    const std::string name = entry.filename();
    if (name != "posix" && name != "right" && name != "localtime") CCR_TRY(bundler.add(entry, name));
  }
  return zones;
}

// libc takes a zone that it cannot find for UTC, and says nothing.
Result<> check_zone(std::string zone, ByteView zones, ByteView files) {
  if (zone.starts_with(':')) zone.erase(0, 1);
  if (const std::string folder = std::string(kZoneFolder) + '/'; zone.starts_with(folder))
    zone.erase(0, folder.size());
  if (zone.empty() || channel::find_in_bundle(zones, zone) || channel::is_zone_rule(zone)) return {};
  if (channel::find_in_bundle(files, (kZoneFolder / Path(zone)).relative_path().string())) return {};
  if (zone.starts_with('/')) return fail("TZ names the file {0}, so give it too, by --file FROM:{0}", zone);
  return fail("TZ is '{}', which is no time zone in {}{}", zone, kZoneFolder,
              zones.empty() ? "; install tzdata" : ", such as America/New_York");
}

Bytes encode_environment(const StartInputs& inputs) {
  Bytes variables;
  if (inputs.is_whole_environment) channel::add_to_bundle(variables, "", {});
  for (const auto& [name, value] : inputs.environment)
    channel::add_to_bundle(variables, name, value ? as_bytes(name + '=' + *value) : ByteView());
  return variables;
}

Result<> add_environment(Bytes& bundle, const StartInputs& inputs) {
  static const Result<Bytes> kZones = bundle_zones();  // a fleet's workloads share them
  if (!kZones) return tl::unexpected(kZones.error());
  const auto zone = inputs.environment.find("TZ");
  if (zone != inputs.environment.end() && zone->second && !inputs.environment.contains("TZDIR"))
    CCR_TRY(check_zone(*zone->second, *kZones, bundle));
  const Bytes variables = encode_environment(inputs);
  if (variables.size() > kMaxEnvironmentBytes)
    return fail("the variables of --env are larger than {} together", format_size(kMaxEnvironmentBytes));
  channel::add_to_bundle(bundle, channel::kEnvironmentEntry, variables);
  channel::add_to_bundle(bundle, channel::kZonesEntry, *kZones);
  return {};
}

}  // namespace

void declare_start_flags(CLI::App& app, StartInputs& inputs) {
  app.add_option("--file", inputs.files,
                 "A file or folder for the guest, under its base name or as FILE:PATH; repeatable")
      ->type_name("FILE")
      ->allow_extra_args(false);
  add_repeated(app, "--env", std::string(kPairType),
               "A variable for a program with a main; a lone KEY takes this command's value; repeatable",
               std::bind_front(parse_variable, std::ref(inputs)));
}

void declare_unset_env_flag(CLI::App& app, StartInputs& inputs) {
  add_repeated(app, "--unset-env", "KEY", "A variable of the old program's to leave out; repeatable",
               [&inputs](const std::string& name) { return note_variable(inputs, name, std::nullopt); });
}

Result<Bytes> make_start_bundle(const StartInputs& inputs, const protocol::Spec& spec,
                                const channel::ProgramInfo& program) {
  const std::string& name = spec.argv.at(0);
  if (!inputs.environment.empty() && !program.has_main)
    return fail("--env is for a program with a main, and {} has none", name);
  if (!inputs.environment.empty() && program.layer_version == 0)
    return fail("{} was linked with ccr 0.5, and cannot take --env: link it again", name);
  Bytes bundle;
  if (program.has_main && !spec.destinations.empty()) {
    channel::add_to_bundle(bundle, channel::kDestinationsEntry,
                           as_bytes(fmt::format("{}", fmt::join(spec.destinations, " "))));
  }
  FileBundler bundler(bundle);
  for (const std::string& text : inputs.files) {
    const auto [from, to] = CCR_TRY(split_file_flag(text, program));
    if (channel::is_setting(to)) return fail("--file {}: ccr keeps the name {} for itself", text, to);
    if (program.has_main && program.layer_version == 0 && to.find('/') != std::string::npos)
      return fail("{} was linked with ccr 0.5, and can have files only in /: link it again", name);
    CCR_TRY(bundler.add(from, to));
  }
  if (program.layer_version >= 2 && !bundler.modes().empty())
    channel::add_to_bundle(bundle, channel::kModesEntry, bundler.modes());
  if (program.layer_version != 0) CCR_TRY(add_environment(bundle, inputs));
  return bundle;
}

std::string hash_users_inputs(ByteView bundle) {
  Bytes digests;
  const auto add = [&](std::string_view name, ByteView contents) {
    channel::add_to_bundle(digests, name, as_bytes(sha256_hex(contents)));
  };
  // A guest heeds only the owner's bits, and can always read. The others vary with an operator's umask.
  const auto add_mode = [&](std::string_view name, ByteView mode) {
    if ((Reader(mode).fixed<uint16_t>() & S_IWUSR) == 0) add(channel::kModesEntry, as_bytes(name));
  };
  channel::visit_bundle(bundle, [&](std::string_view name, ByteView contents) {
    if (!channel::is_setting(name)) add(name, contents);
    if (name == channel::kModesEntry) channel::visit_bundle(contents, add_mode);
    if (name != channel::kEnvironmentEntry) return;
    channel::visit_bundle(contents, [&](std::string_view, ByteView variable) {
      if (!variable.empty()) add(name, variable);
    });
  });
  return digests.empty() ? "" : sha256_hex(digests);
}

InputsReach reach_of_inputs(ByteView bundle) {
  if (channel::replaces_all_inputs(bundle)) return InputsReach::kAll;
  const ByteView variables = channel::find_in_bundle(bundle, channel::kEnvironmentEntry).value_or(ByteView());
  return variables.empty() && hash_users_inputs(bundle).empty() ? InputsReach::kNothing : InputsReach::kSome;
}

}  // namespace ccr::cli
