// The workloads that a gateway should serve, and which of them it does. One thread.
#pragma once

#include <map>

#include "directory/directory.h"
#include "gateway/workload.h"

namespace ccr::gateway {

class Ports {
 public:
  // `bind` is a numeric address.
  Ports(const Surroundings& surroundings, std::string bind, Metrics& metrics);
  ~Ports();

  void apply(const directory::WorkloadChanges& changes);
  void start_missing();                               // tries each port that is not served yet
  void describe(directory::GatewayInfo& info) const;  // fills in `serving` and `failures`

 private:
  struct Port {
    protocol::Record record;
    std::shared_ptr<WorkloadCounters> counters;
    std::unique_ptr<Workload> workload;
    std::string failure;  // why there is no workload
  };

  void start(Port& port);
  void publish_counters();

  const Surroundings& surroundings_;
  const std::string bind_;
  Metrics& metrics_;
  std::map<protocol::WorkloadId, Port> ports_;
};

}  // namespace ccr::gateway
