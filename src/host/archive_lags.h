// What archivers have last told this host of the workloads whose primary it has. Any thread may call.
#pragma once

#include <mutex>

#include "control/messages.h"

namespace ccr::host {

class ArchiveLags {
 public:
  // An archiver that has never caught up knows no lag.
  void note(protocol::WorkloadId workload, const std::string& url, std::optional<Duration> lag,
            std::string problem, Time now);
  // Of each archive that the record names. A lag that nobody knows counts from the first such call.
  std::vector<control::ArchiveReport> report(const protocol::Record& record, Time now);

 private:
  struct Lag {
    Time safe_until;
    Time heard;
    Time used;
    std::string problem;
  };
  Lag& find(protocol::WorkloadId workload, const std::string& url, Time now);

  std::mutex mutex_;
  std::map<std::pair<protocol::WorkloadId, std::string>, Lag> lags_;
};

}  // namespace ccr::host
