// Which copy of a workload is out of place, and where it should go. Pure functions.
#pragma once

#include <set>

#include "control/ranking.h"

namespace ccr::control {

struct Move {
  protocol::Role role = protocol::Role::kPrimary;  // kPrimary: a switchover
  std::string target;                              // the host that gets that role

  bool operator==(const Move&) const = default;
};

// Who holds what. A swap that only raises the floor or renews the notaries leaves it as it was.
struct Layout {
  protocol::Term term = 0;
  std::vector<protocol::Member> replicas;

  static Layout of(const protocol::Record& record) { return {record.term, record.replicas}; }
  bool operator==(const Layout&) const = default;
};

// `hosts` need only hold those of the record. If this is false, next_move gives nothing.
bool is_out_of_place(const protocol::Record& record, const std::vector<directory::HostInfo>& hosts);

// Each move leaves a copy in a strictly better place, so none is ever undone by another. Gives nothing while
// there is no room, or while the hosts that have room are busy with resyncs. The standby goes to none of
// `out_of_reach`.
std::optional<Move> next_move(const protocol::Record& record, const std::vector<directory::HostInfo>& hosts,
                              const std::set<std::string>& out_of_reach, uint64_t seed);

// For a workload without a standby, if only its witness's host could take one.
std::optional<Move> make_way_for_standby(const protocol::Record& record,
                                         const std::vector<directory::HostInfo>& hosts, uint64_t seed);
// For one whose standby shares its host with the far witness, if no other host could take that.
std::optional<Move> make_way_for_witness(const protocol::Record& record,
                                         const std::vector<directory::HostInfo>& hosts, uint64_t seed);

}  // namespace ccr::control
