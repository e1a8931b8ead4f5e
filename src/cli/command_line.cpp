#include "cli/command_line.h"

#include <map>

#include "cli/flags.h"

namespace ccr::cli {
namespace {

constexpr std::string_view kFooter =
    "Examples:\n"
    "  ccr up --dir /tmp/ccr\n"
    "  ccr create book --memory 1GiB --port 9000 --file traders -- ccr-matcher --credentials traders\n"
    "  ccr status\n\n"
    "`ccr COMMAND --help` describes a command.";

void declare_common(CLI::App& app, Common& common, Path& config) {
  app.add_option("--etcd", common.etcd.endpoints, "etcd's members (or CCR_ETCD)")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_path(app, "--secret-file", common.secret_file, "FILE", "The cluster's secret (or CCR_SECRET_FILE)");
  add_path(app, "--etcd-ca", common.etcd.ca_file, "FILE", "Who signs etcd's certificates (or CCR_ETCD_CA)");
  add_path(app, "--etcd-cert", common.etcd.cert_file, "FILE", "A client certificate (or CCR_ETCD_CERT)");
  add_path(app, "--etcd-key", common.etcd.key_file, "FILE", "Its key (or CCR_ETCD_KEY)");
  add_path(app, "--config", config, "FILE", "TOML with values for any flags (or CCR_CONFIG)");
}

Result<> fill_from_environment(CLI::Option& option) {
  std::string variable = "CCR_" + option.get_single_name();
  std::ranges::transform(variable, variable.begin(),
                         [](unsigned char letter) { return letter == '-' ? '_' : std::toupper(letter); });
  const char* value = std::getenv(variable.c_str());
  if (value == nullptr || *value == '\0') return {};
  return FlagFiller().fill(option, std::vector<std::string>{value});
}

bool is_flag_of_any_command(CLI::App& app, std::string_view key) {
  return std::ranges::any_of(app.get_subcommands({}),
                             [&](CLI::App* command) { return find_flag(*command, key) != nullptr; });
}

// A table belongs to the command of that name, and overrides the keys at the top, which serve all commands.
Result<> fill_from_config(CLI::App& app, CLI::App& chosen, const Command& command, const Path& file) {
  const toml::table config = CCR_TRY(load_toml(file));
  FlagFiller filler;
  if (const toml::table* own = config[chosen.get_name()].as_table()) {
    for (const auto& [key, value] : *own) {
      CCR_TRY(filler.fill_named(find_flag(app, key.str()) != nullptr ? app : chosen, key.str(), value));
    }
  }
  for (const auto& entry : config) {
    const std::string key(entry.first.str());
    const toml::node& value = entry.second;
    if (value.is_table()) {
      if (app.get_subcommands([&](CLI::App* one) { return one->get_name() == key; }).empty()) {
        return fail("{}: [{}] is not a command", position_of(value), key);
      }
    } else if (CLI::Option* own = find_flag(chosen, key)) {
      if (command.takes_shared_keys()) CCR_TRY(filler.fill(*own, value));
    } else if (CLI::Option* shared = find_flag(app, key)) {
      if (command.joins_cluster()) CCR_TRY(filler.fill(*shared, value));
    } else if (!is_flag_of_any_command(app, key)) {
      return fail("{}: unknown key '{}'", position_of(value), key);
    }
  }
  return {};
}

// False if it only printed help or the version.
Result<bool> parse(CLI::App& app, std::vector<std::string> arguments) {
  std::ranges::reverse(arguments);  // as CLI11 takes them
  try {
    app.parse(arguments);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return false;
  } catch (const CLI::Error& error) {
    return fail("{}", error.what());
  }
  const bool has_command = !app.get_subcommands().empty();
  if (const std::vector<std::string> extra = app.remaining(true); !extra.empty()) {
    const char* kind = extra[0].starts_with('-') ? "unknown flag"
                       : has_command             ? "unexpected"
                                                 : "unknown command";
    return fail("{} {}; see ccr {}--help", kind, extra[0],
                has_command ? app.get_subcommands()[0]->get_name() + " " : "");
  }
  if (!has_command) return fail("name a command; ccr --help lists them");
  return true;
}

}  // namespace

CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& examples) {
  return parent.add_subcommand(name, summary)
      ->footer("Every command also takes --etcd, --secret-file and --config; see ccr --help.\n\nExamples:\n" +
               examples);
}

Result<Command*> parse_command_line(std::vector<std::string> arguments,
                                    const std::vector<std::unique_ptr<Command>>& commands,
                                    const std::string& version, Common& common) {
  CLI::App app("Keeps ordinary programs running, and their clients connected, while machines fail.", "ccr");
  app.fallthrough()->allow_extras()->require_subcommand(0, 1)->footer(std::string(kFooter));
  app.set_version_flag("--version", "ccr " + version);
  Path config;
  declare_common(app, common, config);
  std::map<CLI::App*, Command*> declared;
  for (const auto& command : commands) declared[command->declare(app)] = command.get();

  // The guest's arguments pass untouched.
  if (const auto dashes = std::ranges::find(arguments, "--"); dashes != arguments.end()) {
    common.after_dashes.assign(dashes + 1, arguments.end());
    arguments.erase(dashes, arguments.end());
  }
  if (!CCR_TRY(parse(app, std::move(arguments)))) return nullptr;

  CLI::App& chosen = *app.get_subcommands()[0];
  Command* command = declared.at(&chosen);
  if (!common.after_dashes.empty() && !command->takes_program()) {
    return fail("ccr {} takes nothing after --", chosen.get_name());
  }
  for (const char* flag : {"--etcd", "--secret-file", "--etcd-ca", "--etcd-cert", "--etcd-key"}) {
    if (command->joins_cluster()) CCR_TRY(fill_from_environment(*app.get_option(flag)));
  }
  CCR_TRY(fill_from_environment(*app.get_option("--config")));
  if (!config.empty()) CCR_TRY(fill_from_config(app, chosen, *command, config));
  if (const CLI::Option* missing = first_missing(chosen)) {
    return fail("{} is required; see ccr {} --help", missing->get_name(), chosen.get_name());
  }
  CCR_TRY(command->check_usage(common));
  return command;
}

}  // namespace ccr::cli
