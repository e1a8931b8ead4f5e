// The link on which a host tells which hosts it has ever known, by name. Any thread may call, and it blocks.
//
// The hello is {"purpose": "known hosts", "to": 0}. The one request is JSON with the list "add", and the
// answer is the host's list with those added. No name ever leaves it. A request's "variety" is what the
// sender knows of disks, and a host that knows less looks at etcd's list before it answers.
#pragma once

#include <set>

#include "directory/nodes.h"
#include "net/security.h"

namespace ccr::control {

inline constexpr std::string_view kKnownHostsPurpose = "known hosts";

using HostNames = std::set<std::string>;

// A host of 0.5.0 knows none.
Result<HostNames> ask_known_hosts(const net::Security& security, const std::string& address,
                                  const HostNames& add = {}, directory::DiskVariety variety = {});

}  // namespace ccr::control
