// The addresses of a workload's hosts, in its archive. So an archiver can tell them of a claim without ever
// having reached etcd. The calls block.
#pragma once

#include <set>

#include "archive/archive.h"
#include "net/security.h"

namespace ccr::archive {

std::set<std::string> contacts_in(const protocol::Record& record);  // of its copies and notaries
Result<> store_contacts(const Archive& archive, const protocol::Record& record);

// Pauses each workload that a claim has replaced, if hosts with that secret run it.
Result<> tell_former_owners(const Archive& archive, const net::Security& security,
                            const std::stop_token& stop);

}  // namespace ccr::archive
