// What `ccr drain` must know of a host before it begins, and before it says that the host can be stopped.
#pragma once

#include "cli/survey.h"

namespace ccr::cli {

enum class Protection : uint8_t { kKept, kMayLackStandby };

// Those that the record names there, in the order in which they should leave. A bridge counts as a witness.
std::vector<protocol::Member> copies_on(const protocol::Record& record, const std::string& host);

// Whether it is a notary of that record, and another host could take its place.
bool can_give_up_seat(const protocol::Record& record, const std::vector<directory::HostInfo>& hosts,
                      const std::string& host);

// Fails unless other hosts have room for all that these records put on `host`, together, and says what they
// lack. A pure function.
Result<> check_room(std::vector<directory::HostInfo> hosts, std::vector<protocol::Record> records,
                    const std::string& host, Protection protection = Protection::kKept);
// Whether a drain may leave it so, and has nothing more to wait for.
bool lacks_only_standby(const WorkloadStatus& status);

struct Remains {
  std::string awaited;      // if not empty, why the host is still needed, though that may pass
  bool is_at_rest = false;  // and no copy is being made that could end that
  bool has_spares = false;
};

// Asks the host itself, since etcd knows neither a copy that is on its way nor a last resort. Fails if
// waiting cannot help. Blocks.
Result<Remains> find_remains(const Cluster& cluster, const std::string& host,
                             Protection protection = Protection::kKept);

}  // namespace ccr::cli
