// Requests to one host; server.h says what each does. Each call makes a link of its own and blocks, so any
// thread may call. An error's code is EHOSTUNREACH if the host did not answer, EKEYREJECTED if it has another
// secret, and 0 if it refused.
#pragma once

#include <stop_token>

#include "base/error.h"
#include "control/messages.h"
#include "control/upgrade.h"

namespace ccr::net {
class Security;
}

namespace ccr::control {

inline constexpr size_t kMaxProgramSize = 512 * kMiB;
inline constexpr protocol::WorkloadId kDrainingMark =
    0;  // for refresh(): the host's own, in place of a record

class Client {
 public:
  // `security` must outlive it. Once `stop` is requested, a call that waits for its answer hangs up.
  Client(const net::Security& security, std::string address, std::stop_token stop = {});

  // These two ship only what the host lacks.
  Result<> admit(const Admission& admission, ByteView program, ByteView files = {}) const;
  Result<UpgradeReport> upgrade(const Upgrade& upgrade, ByteView program, ByteView files) const;
  Result<HostReport> report(std::optional<protocol::WorkloadId> only = {}, Duration timeout = 2s) const;
  Result<Bytes> program(const std::string& hash) const;  // checked against the hash
  Result<CopyReport> salvage(protocol::CopyId copy, bool keep) const;
  Result<bool> has_lost(const protocol::Member& witness, Duration timeout = 2s) const;
  Result<> fence(protocol::CopyId copy, protocol::Term term) const;
  Result<> refresh(protocol::WorkloadId workload) const;
  Result<LogText> logs(protocol::WorkloadId workload, uint64_t offset) const;
  Result<> keep_log(protocol::WorkloadId workload, const LogText& log) const;
  Result<> withdraw(protocol::WorkloadId workload) const;
  // While the copies differ it chooses between them, so it then fails unless it may.
  Result<> switchover(protocol::WorkloadId workload, bool may_settle_dispute = false) const;
  Result<> replace(protocol::WorkloadId workload, protocol::Role role, const std::string& target,
                   protocol::CopyId leaving = 0) const;
  Result<> evict(protocol::WorkloadId workload, protocol::CopyId standby, const std::string& reason) const;
  Result<Verification> verify(protocol::WorkloadId workload, protocol::CopyId in_doubt = 0) const;
  Result<channel::FaultSample> faults(protocol::WorkloadId workload) const;
  Result<> signal(protocol::WorkloadId workload, uint32_t number, bool is_forced) const;
  Result<Bytes> guest_file(protocol::WorkloadId workload, const std::string& path) const;
  Result<Bytes> file_request(protocol::WorkloadId workload,
                             ByteView request) const;  // channel/file_request.h
  Result<uint64_t> digest(protocol::CopyId copy, uint64_t index) const;

 private:
  template <typename T>
  Result<T> ask(const nlohmann::json& request, Duration timeout, ByteView program = {},
                Bytes* received = nullptr, ByteView files = {}) const;

  const net::Security& security_;
  std::string address_;
  std::stop_token stop_;
};

}  // namespace ccr::control
