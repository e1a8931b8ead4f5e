// Other sites' claims on workloads' archives, kept on this host's disk for every copy that it has or may get
// (A4). Any thread may call.
#pragma once

#include <mutex>

#include "archive/claim_ledger.h"
#include "host/chores.h"

namespace ccr::host {

class Copies;
struct Services;

class ArchiveClaims {
 public:
  explicit ArchiveClaims(Services& services) : services_(services) {}

  Result<> load();  // before the first copy

  // Returns all that it knows of that workload, once that is on its disk. The news counts even if this fails.
  Result<std::vector<archive::ClaimNews>> note(protocol::WorkloadId workload,
                                               const std::vector<archive::ClaimNews>& news,
                                               archive::ClaimLedger::Source source);
  Result<> trade_with(const protocol::Member& other, protocol::WorkloadId workload);  // blocks

  std::string halt_for(const protocol::Record& record);  // as in the ledger; it does not block

  void tell(Copies& copies, protocol::WorkloadId workload);  // each pauses or goes on, as soon as it can

  // Records the halt for a primary of this host, or tells the other members. It forgets deleted workloads.
  Chores::Chore pass_on(Copies& copies);

 private:
  std::vector<protocol::WorkloadId> workloads();
  std::vector<archive::ClaimNews> news_of(protocol::WorkloadId workload);
  void tend(protocol::WorkloadId workload, Copies& copies, bool may_ask_etcd);
  Result<> record_halt(const protocol::Spec& spec);
  void on_change();  // under the lock
  Result<> save();

  Services& services_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<bool> has_claims_ = false;  // that have not ended; it spares each copy's turn the lock
  std::atomic<bool> is_saved_ = true;
  std::mutex file_mutex_;  // before the other
  std::mutex mutex_;
  std::map<protocol::WorkloadId, archive::ClaimLedger> ledgers_;
  Time next_sweep_{};  // the chore's own
};

}  // namespace ccr::host
