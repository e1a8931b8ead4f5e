// What a host's notary learns from etcd: that its host is being drained, and which workloads were deleted or
// recovered by force while it was away. Commands tell it at once, so it looks seldom. It also keeps etcd and
// the former notaries from forgetting a forced recovery that it knows of (N7). Any thread may call, and calls
// block.
#pragma once

#include "directory/own_drain.h"
#include "directory/routine.h"
#include "notary/client.h"
#include "notary/service.h"

namespace ccr::notary {

class Upkeep {
 public:
  // `drain_file` is as for an OwnDrain.
  Upkeep(Service& service, directory::Directory& directory, Client& client, Path drain_file = {})
      : service_(service),
        directory_(directory),
        client_(client),
        drain_(directory, service.self().host, std::move(drain_file)) {}

  void step(Time now);  // from one thread, about once a second
  Result<> check_draining();

 private:
  using HasHeard = std::shared_ptr<std::atomic<bool>>;  // set by the links' thread

  Result<> sweep(bool only_recovered);
  Result<> compare(protocol::WorkloadId workload, const protocol::NotaryEntry& entry);
  void tell_former_notaries();

  Service& service_;
  directory::Directory& directory_;
  Client& client_;
  std::mutex mutex_;  // so that an older reading of the mark cannot undo a newer one
  directory::OwnDrain drain_;
  Time next_telling_{};
  directory::Routine checks_{directory_.etcd(), 10s};
  directory::Routine sweeps_{directory_.etcd(), 1min};
  uint64_t swept_connections_ = 0;  // to etcd, that had been opened before the last sweep
  std::map<std::tuple<protocol::WorkloadId, protocol::GenerationId, protocol::DiskId>, HasHeard> former_;
};

}  // namespace ccr::notary
