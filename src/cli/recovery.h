// Rule R11: what record to write for a workload, given what its copies say. A pure function.
#pragma once

#include <map>
#include <set>

#include "base/error.h"
#include "control/messages.h"

namespace ccr::cli {

struct Evidence {
  std::optional<protocol::Record> stored;  // what etcd has
  std::vector<control::CopyReport> copies;
  bool predates_restore = false;                           // `stored` does
  std::map<std::string, protocol::Record> last_records{};  // by host: what its primary or standby last knew
  std::set<std::string> silent{};                          // addresses that did not answer
  std::set<protocol::CopyId> stuck{};                      // and copies

  void add(const std::string& address, const Result<control::HostReport>& report,
           protocol::WorkloadId workload);
  const protocol::Record& newest_record() const;  // needs a stored record or a copy
};

struct Recovery {
  enum class Kind : uint8_t {
    kNotNeeded,  // its primary runs, under the record that etcd has
    kSafe,       // every released reply is in the replicas of `record`, or in its bridge
    kForced,     // replies may be lost, and clients are reset
  };
  Kind kind = Kind::kNotNeeded;
  protocol::Record record;
  std::string doubt;  // why it had to be forced
};

// With `force` it is still kSafe wherever that is possible. Needs a stored record or a copy. Where its
// copies have forked, force needs `side`, a host with a copy of the fork that is to go on.
Result<Recovery> plan_recovery(const Evidence& evidence, bool force, const std::string& side = "");

// Whether no primary can be running under a later record than the newest, whatever etcd has forgotten.
bool has_no_unknown_primary(const Evidence& evidence);

// Whether its guest has not run since its timer crashed it. Needs a stored record or a copy.
bool was_stopped_by_timer(const Evidence& evidence);

// Whether it looks deleted: it cannot go on safely, and the hosts of its primary and standby have forgotten
// it, as far as they answer.
bool is_forsaken(const Evidence& evidence);

}  // namespace ccr::cli
