// A host's end of a control link. Give each link a thread: a handler may block, and many run at once.
#pragma once

#include <functional>

#include "base/error.h"
#include "control/messages.h"

namespace ccr::net {
class BlockingLink;
}

namespace ccr::control {

inline constexpr std::string_view kPurpose = "control";  // the "purpose" in such a link's hello

class Handler {
 public:
  virtual ~Handler() = default;

  // `hash` is 64 hex digits, and has been checked against the program.
  virtual bool has_program(const std::string& hash) = 0;
  virtual Result<> store_program(const std::string& hash, ByteView program) = 0;
  // The program is stored by now. `caller_gone` does not block, and lasts for the call.
  virtual Result<> admit(const Admission& admission, const std::function<bool()>& caller_gone) = 0;

  virtual Result<HostReport> report(std::optional<protocol::WorkloadId> only) = 0;
  virtual Result<> refresh(protocol::WorkloadId workload) = 0;  // look at etcd now
  // An offset that is no longer kept reads from the oldest that is.
  virtual Result<LogText> logs(protocol::WorkloadId workload, uint64_t offset) = 0;

  // To the primary's host. The first two may return as soon as the work has started.
  virtual Result<> switchover(protocol::WorkloadId workload) = 0;
  // Resyncs a new replica, on `target` unless that is empty, and swaps it for the recorded one.
  virtual Result<> replace(protocol::WorkloadId workload, protocol::Role role, const std::string& target) = 0;
  virtual Result<Verification> verify(protocol::WorkloadId workload) = 0;

  // From the primary's host to a replica's. The hash of that copy as of the entry `index`.
  virtual Result<uint64_t> digest(protocol::CopyId copy, uint64_t index) = 0;
};

// Answers requests until the link closes, idles or carries nonsense. The hello has been read already.
void serve(net::BlockingLink& link, Handler& handler);

}  // namespace ccr::control
