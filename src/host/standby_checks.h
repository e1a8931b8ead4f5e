// Whether the hosts of this host's standbys can use etcd. They test that only when they are asked, so a
// report asks before it says `protected`. Any thread may call.
#pragma once

#include <condition_variable>
#include <set>

#include "notary/links.h"

namespace ccr::host {

inline constexpr Duration kReportLimit = 650ms;  // `ccr status` waits 750 ms

class StandbyChecks {
 public:
  explicit StandbyChecks(notary::Links& links) : links_(links) {}

  // Those of these addresses where no test of the last second has passed. It waits half a second for them, or
  // less if the report that was asked for at `asked` has taken long already.
  std::set<std::string> failing(std::set<std::string> addresses, Time asked = Clock::now());

 private:
  struct Check {
    Time asked{};
    Time passed{};  // when that one was asked for
  };
  struct Board {
    std::mutex mutex;
    std::condition_variable changed;
    std::map<std::string, Check> checks;
  };

  void ask(const std::string& address, Time now);

  notary::Links& links_;
  const std::shared_ptr<Board> board_ = std::make_shared<Board>();
};

}  // namespace ccr::host
