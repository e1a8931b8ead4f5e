// The workloads that a gateway should serve, and which of them it does. One thread.
//
// etcd may go back or be out of reach, so ports follow its record only while that is later than the last
// sealed one that a copy has sent. Such a record may never be sealed, but the primary admits clients only by
// its own. So the sealed record's ports stay open beside it, until the primary has learnt of the change.
#pragma once

#include <map>

#include "directory/directory.h"
#include "gateway/reach.h"
#include "gateway/workload.h"

namespace ccr::gateway {

class Ports {
 public:
  // `bind` is a numeric address.
  Ports(const Surroundings& surroundings, std::string bind, Metrics& metrics);
  ~Ports() { clear(); }

  void clear();
  void apply(const directory::WorkloadChanges& changes);
  void set_draining(bool draining) { draining_ = draining; }
  void start_missing();  // tries each port that is not served yet, or closes those that are while it drains
  Reach reach(Time now) const;
  void describe(directory::GatewayInfo& info) const;  // fills in all that follows its id

  // For a handover. Clients are served while their unsent output is stored, which may take long.
  using EstateFiles = std::map<protocol::WorkloadId, std::shared_ptr<EstateFile>>;
  Result<EstateFiles> store_ahead(const std::function<Result<>()>& on_progress);
  std::vector<std::future<Result<Bequest>>> pause(const Workload::Verdict& verdict, const EstateFiles& files);
  Result<> inherit(Inheritance inheritance, const Workload::Verdict& verdict);

 private:
  struct Port {
    const protocol::Record& record() const {
      return sealed && rank_of(*sealed) >= rank_of(listed) ? *sealed : listed;
    }

    protocol::Record listed;
    std::optional<protocol::Record> sealed;
    std::shared_ptr<WorkloadCounters> counters;
    std::unique_ptr<Workload> workload;
    bool listens = false;
    std::map<uint16_t, uint16_t> open;  // as in GatewayInfo::ports; an inherited one maps to 0
    uint64_t refused = 0;               // clients, at the last look
    Time refuses_until{};
    std::string failure;  // why not
  };

  Port& note(const protocol::Record& record);
  void take_sealed_records();
  void open(Port& port);
  void follow_record(Port& port);
  protocol::Spec ports_to_serve(const Port& port, Time now) const;
  Result<> listen(Port& port, const net::Address& address);
  Result<uint64_t> store_round(const EstateFiles& files, const std::function<Result<>()>& on_progress);
  void publish_counters();

  const Surroundings& surroundings_;
  const std::string bind_;
  Metrics& metrics_;
  std::map<protocol::WorkloadId, Port> ports_;
  bool draining_ = false;
};

}  // namespace ccr::gateway
