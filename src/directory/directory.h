// The cluster's records in etcd; docs/formats/etcd.md has the keys. Any thread may call. Every call blocks:
// usually for a few milliseconds, and for about two seconds before it fails.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/error.h"
#include "directory/config.h"
#include "directory/nodes.h"

namespace ccr::directory {

class Etcd;

struct WorkloadChanges {
  std::vector<protocol::Record> changed;      // new ones too
  std::vector<protocol::WorkloadId> removed;  // apply these first: a changed record may reuse the port
};

class Directory {
 public:
  // Checks the configuration, but does not contact etcd.
  static Result<std::unique_ptr<Directory>> open(const Config& config);
  ~Directory();

  // Linearizable. If the name now belongs to another id, this one is kDeleted or kMissing. In a process with
  // a Registration, it fails while etcd is full, so that a standby that could not take over does not count as
  // ready.
  Result<protocol::Lookup> lookup(const std::string& name, protocol::WorkloadId id);
  // Writes `record` if the stored one has that revision, the same id and a lower version. Won or lost, it
  // returns what is there afterwards. After an error the swap may still apply.
  Result<protocol::Lookup> swap(const protocol::Record& record, int64_t expected_revision);
  // Fails with EEXIST if the name or port is another workload's, or this id was removed. Repeating it is
  // harmless. After any other error it may still apply.
  Result<protocol::Lookup> create(const protocol::Record& record);
  // Leaves a tombstone even if there is no record yet, so that a create still under way fails.
  Result<> remove(const protocol::Spec& spec);
  // Never lowers it, and does nothing once the workload is removed.
  Result<> raise_floor(protocol::WorkloadId id, uint64_t generation, uint64_t progress);

  // These two leave Lookup::floor at 0.
  Result<std::optional<protocol::Lookup>> find(const std::string& name);
  Result<std::vector<protocol::Lookup>> list();   // by name
  Result<std::string> port_owner(uint16_t port);  // a name, or empty

  // Calls back on this thread until `stop`: once with every record as soon as etcd answers, even if there
  // are none, and then with what changed. Outlasts any failure of etcd. Only a tombstone removes a workload.
  void follow_workloads(const std::function<void(const WorkloadChanges&)>& callback,
                        const std::stop_token& stop);

  // Those whose Registration is alive, by name.
  Result<std::vector<HostInfo>> hosts(const std::string& rack = "");       // all, unless a rack is given
  Result<std::vector<HostInfo>> hosts_of(const protocol::Record& record);  // leaves `draining` false
  Result<std::vector<GatewayInfo>> gateways();
  Result<> set_draining(const std::string& host, bool draining);  // outlives the host's registration
  Result<bool> is_draining(const std::string& host);

  Result<> add_event(LoggedEvent event);  // kept for a week
  // The newest `limit`, oldest first; of one workload unless that is empty.
  Result<std::vector<LoggedEvent>> events(const std::string& workload, size_t limit);

  Etcd& etcd() { return *etcd_; }

 private:
  explicit Directory(std::unique_ptr<Etcd> etcd);
  std::unique_ptr<Etcd> etcd_;
};

}  // namespace ccr::directory
