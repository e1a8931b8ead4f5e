// The end of what each workload's guest has written, here or on an earlier primary, for `ccr logs`. Any
// thread may call.
#pragma once

#include <map>
#include <mutex>

#include "control/messages.h"

namespace ccr::copy {

class GuestLogs {
 public:
  void add(const protocol::Spec& spec, std::string_view text);  // also writes it to the host's log
  control::LogText read(protocol::WorkloadId workload, uint64_t offset);
  void keep(protocol::WorkloadId workload, const control::LogText& log);  // as read on its primary's host
  uint64_t own_end(protocol::WorkloadId workload);  // 0 unless the guest has run here since the last keep
  void take_up(protocol::WorkloadId workload);      // it runs here now
  void forget(protocol::WorkloadId workload);

 private:
  struct Tail {
    std::string text;
    uint64_t offset = 0;
    bool is_own = true;
    std::map<uint64_t, int64_t> seconds{};  // as in LogText

    void append(std::string_view more);
    uint64_t end() const { return offset + text.size(); }
  };

  std::mutex mutex_;
  std::map<protocol::WorkloadId, Tail> tails_;
};

}  // namespace ccr::copy
