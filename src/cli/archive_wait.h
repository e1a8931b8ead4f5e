// How a command waits for a workload's archives, before it does away with log that they may lack. The calls
// block.
#pragma once

#include "cli/survey.h"

namespace ccr::cli {

// Until each can restore all that was released by `time`. Fails if that takes long.
Result<> await_archives(const Cluster& cluster, const protocol::Spec& spec, Time time);

// For a workload whose archives cannot be waited for, since its record is not known to be the last.
Result<> check_unarchived(const protocol::Record& record);

// If replaced witnesses take room because an archive is behind, its problem says where, and what frees that.
void name_kept_witnesses(WorkloadStatus& status, const std::vector<directory::HostInfo>& registered);

// Gets the last replies of a workload that is to be deleted into its archives. One thread calls it.
class LastReplies {
 public:
  explicit LastReplies(const Cluster& cluster) : cluster_(cluster) {}
  LastReplies(const LastReplies&) = delete;
  ~LastReplies();  // lets the workload serve again, if this has halted it and it is still there

  // Whether the archives have all that is released under this sealed record. If not, ask again with the next.
  Result<bool> store(const protocol::Record& record);

 private:
  const Cluster& cluster_;
  std::optional<protocol::Spec> halted_;
  std::optional<uint64_t> stored_in_;  // that halt, by its `successions_barred`
};

}  // namespace ccr::cli
