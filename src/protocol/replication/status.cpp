#include "protocol/replication/status.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kLongestLag = 300ms;

std::string_view describe(Readiness lack) {
  if (lack == Readiness::kNoEtcd)
    return "cannot use etcd: a failover would wait for the witness, or for etcd";
  if (lack == Readiness::kNoWitness) return "cannot reach the witness: a failover would be slow";
  if (lack == Readiness::kNoNotaries)
    return "reaches too few notaries besides the primary's host: a failover would wait for them";
  if (lack == Readiness::kStalling) return "has been stalling: a failover would be slow";
  if (lack == Readiness::kHasStalled) return "has been stalling for long: a failover would be slow";
  if (lack == Readiness::kDiskFull) return "has a full disk: a failover would wait for a new witness";
  if (lack == Readiness::kNoAddress)
    return "cannot serve the address: see its --client-device and LimitNOFILE";
  if (lack == Readiness::kNoLog) return "cannot keep a stopgap log: a failover would wait for a new witness";
  if (lack == Readiness::kBehind) return "is behind in applying epochs: a failover would be slow";
  return "is not ready to run: a failover would be slow";
}

std::optional<std::string> if_any(std::string reason) {
  return reason.empty() ? std::nullopt : std::optional(std::move(reason));
}

}  // namespace

std::string describe(const Member& replica, Readiness lack) {
  return fmt::format("{} {}", describe(replica), describe(lack));
}

std::string Shortfalls::awaited_arbiter() const {
  const std::vector<std::string> hosts = context.keeper.awaited();
  if (!hosts.empty()) return fmt::format("the notaries on {}", fmt::join(hosts, ", "));
  return context.keeper.is_failing() ? "etcd" : "";
}

std::string Shortfalls::describe_lack_of_disk() const {
  std::vector<std::string> lacks;
  for (const Follower& one : followers) {
    if (!one.is_named() || one.member().role != Role::kWitness) continue;
    if (const std::optional<Failure> failure = followers.failure(one, now))
      lacks.push_back(fmt::format("{} has failed ({})", describe(one.member()), failure->reason));
  }
  const bool survives_rack = context.record().spec.survives_rack;
  if (lacks.empty()) lacks.emplace_back(survives_rack ? "there is no such witness" : "there is no witness");
  const std::string arbiter = awaited_arbiter();
  return fmt::format("no disk {}can keep replies: {}{}{}", survives_rack ? "outside the rack " : "",
                     fmt::join(lacks, ", and "), arbiter.empty() ? "" : "; waiting for " + arbiter,
                     set.describe_repair());
}

std::optional<std::string> Shortfalls::describe_shared_disk() const {
  for (const Follower& one : followers) {
    if (!one.recorded || one.member().role != Role::kWitness || followers.failure(one, now)) continue;
    const SharedDisks::Group others = context.environment.shared_disks().beside(one.member().host);
    if (others.empty()) continue;
    return fmt::format("{} shares its disk with {}{}", describe(one.member()), *others.begin(),
                       others.size() > 1 ? fmt::format(" and {} more", others.size() - 1) : "");
  }
  return std::nullopt;
}

std::optional<std::string> Shortfalls::why_holding() const {
  if (!followers.has_disk(now) && followers.has_backer(now)) return describe_lack_of_disk();
  const auto waiting_for = [&](const std::string& whom) {
    const std::string arbiter = awaited_arbiter();
    return "waiting for " + whom + (arbiter.empty() ? "" : ", and for " + arbiter) + set.describe_repair();
  };
  // A failed standby stays in sync until two disks can do without it, and its return would not hasten that.
  const bool needs_witness = followers.lacks_second_disk() && followers.has_backer(now);
  const auto is_beside_the_point = [&](const Follower& one) {
    return needs_witness && one.member().role == Role::kStandby &&
           (set.second_disk().lacks_second_image() || followers.is_lost(one, now));
  };
  for (const Follower& one : followers) {
    if (is_beside_the_point(one)) continue;
    if (one.awaited() && (!one.within_lease(now) || now - one.progressed() >= kDropReplicaAfter / 2))
      return waiting_for(describe(one.member()));
  }
  if (const auto sharing = followers.lacks_second_disk() ? describe_shared_disk() : std::nullopt)
    return waiting_for("a second disk, since " + *sharing);
  if (const Follower* witness = release.restarted_witness())
    return waiting_for(fmt::format("a record of the restart of {}", describe(witness->member())));
  if (!release.releasable(now)) return "no replica on another host is in sync" + set.describe_repair();
  if (followers.has_backer(now) && !followers.can_release(now)) {
    const auto failed = std::ranges::find_if(followers, &Follower::has_failed_stopgap);
    return waiting_for(failed == followers.end()
                           ? "a second disk"
                           : fmt::format("a second disk, since the log of {} is full, broken or slow",
                                         describe(failed->member())));
  }
  if (release.notes().wait(now) < kDropReplicaAfter / 2) return std::nullopt;
  return fmt::format("only one witness is in sync: waiting for the notaries on {}{}",
                     fmt::join(release.notes().missing(), ", "), set.describe_repair());
}

