// Which of a host's primaries may begin a repair now. After a host's death hundreds may want one, and each
// costs a guest, a store and several links, on cores that the takeovers need first. A repair for which
// replies wait does not ask. Any thread may call.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "protocol/record/record.h"

namespace ccr::copy {

class RepairTurns {
 public:
  static constexpr size_t kAtOnce = 2;
  // The copying that follows is paced by links and disks, and a host that does not answer must delay nobody.
  static constexpr Duration kLongestTurn = 250ms;

  // At each step of a copy here that is taking over, until it releases. The more do so together, the longer
  // they count as under way afterwards, since other hosts then have as many.
  void on_takeover(protocol::CopyId copy, Time now);
  bool has_crowd(Time now);  // of takeovers, so other work should wait; that is so for 3 s at most
  // The fewer replicas it has that are well, the sooner. It loses its place unless it keeps asking.
  bool ask(protocol::CopyId primary, size_t replicas, Time now);
  void end(protocol::CopyId primary);

 private:
  struct Waiter {
    Time since{};
    Time asked{};
    Time due{};  // the earliest goes first
  };

  std::mutex mutex_;
  std::map<protocol::CopyId, Waiter> waiting_;
  std::map<protocol::CopyId, Time> running_;  // since when
  std::set<protocol::CopyId> takeovers_;      // since there last were none
  Time takeovers_began_{};
  Time takeovers_end_{};
};

}  // namespace ccr::copy
