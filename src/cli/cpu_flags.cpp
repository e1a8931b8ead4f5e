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

Result<> check_waiver(const protocol::Spec& spec, uint64_t waived_features) {
  uint64_t of_libc = 0;
  for (const char* name :
       {"avx", "avx2", "fma", "fma4", "bmi", "bmi2", "movbe", "avx512f", "avx512bw", "avx512dq", "avx512vl"})
    of_libc |= waived_features & channel::cpu_feature_named(name);
  if (spec.streams != protocol::StreamKind::kPaced || of_libc == 0) return {};
  return fail(
      "{} has a main, whose threads may be stopped in libc's code for {}: waive that only once it is down, "
      "or with `ccr create --from`",
      spec.name, channel::name_cpu_features(of_libc));
}

std::string cpu_advice(const std::string& reason, const std::string& how) {
  if (reason.find(channel::kCpuLacks) == std::string::npos) return "";
  return fmt::format("; if the guest can do without, {} --without-cpu FEATURE,...", how);
}

}  // namespace ccr::cli
