// What all of a host's copies share. Every part may be used from any thread, and outlives the copies.
#pragma once

#include "host/guest_logs.h"
#include "host/host.h"
#include "host/memory_budget.h"
#include "host/shared_link.h"
#include "host/workers.h"
#include "net/datagrams.h"
#include "protocol/late_arrivals.h"
#include "witness/store.h"

namespace ccr::host {

inline constexpr uint64_t kLeastFreeDisk = 16 * kMiB;  // for a witness to start, or to start again

struct Services {
  const Options& options;
  directory::Directory& directory;
  const net::Security& security;
  MemoryBudget memory{options.memory_bytes, options.overcommit};
  SharedLink link{options.uplink_bytes_per_second};
  std::optional<net::Datagrams> datagrams{};  // from before the first copy
  protocol::LateArrivals late_arrivals{};
  GuestLogs logs{};
  std::function<void(const Path&)> hand_back{};  // makes a copy of a bridge that no primary writes; blocks
  std::function<void(const Path&)> reopen_witness{};  // the same for a witness whose disk was full
  Workers workers{};

  bool disk_has(uint64_t bytes) const {
    std::error_code error;
    return std::filesystem::space(options.data, error).available >= bytes;
  }
  Path programs_folder() const { return options.data / "programs"; }
  Path witness_folder() const { return options.data / "witness"; }
  Path bridges_folder() const { return options.data / "bridges"; }
  Path program_path(const std::string& hash) const { return programs_folder() / hash; }
  Path witness_path(protocol::CopyId id) const { return witness_folder() / fmt::format("{:016x}", id); }
  Path bridge_path(protocol::CopyId id) const { return bridges_folder() / fmt::format("{:016x}", id); }
  witness::Options witness_options() const { return {.log_limit = options.log_limit_bytes}; }
};

}  // namespace ccr::host
