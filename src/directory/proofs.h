// A record's value in etcd ends with a proof that whoever wrote it had the cluster's secret (N8). It covers
// the very bytes, so it does not depend on which fields a reader knows. Any thread may call.
#pragma once

#include <optional>

#include "net/security.h"

namespace ccr::directory {

using Secret = std::optional<net::Security>;  // without one, nothing is proved and nothing is doubted

std::string with_proof(const Secret& secret, std::string value);  // as from encode_value
bool lacks_proof(const Secret& secret, std::string_view value);

}  // namespace ccr::directory
