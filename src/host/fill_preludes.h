// The entries that led up to the start of a new witness's log, for an archive (A3). If both witnesses were
// lost, no witness has those. Any thread may call.
#pragma once

#include <deque>
#include <mutex>

#include "archive/feed.h"
#include "protocol/replication/log.h"

namespace ccr::host {

// It keeps only the latest, up to a bound for the whole host.
class FillPreludes {
 public:
  using Prelude = archive::Prelude;

  void note(protocol::WorkloadId workload, const protocol::Log& log);  // a primary's, as it begins a fill
  std::optional<Prelude> find(protocol::WorkloadId workload, const protocol::Position& end);

 private:
  struct Kept {
    protocol::WorkloadId workload;
    uint64_t bytes;
    Prelude prelude;
  };

  std::mutex mutex_;
  std::deque<Kept> kept_;
  uint64_t bytes_ = 0;
};

}  // namespace ccr::host
