// Looks for a host that the gateways reach, for each primary here that a running gateway serves and none
// reaches. It moves the standby from host to host. A gateway that finds it says so, and it then takes over.
// It does the same for a standby that a gateway of its primary cannot reach, as after such a takeover.
// One thread calls it, about once a second. It blocks on etcd, and on the copies' threads.
#pragma once

#include <set>

#include "host/requests.h"

namespace ccr::host {

class Outreach {
 public:
  Outreach(Services& services, Requests& requests) : services_(services), requests_(requests) {}

  void step(Time now);  // begins at most one move
  // The hosts that its standby has left because a gateway missed them. Only a standby could show a mended
  // path.
  std::set<std::string> out_of_reach(protocol::WorkloadId id) const;

 private:
  struct Search {
    Time next_move;
    bool has_gateways = false;  // so only the standby is out of reach
    Time last_needed{};
    bool was_served = false;  // at the last look
    size_t moves = 0;
    std::vector<std::string> tried{};
  };

  struct Missed {
    std::set<std::string> hosts;
    Time last_led{};  // its primary was here
  };

  Result<bool> move(const protocol::Record& record, Search& search, Time now);  // true if it began one

  Services& services_;
  Requests& requests_;
  std::map<protocol::WorkloadId, Search> searches_;
  std::map<protocol::WorkloadId, Missed> missed_;
  Time next_look_{};
};

}  // namespace ccr::host
