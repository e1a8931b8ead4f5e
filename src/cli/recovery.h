// Rule R11: what record to write for a workload, given what its copies say. A pure function.
#pragma once

#include "base/error.h"
#include "control/messages.h"

namespace ccr::cli {

struct Evidence {
  std::optional<protocol::Record> stored;  // what etcd has
  std::vector<control::CopyReport> copies;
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

// With `force` it is still kSafe wherever that is possible. Needs a stored record or a copy.
Result<Recovery> plan_recovery(const Evidence& evidence, bool force);

}  // namespace ccr::cli