std::string Shortfalls::describe_absence(Role role, std::string_view place, std::string_view cost) const {
  std::vector<std::string> lags;
  for (const Laggard& one : set.laggards(now)) {
    if (one.member.role == role) lags.push_back(fmt::format("{} lags: {}", one.member.host, one.reason));
  }
  const std::string cause =
      lags.empty() ? set.describe_loss(role) : fmt::format(" ({})", fmt::join(lags, "; "));
  return fmt::format("no {}{}: {}{}", place, cause, cost, set.describe_repair());
}

std::optional<std::string> Shortfalls::why_unprotected() const {
  const auto protects = [&](const Follower* one) {
    return one != nullptr && !one->leaving && followers.has_own_host(*one);
  };
  const Follower* standby = followers.recorded(Role::kStandby);
  if (!protects(standby))
    return describe_absence(Role::kStandby, "standby",
                            "a failover would pause while the witness's image is read");
  if (!protects(followers.recorded(Role::kWitness)))
    return describe_absence(Role::kWitness, "witness",
                            "a failover would hold replies until a new replica is filled");
  if (standby->is_missed_by_gateway(now)) {
    return fmt::format("{}{}: a failover would cut off its clients", kMissedStandbyReason,
                       standby->member().host);
  }
  const Follower* witness = followers.recorded(Role::kWitness);
  const bool witness_is_unfit = witness->readiness() == Readiness::kStalling ||
                                witness->readiness() == Readiness::kHasStalled ||
                                witness->readiness() == Readiness::kDiskFull;
  const Follower* unready = !standby->ready() ? standby : witness_is_unfit ? witness : nullptr;
  if (unready != nullptr) return describe(unready->member(), unready->readiness());
  return if_any(standby->paths().why_blocked(context.record(), now));
}

std::optional<std::string> Shortfalls::why_one_disk() const {
  const auto stays = [](const Follower& one) {
    return one.recorded && !one.leaving && one.member().role == Role::kWitness;
  };
  if (std::ranges::count_if(followers, stays) < 2)
    return describe_absence(Role::kWitness, "second witness", "only one disk has a current copy");
  // While the workload is idle, no entry fails on such a disk.
  for (const Follower& one : followers) {
    const bool is_full = one.readiness() == Readiness::kDiskFull;
    if (!stays(one) || !(is_full || one.hardly_runs(now))) continue;
    return fmt::format("{} {}: only one disk can keep replies", describe(one.member()),
                       is_full ? "has a full disk" : "has been stalling");
  }
  return std::nullopt;
}

std::optional<std::string> Shortfalls::why_slow() const {
  const Follower* standby = followers.recorded(Role::kStandby);
  // A successor releases nothing until the witness has all that the standby has.
  const auto lags = [&](const Follower& one) {
    const auto lacked = static_cast<double>(log.bytes_between(one.held(), standby->held()));
    return one.gauge().is_full(now) && lacked > one.allowance().drain_rate() * to_seconds(kLongestLag);
  };
  for (const Follower* one : {standby, followers.recorded(Role::kWitness)}) {
    if (one->gauge().is_strained() || one->has_slow_link() || lags(*one)) {
      // From here the two look alike, and a host owns up only to stalls that have added up.
      return fmt::format("the link to {} is full, or that host stalls: a failover would be slow",
                         describe(one->member()));
    }
  }
  if (standby->readiness() == Readiness::kNoLog) return describe(standby->member(), Readiness::kNoLog);
  return if_any(standby->paths().why_thin(context.record(), now));
}

// To go on without a replica takes a swap, which its host would not sign.
std::optional<std::string> Shortfalls::why_unable_to_swap() const {
  for (const Member& replica : context.record().replicas) {
    if (replica.host == context.self.host || context.keeper.panel().has_quorum_without(replica.host))
      continue;
    return fmt::format(
        "the primary reaches too few notaries besides {}: if that failed, replies would wait for them",
        replica.host);
  }
  return context.keeper.is_cut_off(now) ? std::optional<std::string>(kPrimaryLacksEtcdReason) : std::nullopt;
}

std::optional<std::string> Shortfalls::why_short_of_disks() const {
  const std::optional<std::string> host = set.second_disk().indispensable_host(context.record());
  if (!host) return std::nullopt;
  return fmt::format("its other copies share a disk: if {} failed, replies would wait for a new witness{}",
                     *host, set.has_no_fitter_host() ? kNoThirdDiskReason : "");
}

// Where two are, one is outside the standby's rack too.
std::optional<std::string> Shortfalls::why_short_of_racks() const {
  if (!context.record().spec.survives_rack) return std::nullopt;
  Cover cover(context.record(), context.environment.shared_disks());
  const std::vector<Member> witnesses = context.record().witnesses();  // the cover keeps views of them
  for (const Member& witness : witnesses) cover.add(witness);
  if (cover.outside_witnesses == kWitnesses) return std::nullopt;
  return fmt::format("only one other rack has a witness: if {} failed, replies would wait for a new one{}",
                     cover.outside_host,
                     set.has_no_third_rack() ? kNoThirdRackReason : set.describe_repair());
}

}  // namespace ccr::protocol
