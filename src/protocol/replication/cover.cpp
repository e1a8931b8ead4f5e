#include "protocol/replication/cover.h"

namespace ccr::protocol {

void Cover::add(const Member& replica, bool is_well, bool keeps_place) {
  const bool is_here = replica.host == primary_host;
  has_backer |= is_well && !is_here;
  if (replica.role == Role::kStandby) {
    if (is_here) return;  // a restore chose its host
    has_standby |= keeps_place;
    if (is_well || keeps_place) standby_host = replica.host;
    return;
  }
  // A recruit may share its host with a witness that has come back since.
  if (is_well) {
    if (disks == 0) disk_host = replica.host;
    if (disks == 0 || !shared->count_as_one(replica.host, disk_host)) ++disks;
    uses_own_disk |= is_here;
    has_outside_disk |= is_outside(replica.host);
  }
  if (keeps_place) {
    if (is_far(replica) && (far_host.empty() || !shared->count_as_one(primary_host, replica.host)))
      far_host = replica.host;
    if (witnesses == 0) witness_host = replica.host;
    if (witnesses == 0 || is_apart(replica.host)) ++witnesses;
    has_far_witness |= is_far(replica);
    if (!is_outside(replica.host)) return;
    if (outside_witnesses == 0) outside_host = replica.host;
    if (outside_witnesses == 0 || !shared->count_as_one(replica.host, outside_host)) ++outside_witnesses;
  }
}

bool Cover::has_enough_disks() const {
  const auto is_another = [&](std::string_view host) {
    return !host.empty() && !shared->count_as_one(host, disk_host);
  };
  return has_outside_disk && (disks > 1 || !needs_stopgap || std::ranges::any_of(stopgap_hosts, is_another));
}

bool Cover::is_better_second(const Member& witness) const {
  if (witness.role != Role::kWitness) return false;
  if (!survives_rack) return witness.host == primary_host && !uses_own_disk;
  return outside_witnesses < kWitnesses && is_outside(witness.host) &&
         !shared->count_as_one(witness.host, outside_host);
}

bool Cover::has_place_for(const Member& replica) const {
  if (replica.role == Role::kStandby) return !has_standby;
  if (lacks_witness()) return is_apart(replica.host);
  return !has_far_witness && is_far(replica);
}

}  // namespace ccr::protocol
