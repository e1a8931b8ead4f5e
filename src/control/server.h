// A host's end of a control link. Give each link a thread: a handler may block, and many run at once.
#pragma once

#include <functional>

#include "base/error.h"
#include "control/messages.h"
#include "control/upgrade.h"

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
  virtual Result<Blob> program(const std::string& hash) = 0;  // for a host whose own is bad
  virtual Result<> check_disk() { return {}; }  // fails soon if it has stalled, where the others would block
  // The program is stored by now. `caller_gone` does not block, and lasts for the call.
  virtual Result<> admit(const Admission& admission, const std::function<bool()>& caller_gone) = 0;

  virtual Result<HostReport> report(std::optional<protocol::WorkloadId> only) = 0;
  virtual Result<> refresh(protocol::WorkloadId workload) = 0;  // look at etcd now
  // An offset that is no longer kept reads from the oldest that is.
  virtual Result<LogText> logs(protocol::WorkloadId workload, uint64_t offset) = 0;
  virtual Result<> keep_log(protocol::WorkloadId workload, const LogText& log) = 0;  // from its primary
  // Describes the latest whole epoch of an unusable witness. With `keep` that becomes a spare copy.
  virtual Result<CopyReport> salvage(protocol::CopyId copy, bool keep) = 0;
  // Whether this is that witness's host, and its folder is gone, damaged, or on a disk that has failed (W5).
  virtual Result<bool> has_lost(const protocol::Member& witness) = 0;
  virtual Result<> fence(protocol::CopyId copy, protocol::Term term) = 0;  // as Node::fence

  // To the primary's host. The first two may return as soon as the work has started.
  virtual Result<> switchover(protocol::WorkloadId workload, bool may_settle_dispute) = 0;
  // Holds the output of a workload that has served no client, for good. Fails for any other.
  virtual Result<> withdraw(protocol::WorkloadId workload) = 0;
  // Resyncs a new replica, on `target` unless that is empty, and swaps it for `leaving`, or for that role's
  // if that is 0.
  virtual Result<> replace(protocol::WorkloadId workload, protocol::Role role, const std::string& target,
                           protocol::CopyId leaving) = 0;
  virtual Result<> evict(protocol::WorkloadId workload, protocol::CopyId standby,
                         const std::string& reason) = 0;  // as Primary::evict
  virtual Result<UpgradeReport> upgrade(const Upgrade& upgrade, const std::function<bool()>& caller_gone) = 0;
  // `in_doubt` is the replica that asks because it has failed a check, or 0 for an operator.
  virtual Result<Verification> verify(protocol::WorkloadId workload, protocol::CopyId in_doubt) = 0;
  virtual Result<channel::FaultSample> faults(protocol::WorkloadId workload) = 0;
  // These two are for a program with a `main`, and return once the epoch in which it took them is released.
  virtual Result<> signal(protocol::WorkloadId workload, uint32_t number, bool is_forced) = 0;
  virtual Result<Bytes> guest_file(protocol::WorkloadId workload, const std::string& path) = 0;

  // From the primary's host to a replica's. The hash of that copy as of the entry `index`.
  virtual Result<uint64_t> digest(protocol::CopyId copy, uint64_t index) = 0;
};

// Answers requests until the link closes, idles or carries nonsense. The hello has been read already.
void serve(net::BlockingLink& link, Handler& handler);

}  // namespace ccr::control
