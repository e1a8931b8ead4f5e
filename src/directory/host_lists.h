// This process's copy of etcd's lists of hosts: that of the fleet, and one for each rack. The Directory owns
// it, and any thread may call.
//
// A refresh asks for the newest entry that it has and all later ones, and for the count of all, in one
// linearizable read. If the count differs, some have gone, and it reads the list whole. A restore of etcd
// gives old revisions a new meaning. So it does the same unless that newest entry comes back as it was, or no
// connection has been opened since: none outlasts a restore.
#pragma once

#include <map>
#include <mutex>

#include "directory/nodes.h"
#include "directory/txn.h"

namespace ccr::directory {

class Etcd;

class HostLists {
 public:
  explicit HostLists(Etcd& etcd) : etcd_(etcd) {}

  void set_own_rack(std::string rack) { own_rack_ = std::move(rack); }

  // An empty name stands for the whole fleet.
  Result<std::vector<HostInfo>> read(const std::vector<std::string>& racks, Duration max_age);
  Result<std::vector<HostInfo>> read_nearby(Duration max_age);
  bool has_racks_nearby();

 private:
  struct List {
    std::map<std::string, std::optional<HostInfo>> entries;  // by key; nothing if it is unreadable
    KeyValue newest{};
    int64_t revision = 0;
    int64_t restored = 0;      // the revision of the mark of a restore
    uint64_t connections = 0;  // both from before it was read
    Time asked{};
  };
  using Lists = std::vector<std::shared_ptr<const List>>;

  // Callers that want the same racks take turns, and those that waited share the next one's outcome.
  struct Turns {
    std::mutex mutex;
    Time asked{};
    Result<Lists> outcome;
  };

  Result<Lists> current(const std::vector<std::string>& racks, Duration max_age);
  Result<Lists> refresh(const std::vector<std::string>& racks, Lists lists);
  Result<std::string> rack_after(const std::string& rack);

  Etcd& etcd_;
  std::string own_rack_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const List>> lists_;  // by rack
  std::map<std::vector<std::string>, std::weak_ptr<Turns>> turns_;
  std::vector<std::string> nearby_;  // racks, its own first
  Time nearby_until_{};
  std::mutex count_mutex_;
  Time counted_{};
};

bool is_marked_draining(const Range& marks, const std::string& host);

}  // namespace ccr::directory
