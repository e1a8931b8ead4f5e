// What `ccr doctor` tries on each member of etcd.
#pragma once

#include <vector>

#include "cli/finding.h"
#include "directory/config.h"

namespace ccr::cli {

std::vector<Finding> check_etcd(const directory::Config& config);  // none if no member is listed

}  // namespace ccr::cli
