// What some replicas give a primary together, and which of its places they leave vacant. The places are the
// standby's, the far witness's on a third host, and under notaries a second witness's, best on its own host.
// A workload that is to survive a rack needs a witness outside the primary's, and is best with both outside
// (W7).
#pragma once

#include <array>

#include "protocol/record/record.h"
#include "protocol/replication/shared_disks.h"

namespace ccr::protocol {

inline constexpr size_t kWitnesses = 2;

struct Cover {
  Cover(const Record& record, const SharedDisks& disks_shared)
      : shared(&disks_shared), primary_host(record.primary.host), survives_rack(record.spec.survives_rack) {}

  // Standbys first. One that is well may have to give way, and one that is not may keep its place for a
  // while.
  void add(const Member& replica, bool is_well = true, bool keeps_place = true);

  bool has_enough_disks() const;
  bool lets_output_flow() const { return has_enough_disks() && has_backer; }
  bool lacks_witness() const { return witnesses < kWitnesses; }
  bool has_vacancy() const { return !has_standby || !has_far_witness || lacks_witness(); }
  bool has_place_for(const Member& replica) const;
  bool could_move_home() const {
    return !survives_rack && !has_vacancy() && !uses_own_disk &&
           !shared->count_as_one(primary_host, far_host);
  }
  bool could_move_out() const { return survives_rack && !has_vacancy() && outside_witnesses < kWitnesses; }
  bool is_better_second(const Member& witness) const;  // than the one that it has
  bool is_outside(std::string_view host) const {
    return !survives_rack || shared->are_in_two_racks(host, primary_host);
  }
  bool is_apart(std::string_view host) const { return !shared->count_as_one(host, witness_host); }
  bool is_far(const Member& witness) const {
    return witness.host != primary_host && witness.host != standby_host && is_outside(witness.host);
  }

  const SharedDisks* shared;
  std::string_view primary_host;
  bool survives_rack;
  // A lone witness needs one of these on another host, which keeps a stopgap log (W6).
  bool needs_stopgap = false;
  std::array<std::string_view, 2> stopgap_hosts;

  // Of those that are well.
  size_t disks = 0;
  std::string_view disk_host;  // of the first
  bool has_backer = false;     // on another host
  bool uses_own_disk = false;
  bool has_outside_disk = false;

  // Of those that keep their places.
  bool has_standby = false;
  bool has_far_witness = false;
  size_t witnesses = 0;  // one that shares the first one's disk has no place
  size_t outside_witnesses = 0;
  std::string_view outside_host;  // of the first
  std::string_view far_host;
  std::string_view witness_host;  // of the first

  std::string_view standby_host;  // of either kind
};

}  // namespace ccr::protocol
