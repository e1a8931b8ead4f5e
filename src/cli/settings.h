// A workload's settings by their flags' names, such as "hang-limit". Pure functions.
#pragma once

#include <set>

#include "protocol/record/record.h"

namespace ccr::cli {

// Those in which a running workload is not what was asked for.
std::set<std::string> differences(const protocol::Spec& running, const protocol::Spec& wanted);
std::string describe_differences(const protocol::Spec& running, const protocol::Spec& wanted);
nlohmann::json settings_json(const protocol::Spec& spec);  // as the flags take them

// New values for some settings of the workload that has the name and the id of `values`.
struct Change {
  protocol::Spec values;
  std::set<std::string> settings;
  uint64_t waived_features = 0;  // of the CPU

  protocol::Spec applied_to(protocol::Spec spec) const;
};

}  // namespace ccr::cli
