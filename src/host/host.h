// The daemon that keeps copies of workloads, in any role. Each copy has a thread of its own.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <stop_token>

#include "directory/directory.h"
#include "net/address.h"
#include "net/security.h"

namespace ccr::host {

struct Options {
  std::string name;
  net::Address listen;
  std::optional<net::Address> advertise;  // `listen` if not given
  Path data;
  std::vector<protocol::Role> roles;  // with none it is only a notary, which every host can be
  std::string rack;
  std::string client_device;  // or empty, and then it runs no workload that has an address
  std::string version;        // ccr's
  uint64_t memory_bytes = 0;  // 0: all of the machine's
  bool overcommit = false;
  uint64_t uplink_bytes_per_second = 0;  // 0: not known
  uint64_t disk_bytes = 0;               // 0: what the file system has
  uint64_t log_limit_bytes = 0;          // 0: 1 GiB, or more until a merge pays
  std::optional<net::Address> metrics;
  bool move_back = true;
  bool take_over = false;
  std::function<void()> on_started;                                           // once it is listed
  std::function<Result<nlohmann::json>(const nlohmann::json&)> answer_query;  // for readers, on any thread
  std::function<Result<>(const protocol::Spec&, const std::stop_token&)> recover;  // see StrandedWitnesses

  bool takes(protocol::Role role) const { return std::ranges::count(roles, role) > 0; }
};

// Fails if it cannot start. Otherwise runs until `stop`, or until another process has taken over.
Result<> run(const Options& options, directory::Directory& directory, const net::Security& security,
             const std::stop_token& stop);

}  // namespace ccr::host
