// What archivers have last told this host of the workloads whose primary it has. Any thread may call.
#pragma once

#include <mutex>

#include "control/messages.h"

namespace ccr::archive {
struct ArchiverState;
}

namespace ccr::host {

class ArchiveLags {
 public:
  void note(protocol::WorkloadId workload, const std::string& url, const archive::ArchiverState& state,
            Time now);
  // Of each archive that the record names. A lag that nobody knows counts from the first such call.
  std::vector<control::ArchiveReport> report(const protocol::Record& record, Time now);

 private:
  struct Lag {
    Time safe_until;
    Time heard;
    Time used;
    std::string problem;
    std::optional<uint64_t> conversion{};
  };
  Lag& find(protocol::WorkloadId workload, const std::string& url, Time now);

  std::mutex mutex_;
  std::map<std::pair<protocol::WorkloadId, std::string>, Lag> lags_;
};

}  // namespace ccr::host
