// Where a guest may dial. It is not trusted, so this is the check that counts.
#pragma once

#include <vector>

#include "net/address.h"

namespace ccr::net {

// `allowed` are those of --connect. The error is EACCES.
Result<Address> find_allowed(const std::vector<std::string>& allowed, std::string destination);

}  // namespace ccr::net
