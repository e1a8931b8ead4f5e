#include "cli/fleet.h"

#include "cli/cpu_flags.h"
#include "cli/flags.h"

namespace ccr::cli {
namespace {

// Not through CLI11, which would split an argument that looks like a list.
Result<> append_arguments(const toml::node& node, std::vector<std::string>& command) {
  const auto wrong = [&] {
    return fail(R"({}: args is a list such as ["--symbols", "500"])", position_of(node));
  };
  if (!node.is_array()) return wrong();
  for (const toml::node& item : *node.as_array()) {
    if (!item.is_string() && !item.is_integer()) return wrong();
    command.push_back(item.is_string() ? item.as_string()->get() : std::to_string(item.as_integer()->get()));
  }
  return {};
}

// A workload's other keys are the flags of `ccr create`, and are read by the same code.
Result<Blueprint> read_workload(const std::string& name, const toml::table& table,
                                const toml::table& defaults, BlueprintMaker& maker) {
  protocol::Spec spec{.name = name};
  std::vector<std::string> command(1);
  CLI::App keys;
  StartInputs inputs{.is_whole_environment = true};
  declare_workload_flags(keys, spec);
  declare_start_flags(keys, inputs);
  uint64_t waived_features = 0;
  declare_without_cpu(keys, waived_features);
  required(keys.add_option("--program", command[0])->type_name("PROGRAM"));
  FlagFiller filler;
  for (const toml::table* source : {&table, &defaults}) {
    for (const auto& [key, value] : *source) {
      if (key.str() != "args") CCR_TRY(filler.fill_named(keys, key.str(), value));
    }
  }
  if (const toml::node* arguments = (table.contains("args") ? table : defaults).get("args")) {
    CCR_TRY(append_arguments(*arguments, command));
  }
  Result<Blueprint> blueprint = [&]() -> Result<Blueprint> {
    CCR_TRY(check_name(name));
    if (const CLI::Option* missing = first_missing(keys))
      return fail("'{}' is missing", missing->get_single_name());
    CCR_TRY(check_named_hosts(spec));
    return maker.make(spec, command, inputs);
  }();
  if (!blueprint) return fail("{}: {}: {}", position_of(table), name, blueprint.error().message);
  CCR_TRY(check_waiver(blueprint->spec, waived_features));
  blueprint->waive(waived_features);
  return blueprint;
}

// Files that are not known may hold a credential that has been withdrawn, so they count as changed.
void plan_change(const protocol::Spec& running, const std::string& files_hash, const Blueprint& wanted,
                 Upgrades upgrades, FleetPlan& plan) {
  std::set<std::string> changed = differences(running, wanted.spec);
  const std::string wanted_hash = wanted.users_files_hash();
  const bool has_main = wanted.spec.streams == protocol::StreamKind::kPaced;
  const char* const inputs = has_main ? "file or env" : "file";  // one hash covers both
  if (wanted_hash != files_hash || (!wanted_hash.empty() && upgrades == Upgrades::kAlsoAllWithFiles))
    changed.emplace(inputs);
  const bool is_outdated =
      changed.contains("program") || changed.contains("args") || changed.contains(inputs);
  // An upgrade takes the features from its host anew.
  const bool is_upgraded = is_outdated && upgrades != Upgrades::kNone;
  if ((wanted.waived_features & (is_upgraded ? UINT64_MAX : running.cpu_features)) != 0)
    changed.emplace("without-cpu");
  if (changed.empty()) ++plan.unchanged;
  if (is_outdated && upgrades == Upgrades::kNone) {
    return plan.conflicts.push_back(
        fmt::format("{} differs from the file in: {}{}", running.name, fmt::join(changed, ", "),
                    files_hash == directory::kUnknownFiles ? " (it is not known what it was given)" : ""));
  }
  if (is_outdated) {
    plan.outdated.push_back(wanted);
    for (const char* name : {"program", "args", inputs, "memory", "connect"}) changed.erase(name);
  }
  if (changed.empty()) return;
  plan.changes.push_back({wanted.spec, std::move(changed), wanted.waived_features});
  plan.changes.back().values.id = running.id;
}

}  // namespace

Result<std::vector<Blueprint>> read_fleet(const Path& file) {
  const toml::table document = CCR_TRY(load_toml(file));
  for (const auto& [key, value] : document) {
    if ((key.str() != "defaults" && key.str() != "workloads") || !value.is_table()) {
      return fail("{}: expected [defaults] or [workloads.NAME], and found '{}'", position_of(value),
                  key.str());
    }
  }
  // Lest a truncated file, with --prune, delete everything.
  if (!document.contains("workloads")) return fail("{} has no [workloads.NAME] table", file.string());
  const toml::table no_defaults;
  const toml::table& defaults =
      document.contains("defaults") ? *document["defaults"].as_table() : no_defaults;

  BlueprintMaker maker;
  std::vector<Blueprint> fleet;
  std::map<std::string, std::string> claims;
  for (const auto& [key, value] : *document["workloads"].as_table()) {
    const std::string name(key.str());
    if (!value.is_table())
      return fail("{}: '{}' belongs under a [workloads.NAME] heading", position_of(value), name);
    fleet.push_back(CCR_TRY(read_workload(name, *value.as_table(), defaults, maker)));
    for (const std::string& claim : fleet.back().spec.claims()) {
      if (const auto [owner, is_new] = claims.emplace(claim, name); !is_new)
        return fail("{}: {} and {} both have {}", position_of(value), owner->second, name, claim);
    }
  }
  return fleet;
}

FleetPlan plan_fleet(const std::vector<Blueprint>& wanted, const std::vector<protocol::Spec>& running,
                     const std::vector<directory::FilesNote>& files, Upgrades upgrades) {
  std::map<std::string, protocol::Spec> unmatched;
  for (const protocol::Spec& spec : running) unmatched[spec.name] = spec;
  FleetPlan plan;
  for (const Blueprint& blueprint : wanted) {
    const auto match = unmatched.extract(blueprint.spec.name);
    if (match.empty()) {
      plan.missing.push_back(blueprint);
    } else {
      plan_change(match.mapped(), files_hash_in(files, match.mapped()), blueprint, upgrades, plan);
    }
  }
  for (const auto& [name, spec] : unmatched) plan.unlisted.push_back(spec);
  return plan;
}

}  // namespace ccr::cli
