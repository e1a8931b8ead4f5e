#include "cli/settings.h"

#include <fmt/ranges.h>

#include "base/json.h"
#include "base/units.h"
#include "channel/cpu_names.h"

namespace ccr::cli {
namespace {

using protocol::Spec;

std::string show_time(uint64_t nanoseconds) { return format_duration(Duration(nanoseconds)); }
std::string show_epoch(uint64_t length) { return length == 0 ? "adaptive" : "fixed:" + show_time(length); }
std::string show_survival(bool survives_rack) { return survives_rack ? "rack" : "host"; }
std::string show_list(const std::vector<std::string>& words) { return fmt::to_string(fmt::join(words, " ")); }

std::string show_ports(const Spec& spec) {
  std::vector<std::string> words;
  for (const auto& [port, inner] : spec.mappings())
    words.push_back(port == inner ? std::to_string(port) : fmt::format("{}:{}", port, inner));
  return show_list(words);
}

// Those that can change with no new program.
void for_each_setting(auto visit) {
  visit("memory", &Spec::heap_bytes, format_size);
  visit("address", &Spec::address, std::identity());
  visit("connect", &Spec::destinations, show_list);
  visit("publish", &Spec::publications, show_list);
  visit("epoch", &Spec::fixed_epoch_ns, show_epoch);
  visit("hang-limit", &Spec::hang_limit_ns, show_time);
  visit("client-buffer", &Spec::client_buffer_bytes, format_size);
  visit("survive", &Spec::survives_rack, show_survival);
  visit("primary", &Spec::preferred_primary, std::identity());
  visit("standby", &Spec::preferred_standby, std::identity());
  visit("witness", &Spec::preferred_witness, std::identity());
}

}  // namespace

std::set<std::string> differences(const Spec& running, const Spec& wanted) {
  std::set<std::string> names;
  if (running.mappings() != wanted.mappings()) names.emplace("port");
  if (running.program_hash != wanted.program_hash) names.emplace("program");
  if (running.argv != wanted.argv) names.emplace("args");
  for_each_setting([&](const char* name, auto field, auto /*show*/) {
    if (running.*field != wanted.*field) names.emplace(name);
  });
  return names;
}

std::string describe_differences(const Spec& running, const Spec& wanted) {
  const auto or_none = [](const std::string& text) { return text.empty() ? "none" : text; };
  std::vector<std::string> parts;
  if (running.mappings() != wanted.mappings())
    parts.push_back(fmt::format("port {} -> {}", show_ports(running), show_ports(wanted)));
  for_each_setting([&](const char* name, auto field, auto show) {
    if (running.*field != wanted.*field)
      parts.push_back(
          fmt::format("{} {} -> {}", name, or_none(show(running.*field)), or_none(show(wanted.*field))));
  });
  if (const uint64_t waived = running.cpu_features & ~wanted.cpu_features; waived != 0)
    parts.push_back("its CPU may lack " + channel::name_cpu_features(waived));
  return fmt::to_string(fmt::join(parts, ", "));
}

Json settings_json(const Spec& spec) {
  Json settings;
  for_each_setting([&](const char* name, auto field, auto show) { settings[name] = show(spec.*field); });
  return settings;
}

Spec Change::applied_to(Spec spec) const {
  for_each_setting([&](const char* name, auto field, auto /*show*/) {
    if (settings.contains(name)) spec.*field = values.*field;
  });
  // Never a lone port, which a running guest knows as the one that it was made with.
  if (settings.contains("port") && spec.mappings() != values.mappings()) {
    spec.port = values.port;
    spec.port_map = values.mappings();
  }
  spec.cpu_features &= ~waived_features;
  return spec;
}

}  // namespace ccr::cli
