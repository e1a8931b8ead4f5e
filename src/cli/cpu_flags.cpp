#include "cli/cpu_flags.h"

#include "channel/cpu_names.h"
#include "cli/flags.h"

namespace ccr::cli {

void declare_without_cpu(CLI::App& app, uint64_t& waived_features) {
  const auto add = [&waived_features](const std::string& name) -> Result<> {
    const uint64_t bit = channel::cpu_feature_named(CLI::detail::to_lower(CLI::detail::trim_copy(name)));
    if (bit == 0) return fail("'{}' is none of {}", name, channel::name_cpu_features(UINT64_MAX));
    waived_features |= bit;
    return {};
  };
  add_repeated(app, "--without-cpu", "FEATURE",
               "Run it on hosts that lack these; it crashes there if it uses one", add)
      ->delimiter(',');
}

std::string cpu_advice(const std::string& reason, const std::string& how) {
  if (reason.find(channel::kCpuLacks) == std::string::npos) return "";
  return fmt::format("; if the guest can do without, {} --without-cpu FEATURE,...", how);
}

}  // namespace ccr::cli
