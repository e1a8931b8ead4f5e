#include "cli/flags.h"

#include <charconv>

#include "base/units.h"

namespace ccr::cli {
namespace {

constexpr size_t kMaxNameSize = 63;
constexpr size_t kMaxTomlSize = 16 * kMiB;
const std::string kRequiredGroup = "Required";

bool is_path(const CLI::Option& option, const std::string& text) {
  const std::string type = option.get_type_name();
  return type == "FILE" || type == "DIR" || (type == "PROGRAM" && text.find('/') != std::string::npos);
}

Result<std::string> text_of(const CLI::Option& option, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    if (text->get().empty() || !is_path(option, text->get())) return text->get();
    return (Path(*value.source().path).parent_path() / text->get()).string();
  }
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* truth = value.as_boolean()) return truth->get() ? "true" : "false";
  return fail("{} takes text in quotes, a whole number, true or false", option.get_single_name());
}

Result<std::vector<std::string>> texts_of(const CLI::Option& option, const toml::node& value) {
  if (value.is_table() && option.get_type_name() == kPairType) {
    std::vector<std::string> pairs;
    for (const auto& [key, item] : *value.as_table()) {
      if (key.str().find('=') != std::string::npos) return fail("a name has '=' in it");
      pairs.push_back(fmt::format("{}={}", key.str(), CCR_TRY(text_of(option, item))));
    }
    return pairs;
  }
  if (!value.is_array()) return std::vector{CCR_TRY(text_of(option, value))};
  if (option.get_items_expected_max() <= 1) return fail("{} takes one value", option.get_single_name());
  std::vector<std::string> texts;
  for (const toml::node& item : *value.as_array()) texts.push_back(CCR_TRY(text_of(option, item)));
  return texts;
}

}  // namespace

CLI::Option* required(CLI::Option* option) { return option->group(kRequiredGroup); }

const CLI::Option* first_missing(const CLI::App& app) {
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_group() == kRequiredGroup && option->empty()) return option;
  }
  return nullptr;
}

CLI::Option* add_parsed(CLI::App& app, const std::string& flag, const std::string& type,
                        const std::string& help, std::function<Result<>(const std::string&)> store) {
  const auto callback = [flag, store = std::move(store)](const std::string& text) {
    if (const Result<> stored = store(text); !stored)
      throw CLI::ValidationError(flag, stored.error().message);
  };
  return app.add_option_function<std::string>(flag, callback, help)->type_name(type);
}

CLI::Option* add_repeated(CLI::App& app, const std::string& flag, const std::string& type,
                          const std::string& help, std::function<Result<>(const std::string&)> store) {
  const auto callback = [flag, store = std::move(store)](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      if (const Result<> stored = store(text); !stored)
        throw CLI::ValidationError(flag, stored.error().message);
    }
  };
  return app.add_option_function<std::vector<std::string>>(flag, callback, help)
      ->type_name(type)
      ->allow_extra_args(false);
}

CLI::Option* add_size(CLI::App& app, const std::string& flag, uint64_t& bytes, const std::string& help) {
  return add_parsed(app, flag, "SIZE", help, [&bytes](const std::string& text) -> Result<> {
    bytes = CCR_TRY(parse_size(text));
    if (bytes < 64 * kKiB)
      return fail("'{}' is only {}; write a size such as 16GiB", text, format_size(bytes));
    return {};
  });
}

CLI::Option* add_name(CLI::App& app, const std::string& flag, std::string& name, const std::string& help) {
  return add_parsed(app, flag, flag.starts_with('-') ? "NAME" : "", help, [&name](const std::string& text) {
    name = text;
    return check_name(text);
  });
}

CLI::Option* add_path(CLI::App& app, const std::string& flag, Path& path, const std::string& type,
                      const std::string& help) {
  return add_parsed(app, flag, type, help, [&path](const std::string& text) -> Result<> {
    if (text.empty()) return fail("the path is empty");
    path = text;
    return {};
  });
}

Result<uint64_t> parse_number(const std::string& text, uint64_t lowest, uint64_t highest) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || *end != '\0' || number < lowest || number > highest) {
    return fail("'{}' is not a number from {} to {}", text, lowest, highest);
  }
  return number;
}

Result<> check_name(const std::string& name) {
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (name.empty() || name.size() > kMaxNameSize || name[0] == '-' || name[0] == '.' ||
      !std::ranges::all_of(name, allowed)) {
    return fail(
        "'{}' is not a name: use up to {} letters, digits, '_', '-' and '.', and neither of the last two "
        "first",
        name, kMaxNameSize);
  }
  return {};
}

Result<toml::table> load_toml(const Path& file) {
  const Bytes text = CCR_TRY(read_file(file, kMaxTomlSize));
  try {
    return toml::parse(as_text(text), (file.has_parent_path() ? file : "." / file).string());
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

std::string position_of(const toml::node& node) {
  return fmt::format("{}:{}", *node.source().path, node.source().begin.line);
}

CLI::Option* find_flag(CLI::App& app, std::string_view key) {
  std::string name(key);
  std::ranges::replace(name, '_', '-');
  if (name == "help" || name == "version" || name == "config") return nullptr;
  for (CLI::Option* option : app.get_options()) {
    if (option->check_lname(name)) return option;
  }
  return nullptr;
}

Result<> FlagFiller::fill(CLI::Option& option, const std::vector<std::string>& texts) {
  if (!filled_.insert(&option).second || !option.empty() || texts.empty()) return {};
  try {
    option.add_result(texts)->run_callback();
    return {};
  } catch (const CLI::Error& error) {
    return fail("{}", error.what());
  }
}

Result<> FlagFiller::fill(CLI::Option& option, const toml::node& value) {
  const Result<> filled =
      texts_of(option, value).and_then([&](const auto& texts) { return fill(option, texts); });
  if (!filled) return fail("{}: {}", position_of(value), filled.error().message);
  return {};
}

Result<> FlagFiller::fill_named(CLI::App& app, std::string_view key, const toml::node& value) {
  CLI::Option* option = find_flag(app, key);
  if (option == nullptr) return fail("{}: unknown key '{}'", position_of(value), key);
  return fill(*option, value);
}

}  // namespace ccr::cli
