// The records that a Follower has seen in etcd, and how they differ from what it last announced. One thread
// uses it. Keys are those under keys::kWorkloads.
#pragma once

#include <map>

#include "directory/directory.h"
#include "directory/txn.h"

namespace ccr::directory {

class RecordView {
 public:
  void put(const KeyValue& entry);
  void put_unread(const KeyValue& entry);  // another rack's, which is only counted
  void erase(const std::string& key);
  void keep_only(const Range& all);
  void ask_again_about_vanished();  // deleting a workload whose record etcd has lost changes no record
  Result<WorkloadChanges> take_changes(Etcd& etcd);

  bool has_seen(const KeyValue& entry) const;  // that write, or a later one
  int64_t size() const { return std::ssize(stored_); }

 private:
  struct Stored {
    protocol::WorkloadId id = 0;  // 0 if it is unreadable, or unread
    uint64_t digest = 0;
    int64_t revision = 0;
  };

  Result<std::vector<protocol::WorkloadId>> find_deleted(Etcd& etcd) const;

  std::map<std::string, Stored> stored_;  // both by key
  std::map<std::string, protocol::Record> changed_;
  std::map<protocol::WorkloadId, bool> vanished_;  // and whether etcd has yet to be asked why
};

}  // namespace ccr::directory
