// The end of what each workload's guest has written on this host, for `ccr logs`. Any thread may call.
#pragma once

#include <map>
#include <mutex>

#include "control/messages.h"

namespace ccr::host {

class GuestLogs {
 public:
  void add(const protocol::Spec& spec, std::string_view text);  // also writes it to the host's log
  control::LogText read(protocol::WorkloadId workload, uint64_t offset);
  void forget(protocol::WorkloadId workload);

 private:
  struct Tail {
    std::string text;
    uint64_t offset = 0;
  };

  std::mutex mutex_;
  std::map<protocol::WorkloadId, Tail> tails_;
};

}  // namespace ccr::host
