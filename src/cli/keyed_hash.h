// What etcd is told of a workload's files and variables. Whoever reads etcd could test guesses of a password
// against a plain hash, so it is keyed by the cluster's secret and the workload.
#pragma once

#include "net/security.h"
#include "protocol/record/record.h"

namespace ccr::cli {

// What is no plain hash, such as the text for none or for unknown, stays as it is.
std::string keyed_hash(const net::Security& security, protocol::WorkloadId workload, const std::string& hash);

// By any secret that is accepted, or with no key, as 0.6.0 wrote it.
bool is_noted_as(const net::Security& security, protocol::WorkloadId workload, const std::string& hash,
                 const std::string& noted);

}  // namespace ccr::cli
