// A host's answers to commands and to other hosts. Any thread may call, and most calls block.
#pragma once

#include "control/server.h"
#include "host/census.h"
#include "host/report_lapses.h"
#include "host/running_program.h"
#include "host/standby_checks.h"
#include "host/upgrade.h"
#include "host/witness_room.h"

namespace ccr::host {

class Requests final : public control::Handler {
 public:
  Requests(Services& services, Copies& copies, directory::HostInfo identity)
      : services_(services), copies_(copies), identity_(std::move(identity)) {}

  bool has_program(const std::string& hash) override;
  Result<> store_program(const std::string& hash, ByteView program) override;
  Result<Blob> program(const std::string& hash) override { return services_.programs.read(hash); }
  Result<> check_disk() override { return services_.disk_probe.await_answer(); }
  Result<control::CopyReport> salvage(protocol::CopyId copy, bool keep) override;
  Result<> fence(protocol::CopyId copy, protocol::Term term) override;
  Result<bool> has_lost(const protocol::Member& witness) override;
  Result<> admit(const control::Admission& admission, const std::function<bool()>& caller_gone) override;
  Result<control::HostReport> report(std::optional<protocol::WorkloadId> only) override {
    return checked_survey(only);
  }
  Result<> refresh(protocol::WorkloadId workload) override;
  Result<control::LogText> logs(protocol::WorkloadId workload, uint64_t offset) override;
  Result<> keep_log(protocol::WorkloadId workload, const control::LogText& log) override;
  Result<> withdraw(protocol::WorkloadId workload) override;
  Result<> switchover(protocol::WorkloadId workload, bool may_settle_dispute) override;
  Result<> replace(protocol::WorkloadId workload, protocol::Role role, const std::string& target,
                   protocol::CopyId leaving) override;
  // As replace, but not to a host that a replica has just left for being late.
  Result<> move_back(protocol::WorkloadId workload, protocol::Role role, const std::string& target);
  Result<> evict(protocol::WorkloadId workload, protocol::CopyId standby, const std::string& reason) override;
  Result<control::UpgradeReport> upgrade(const control::Upgrade& request,
                                         const std::function<bool()>& caller_gone) override {
    return host::upgrade(services_, copies_, request, caller_gone);
  }
  Result<control::Verification> verify(protocol::WorkloadId workload, protocol::CopyId in_doubt) override;
  Result<channel::FaultSample> faults(protocol::WorkloadId workload) override;
  Result<> signal(protocol::WorkloadId workload, uint32_t number, bool is_forced) override {
    return signal_program(CCR_TRY(find_primary(workload)), number, is_forced);
  }
  Result<Bytes> guest_file(protocol::WorkloadId workload, const std::string& path) override {
    return read_programs_file(CCR_TRY(find_primary(workload)), path);
  }
  Result<uint64_t> digest(protocol::CopyId copy, uint64_t index) override;

  // For the host's own ends. It fails while the copies differ, since a switchover then chooses between them.
  Result<> hand_primary_on(protocol::WorkloadId workload) { return switch_over_now(workload, false); }

  control::HostReport survey(std::optional<protocol::WorkloadId> only = {});
  // For others to read: it says `protected` only once both hosts have been found to reach etcd, and others
  // to have room for new witnesses.
  control::HostReport checked_survey(std::optional<protocol::WorkloadId> only = {});
  // These three wake no copy that has answered lately, except those of that workload.
  std::vector<std::shared_ptr<const control::CopyReport>> reports();
  std::vector<std::shared_ptr<const control::CopyReport>> primaries();
  directory::HostInfo describe_host(protocol::WorkloadId workload = 0);

 private:
  std::vector<control::UnusableCopy> unusable();
  control::HostReport gather(std::optional<protocol::WorkloadId> only);
  directory::HostInfo describe_host(const std::vector<Census::Row>& rows);
  Result<> switch_over_now(protocol::WorkloadId workload, bool may_settle_dispute);
  Result<CopyRef> find_primary(protocol::WorkloadId workload);
  Result<> with_primary(protocol::WorkloadId workload,
                        const std::function<Result<>(protocol::Primary&)>& action);

  Services& services_;
  Copies& copies_;
  Census census_{copies_};
  StandbyChecks standby_checks_{services_.notaries.links()};
  WitnessRoom witness_room_{services_, census_};
  ReportLapses lapses_;
  const directory::HostInfo identity_;
  std::mutex turn_mutex_;  // from counting resyncs until the next one counts
  std::mutex mutex_;
  copy::RecentRate link_rate_;
};

}  // namespace ccr::host
