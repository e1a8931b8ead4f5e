// Brings back a workload whose only witness in sync was lost in a power cut. Its replies are then in stopgap
// logs, and only the safe plan of `ccr recover` lays those on an older witness (W6). That witness's host runs
// the plan. One thread calls this, and it blocks.
#pragma once

#include "host/requests.h"

namespace ccr::host {

class StrandedWitnesses {
 public:
  static constexpr Duration kLookInterval = 2s;

  StrandedWitnesses(Services& services, Copies& copies, Requests& requests)
      : services_(services), copies_(copies), requests_(requests) {}

  void step(const std::stop_token& stop);

 private:
  struct Wait {
    Time until;
    int tries = 0;
  };

  bool is_stranded(const control::CopyReport& copy);

  Services& services_;
  Copies& copies_;
  Requests& requests_;
  std::map<protocol::CopyId, Wait> waits_;
};

}  // namespace ccr::host
