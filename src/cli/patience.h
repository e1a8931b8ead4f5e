// For the reads with which a command follows a change that it has begun. Giving up there undoes the change or
// leaves it half done, which a slow election in etcd does not warrant.
#pragma once

#include "cli/cluster.h"
#include "cli/terminal.h"

namespace ccr::cli {

inline constexpr Duration kLongestSilence = 15s;

// Repeats `read` while nobody answers it.
template <typename Read>
auto read_patiently(const Cluster& cluster, const Read& read) -> decltype(read()) {
  const Time limit = Clock::now() + kLongestSilence;
  for (bool has_warned = false;; has_warned = true) {
    auto result = read();
    if (result || result.error().code != EHOSTUNREACH || Clock::now() >= limit) return result;
    if (!has_warned) note("warning: trying again: " + result.error().message);
    CCR_TRY(cluster.pause(100ms));
  }
}

}  // namespace ccr::cli
