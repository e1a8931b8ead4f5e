// When a primary is starved of CPU, and whether another host would do better. Pure; one thread.
#pragma once

#include "control/messages.h"

namespace ccr::control {

// One primary's. A burst is over too soon to count, and a guest that is slow by itself waits for no core.
class Starvation {
 public:
  void add(const PrimaryReport& report, const Cores& cores);  // about once a second
  bool lasts() const;
  // It keeps up, but its hypervisor takes so much that most replies wait for a core.
  bool is_stolen_from() const;

 private:
  int seconds_ = 0;         // in which it was starved, less the others
  int stolen_seconds_ = 0;  // in a row
};

// Whether most of those hosts, which run primaries too, lose far less to their hypervisors. An idle host
// shows nothing, since little is stolen from it.
bool is_stolen_from_alone(const Cores& here, const std::vector<Cores>& peers);

// By a margin that two hosts on one machine never show.
bool has_more_cpu(const Cores& there, const Cores& here);

// Whether a primary may run there for the seconds that it takes to go on to a host with more CPU.
bool can_pass_through(const Cores& there, const Cores& here);

// So many of the hosts that run primaries are short that the cause must be the load.
bool is_shortage_common(const std::vector<directory::HostInfo>& hosts);

// The few hosts to which a primary would most likely go on from a host that is not meant for it.
std::vector<directory::HostInfo> likely_homes(const protocol::Record& record,
                                              const std::vector<directory::HostInfo>& hosts, uint64_t seed);

}  // namespace ccr::control
