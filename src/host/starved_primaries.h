// Hands a primary that this host starves of CPU to its standby, if a better host has room for it. Homing
// takes it on from there. One thread calls it, about once a second. It blocks on etcd and on other hosts.
#pragma once

#include "control/starvation.h"
#include "host/requests.h"

namespace ccr::host {

class StarvedPrimaries {
 public:
  StarvedPrimaries(Services& services, Requests& requests) : services_(services), requests_(requests) {}

  void step(Time now);  // moves at most one

 private:
  enum class Cause : uint8_t { kBacklog, kSteal };
  struct Spell {
    std::vector<protocol::Record> primaries;
    Time calm{};  // when there was none, or one had just left
    Time next_look{};
  };

  void watch();
  bool look(Spell& spell, Cause cause, Time now);  // true if one moves
  Result<> move(const protocol::Record& record, Cause cause);
  std::vector<control::Cores> ask_peers(std::vector<directory::HostInfo> hosts,
                                        protocol::WorkloadId workload);
  std::optional<directory::HostInfo> if_it_will_do(const std::string& address, protocol::WorkloadId workload);

  Services& services_;
  Requests& requests_;
  std::map<protocol::CopyId, control::Starvation> watches_;
  Spell starved_;
  Spell stolen_from_;
  Time avoided_until_{};
};

}  // namespace ccr::host
