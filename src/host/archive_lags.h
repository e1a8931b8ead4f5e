// What archivers have told this host of the workloads whose primary or standby it has. Any thread may call.
#pragma once

#include <mutex>

#include "control/messages.h"

namespace ccr::archive {
struct ArchiverState;
}

namespace ccr::host {

class ArchiveLags {
 public:
  // The archiver made its report after `made`.
  void note(protocol::WorkloadId workload, const std::string& url, const archive::ArchiverState& state,
            Time made, Time now);
  // Of each archive that the record names, but for one through which it is handed over.
  std::vector<control::ArchiveReport> report(const protocol::Record& record, Time now);
  // The last entry that all of those are known to have.
  protocol::Index archived_through(const protocol::Record& record, Time now);

 private:
  struct Lag {
    Time used;
    std::optional<Time> safe_until;
    std::optional<Time> heard;
    std::optional<Time> heard_well;  // from an archiver with no problem
    std::string problem;
    std::string lacks;
    std::optional<uint64_t> conversion;
    std::pair<protocol::GenerationId, protocol::Index> end;
  };
  Lag& find(protocol::WorkloadId workload, const std::string& url, Time now);

  std::mutex mutex_;
  std::map<std::pair<protocol::WorkloadId, std::string>, Lag> lags_;
};

}  // namespace ccr::host
