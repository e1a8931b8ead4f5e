// What a primary reports of its workload (R9). Nothing here changes any state.
#pragma once

#include "protocol/replication/replica_set.h"

namespace ccr::protocol {

// Begins the reason of a workload that lacks nothing else. It may come and go for as long as the guest runs.
inline constexpr std::string_view kLongEpochReason = "the guest's epoch is very long or large: ";

// Begins the reason of one whose standby should be on another host.
inline constexpr std::string_view kMissedStandbyReason = "a gateway cannot reach standby ";

// These end the reason of one that lacks nothing else, and that no move can help.
inline constexpr std::string_view kNoThirdDiskReason = ", and no host with a third disk has room";
inline constexpr std::string_view kNoThirdRackReason = ", and no host in a third rack has room";
inline bool lacks_only_room(std::string_view reason) {
  return reason.ends_with(kNoThirdDiskReason) || reason.ends_with(kNoThirdRackReason);
}

inline constexpr std::string_view kPrimaryLacksEtcdReason =
    "the primary cannot use etcd: if a replica failed, replies would wait for a failover";

struct Status {
  enum class State : uint8_t { kHolding, kUnprotected, kProtected } state;
  std::string reason;
  bool in_sync = false;  // it is protected, but for a slow link, unequal copies, or a lack of disks
};

// The reasons that a primary's replicas give, at one moment. Ask in this order, until one answers.
struct Shortfalls {
  std::optional<std::string> why_holding() const;
  std::optional<std::string> why_unprotected() const;
  std::optional<std::string> why_one_disk() const;
  std::optional<std::string> why_slow() const;
  std::optional<std::string> why_unable_to_swap() const;
  std::optional<std::string> why_short_of_disks() const;
  std::optional<std::string> why_short_of_racks() const;

  const Context& context;
  const Followers& followers;
  const Release& release;
  const ReplicaSet& set;
  const Log& log;
  Time now;

 private:
  std::string describe_lack_of_disk() const;
  std::optional<std::string> describe_shared_disk() const;
  std::string describe_absence(Role role, std::string_view place, std::string_view cost) const;
  std::string awaited_arbiter() const;
};

std::string describe(const Member& replica, Readiness lack);

}  // namespace ccr::protocol
