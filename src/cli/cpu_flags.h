// `--without-cpu`, by which a workload runs on hosts that lack some of its CPU features.
#pragma once

#include <cstdint>
#include <string>

#include "protocol/record/record.h"

namespace CLI {
class App;
}

namespace ccr::cli {

void declare_without_cpu(CLI::App& app, uint64_t& waived_features);

// Refuses what may well crash it at its next move. A last resort needs no such check.
Result<> check_waiver(const protocol::Spec& spec, uint64_t waived_features);

// To follow a reason, if that names features. `how` comes before the flag, as "add" does.
std::string cpu_advice(const std::string& reason, const std::string& how);

}  // namespace ccr::cli
