// A command's link to a host, for a backup on its way out or in.
#pragma once

#include "backup/links.h"
#include "cli/cluster.h"

namespace ccr::cli {

// Dials, and runs `talk`. An interruption hangs up.
Result<> with_backup_link(const Cluster& cluster, const std::string& address, std::string_view purpose,
                          const std::function<Result<>(net::BlockingLink&)>& talk);

// Waits until a read or a write would not block, since no signal interrupts one that does.
Result<> await_descriptor(int fd, short events, const std::stop_token& stop);

}  // namespace ccr::cli
