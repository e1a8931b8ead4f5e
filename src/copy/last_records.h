// The last record of each workload that a primary or standby on this host knew, kept on the host's disk. Once
// that copy is gone, it shows `ccr recover` how far the copy went without etcd (R11). Any thread may call.
#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <stop_token>

#include "base/file.h"
#include "directory/directory.h"

namespace ccr::copy {

class LastRecords {
 public:
  enum class Source : uint8_t { kAny, kThisProcess };

  explicit LastRecords(const Path& data) : folder_(data / "records") {}

  void load();                            // first; blocks
  void run(const std::stop_token& stop);  // saves what changes, until it can
  void sweep(directory::Directory& directory, const std::stop_token& stop);  // forgets deleted workloads

  void note(const protocol::Record& record);                                      // unless it has a later one
  void forget(protocol::WorkloadId workload, protocol::Term up_to = UINT64_MAX);  // unless it is later
  void await_saved(protocol::WorkloadId workload, Duration at_most);  // or that the disk has refused it
  std::optional<protocol::Record> last(protocol::WorkloadId workload, Source source);
  std::vector<protocol::Record> list();

 private:
  Result<> save(protocol::WorkloadId workload, const std::optional<protocol::Record>& record) const;
  std::optional<protocol::Record> find(protocol::WorkloadId workload) const;

  const Path folder_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<protocol::WorkloadId, protocol::Record> records_;
  std::set<protocol::WorkloadId> unsaved_;
  std::set<protocol::WorkloadId> loaded_;  // and not noted since
};

}  // namespace ccr::copy
