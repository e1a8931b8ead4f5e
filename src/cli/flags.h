// Flags with units, and their values from TOML. The main thread calls.
#pragma once

#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <set>

#include "base/file.h"
#include "base/time.h"

namespace ccr::cli {

// The type of a flag that TOML may also give as a table.
inline constexpr std::string_view kPairType = "KEY=VALUE";

// Marks a flag that must come from the command line or a file; see first_missing().
CLI::Option* required(CLI::Option* option);
const CLI::Option* first_missing(const CLI::App& app);  // or null

// A flag whose text `store` parses and keeps.
CLI::Option* add_parsed(CLI::App& app, const std::string& flag, const std::string& type,
                        const std::string& help, std::function<Result<>(const std::string&)> store);
// The same for one that may be repeated.
CLI::Option* add_repeated(CLI::App& app, const std::string& flag, const std::string& type,
                          const std::string& help, std::function<Result<>(const std::string&)> store);
CLI::Option* add_size(CLI::App& app, const std::string& flag, uint64_t& bytes, const std::string& help);
CLI::Option* add_name(CLI::App& app, const std::string& flag, std::string& name, const std::string& help);
CLI::Option* add_path(CLI::App& app, const std::string& flag, Path& path, const std::string& type,
                      const std::string& help);

Result<uint64_t> parse_number(const std::string& text, uint64_t lowest, uint64_t highest);
template <typename T>
CLI::Option* add_number(CLI::App& app, const std::string& flag, T& number, uint64_t lowest, uint64_t highest,
                        const std::string& help) {
  return add_parsed(app, flag, "N", help, [=, &number](const std::string& text) -> Result<> {
    number = static_cast<T>(CCR_TRY(parse_number(text, lowest, highest)));
    return {};
  });
}

Result<> check_name(const std::string& name);

Result<toml::table> load_toml(const Path& file);
std::string position_of(const toml::node& node);              // FILE:LINE
CLI::Option* find_flag(CLI::App& app, std::string_view key);  // `secret-file` or `secret_file`

// Gives each flag that the command line lacks the first value that comes for it, even an empty list.
class FlagFiller {
 public:
  Result<> fill(CLI::Option& option, const std::vector<std::string>& texts);
  // A relative path starts from the TOML file's folder.
  Result<> fill(CLI::Option& option, const toml::node& value);
  Result<> fill_named(CLI::App& app, std::string_view key, const toml::node& value);

 private:
  std::set<const CLI::Option*> filled_;
};

}  // namespace ccr::cli
