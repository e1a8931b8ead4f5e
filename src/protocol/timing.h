// Every timeout of the protocol. They decide when to act; no data depends on them.
#pragma once

#include "base/time.h"

namespace ccr::protocol {

inline constexpr Duration kHeartbeatInterval = 25ms;
// While the guest writes nothing. It must leave an answer time to come within the lease, for R9.
inline constexpr Duration kIdleHeartbeatInterval = 35ms;
// While entries are unacknowledged. The lease then survives a longer queue, or a few lost packets.
inline constexpr Duration kHurriedHeartbeatInterval = 5ms;
inline constexpr Duration kLease = 60ms;
inline constexpr Duration kLeaseOutwait = 66ms;  // allows for clocks that run at different rates

// While a workload rests.
inline constexpr Duration kRestInterval = 900ms;  // between its own heartbeats, or keepalives
inline constexpr Duration kBeatInterval = 35ms;   // between those of its processes
inline constexpr int kMissedBeats = 3;            // that end the rest
inline constexpr Duration kLastBeatsAge = (kMissedBeats + 1) * kBeatInterval;  // by then, at most
inline constexpr Duration kOverdueAfter = 150ms;  // a thread that is this late is named in the beats

// How long a silent primary lasts.
inline constexpr Duration kLongestStall = 105ms;     // beyond its usual gaps, if its whole host is silent too
inline constexpr Duration kAskWitnessAfter = 150ms;  // at the latest
inline constexpr Duration kTakeOverAfter = 200ms;    // if the witness hears nothing either
inline constexpr Duration kTakeOverAloneAfter = 750ms;  // a live primary has dropped its standby by then
inline constexpr Duration kRestoreAfter = 1500ms;       // unless the standby answers for itself

inline constexpr Duration kUsualDelay = 25ms;  // a busy machine adds this much to a message
inline constexpr Duration kStrainFor = 2s;     // one entry can fill such a queue again, without warning

// A few bytes may stand for minutes of work, so what a standby has yet to apply is bounded by its age too.
inline constexpr Duration kMaxApplyLag = 100ms;
inline constexpr Duration kFarBehindAfter = 500ms;

inline constexpr Duration kDropReplicaAfter = 500ms;
inline constexpr Duration kDropStarvedAfter = 2s;    // it answers, but entries are slow to cross a full link
inline constexpr Duration kDropStrainedAfter = 10s;  // the same, and that link is strained
inline constexpr Duration kDropRecruitAfter = 5s;    // while it delays nobody
inline constexpr Duration kReopenAfter = 100ms;
inline constexpr Duration kStuckAfter = 1s;    // a primary that cannot serve for this long invites a takeover
inline constexpr Duration kDeafAfter = 400ms;  // so does one that hears no replica
inline constexpr Duration kTooFarAfter = 20s;  // or gets no answer within the lease
inline constexpr Duration kOutOfReachAfter = 600ms;  // or no gateway, while one is looking for it
inline constexpr Duration kDiscardAfter = 3s;
inline constexpr Duration kSwitchoverWait = 2s;  // for a moment of `holding` to pass
inline constexpr Duration kSwitchoverLimit = 500ms;
inline constexpr Duration kSlowSwitchoverLimit = 4s;  // while a slow link still carries the last entries

inline constexpr Duration kGatewayKeepalive = 250ms;
inline constexpr Duration kGatewayAbsentAfter = 700ms;
inline constexpr Duration kRetireSilentAfter = 5s;
inline constexpr Duration kOutageAfter = 2s;  // without service. The guest then waits for every gateway (R7).

inline constexpr Duration kReachCheckInterval = 1s;  // of the links that only a failover needs
inline constexpr Duration kLookupInterval = 3s;
inline constexpr Duration kOutOfTouchAfter = 2s;  // time enough to miss a swap, and then a restore of etcd
inline constexpr Duration kSteadyGap =
    150ms;  // a primary that speaks less often has stopped using a copy (R11)
inline constexpr Duration kAskAfterWitnessInterval = 500ms;  // of the host of one that is silent
inline constexpr Duration kRetryInterval = 20ms;

}  // namespace ccr::protocol
