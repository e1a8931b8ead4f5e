// Which hosts share a disk, as the listings of hosts have shown it over time. No I/O. A host's Roster owns
// one, and host::KnownDisks keeps it in a file.
//
// That two hosts share a disk is believed at once, and kept while either is away. That they do not is
// believed only of hosts that have just answered: an entry in etcd can outlast its machine's reboot, and then
// names the same disk by another boot.
#pragma once

#include "directory/nodes.h"

namespace ccr::directory {

class DiskMap {
 public:
  using Group = protocol::SharedDisks::Group;

  explicit DiskMap(DiskVariety variety = DiskVariety::kOne, std::vector<Group> groups = {})
      : variety_(variety), groups_(std::move(groups)) {}

  // The hosts whose answers would teach it more than the listing alone does. Usually there are none.
  std::vector<HostInfo> hosts_to_ask(const std::vector<HostInfo>& listed) const;
  void learn(const std::vector<HostInfo>& listed, const std::vector<HostInfo>& answered);
  // A second disk that is listed counts for so long, even if its host has not answered.
  protocol::SharedDisks shared_disks(const std::vector<HostInfo>& listed) const;

  DiskVariety variety() const { return variety_; }  // it never falls
  const std::vector<Group>& groups() const { return groups_; }
  bool operator==(const DiskMap&) const = default;

 private:
  DiskVariety variety_with(const std::vector<HostInfo>& hosts) const;

  DiskVariety variety_;
  std::vector<Group> groups_;
};

// By that listing alone, and through loop devices. It is for reports.
protocol::SharedDisks shared_disks(const std::vector<HostInfo>& listed);

}  // namespace ccr::directory
