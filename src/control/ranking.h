// Which hosts could take a copy, best first. Pure functions.
#pragma once

#include "directory/nodes.h"

namespace ccr::control {

struct Need {
  protocol::Spec spec;
  protocol::Role role = protocol::Role::kPrimary;
  std::vector<std::string> avoid;          // names of hosts that hold its other copies
  std::string wanted;                      // if not empty, this host or none
  std::optional<protocol::Member> source;  // the witness that a primary is restored from
};

struct Ranking {
  std::vector<directory::HostInfo> hosts;
  std::string obstacles;  // why the others cannot, in one line
};

const std::string& preferred_host(const protocol::Spec& spec, protocol::Role role);  // or empty

// `seed` orders hosts that are nearly as good as each other, so that simultaneous choosers spread out.
Ranking rank_hosts(const std::vector<directory::HostInfo>& hosts, const Need& need, uint64_t seed);

}  // namespace ccr::control
