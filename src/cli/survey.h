// Asks hosts how workloads are doing. Blocks; any thread may call.
#pragma once

#include <map>
#include <set>

#include "cli/cluster.h"
#include "cli/evidence.h"
#include "protocol/replication/status.h"

namespace ccr::cli {

enum class Survival : uint8_t { kNothing, kHost, kRack };

struct WorkloadStatus {
  protocol::Record record;
  control::PrimaryReport report;  // if no primary reports: `down`, why, and the record's replicas
  uint64_t epoch = 0;
  std::vector<std::string> unusable;       // a line on each of its files that a host keeps, but cannot use
  bool is_unknown = false;                 // only `ccr status` says so, in place of `down`
  std::vector<std::string> awaited{};      // the hosts without which it cannot go on
  std::vector<std::string> unserved{};     // what keeps clients from a primary that runs
  bool shares_disk = false;                // its two witnesses are on one
  Survival survives = Survival::kNothing;  // only `ccr status` finds out

  std::string_view state_name() const { return is_unknown ? "unknown" : name_of(report.state); }
  bool is(control::State state) const { return report.state == state; }
  bool is_protected_but_for_epochs() const { return report.is_protected_but_for_epochs(); }
  bool is_releasing() const { return report.state >= control::State::kUnprotected || report.ended; }
};

using Reports = std::map<std::string, Result<control::HostReport>>;  // by address

struct Survey {
  Reports reports;
  std::map<std::string, Result<notary::Holdings>> notaries{};  // by address

  // Asks at once those that it has not asked yet, and returns whether there were any.
  bool extend(const Cluster& cluster, std::set<std::string> hosts, std::set<std::string> as_notaries,
              Duration timeout);
  Evidence evidence_of(protocol::WorkloadId workload, std::optional<protocol::Record> stored) const;
};

// A few at a time, as fast as they answer. Each has the whole timeout, and those that outlast it have
// ETIMEDOUT. Silent hosts cost one timeout together, and a few milliseconds each.
Reports ask_hosts(const Cluster& cluster, const std::set<std::string>& addresses, Duration timeout);
// Asks again each registered host that was silent, until it answers or its registration has had time to
// lapse. Returns what keeps this command from those that are left, by address: they are running.
Result<std::map<std::string, std::string>> outwait_silent_hosts(const Cluster& cluster, Reports& reports);
std::string id_text(const protocol::Spec& spec);
std::string describe_leftover(const protocol::Spec& spec);
std::vector<std::string> hosts_in(const protocol::Record& record);
std::set<std::string> addresses_in(const protocol::Record& record);
// With its notaries and sealers, also where they have moved to.
std::set<std::string> all_addresses_in(const protocol::Record& record,
                                       const std::vector<directory::HostInfo>& registered = {});
std::set<std::string> addresses_of(const std::vector<directory::HostInfo>& hosts);
directory::HostInfo with_report(const directory::HostInfo& listed, const control::HostReport& report);

// etcd takes a command's word, so one that changes it asks first whether hosts would. Fails if one of them
// rejects the secret and none accepts it. Dead hosts say nothing.
Result<> check_secret(const Cluster& cluster, const std::set<std::string>& addresses);
Result<> check_secret(const Cluster& cluster);  // with the registered hosts
Result<> prove_secret(const Cluster& cluster, const std::set<std::string>& addresses);  // one must accept it

bool belongs_to(const control::UnusableCopy& copy, const protocol::Record& record);

// Rule R9: only a live report from the record's primary, in the record's term, says more than `down`.
WorkloadStatus assess(const protocol::Record& record, const Reports& reports);
bool is_throttled(const protocol::Record& record, const Reports& reports);  // its replicas may know why
// Whether its primary runs under that very record, which is therefore sealed.
bool is_confirmed(const protocol::Record& stored, const Reports& reports);
// etcd may have an old record, or one that nobody may act on yet. This gives the one that is in force.
protocol::Record record_in_force(const protocol::Record& stored, const Survey& survey);
WorkloadStatus assess_stored(const protocol::Record& stored, const Survey& survey);
WorkloadStatus without_primary(const protocol::Record& record, std::string reason, const Reports& reports);
// The primary's host is listed in etcd, and was only too slow to answer. It may be serving.
bool may_be_running(const protocol::Record& record, const Reports& reports,
                    const std::vector<directory::HostInfo>& registered);
Result<WorkloadStatus> status_of(const Cluster& cluster, const protocol::Spec& spec);

}  // namespace ccr::cli
