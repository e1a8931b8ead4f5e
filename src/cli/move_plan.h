// The moves that bring a workload's copies to given hosts. Each fills a new replica before it drops the old,
// or is a switchover. Pure functions.
#pragma once

#include "control/moves.h"

namespace ccr::cli {

inline constexpr std::array kRoles{protocol::Role::kPrimary, protocol::Role::kStandby,
                                   protocol::Role::kWitness};

// Hosts' names. In one that is wanted, an empty name means any host.
struct Placement {
  std::string primary;
  std::string standby;
  std::string witness;  // the far one

  static Placement of(const protocol::Record& record);
  // Of two witnesses outside the rack, either may count as the far one.
  static Placement of(const protocol::Record& record, const Placement& wanted);
  static Placement named_by(const protocol::Spec& spec);
  std::string& operator[](protocol::Role role) { return this->*field(role); }
  const std::string& operator[](protocol::Role role) const { return this->*field(role); }
  bool has(const std::string& host) const { return host == primary || host == standby || host == witness; }
  bool satisfies(const Placement& wanted) const;
  bool operator==(const Placement&) const = default;

 private:
  static std::string Placement::* field(protocol::Role role);
};

// In their order. Fails if a host lacks its role or room, or a copy that is in the way has nowhere to go.
// After a switchover the new primary chooses its standby, so plan again after each move.
Result<std::vector<control::Move>> plan_moves(const protocol::Spec& spec, Placement now, Placement wanted,
                                              std::vector<directory::HostInfo> hosts);

}  // namespace ccr::cli
