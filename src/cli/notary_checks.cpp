#include "cli/notary_checks.h"

#include <fmt/ranges.h>

#include "notary/cluster_version.h"

namespace ccr::cli {
namespace {

constexpr size_t kMaxNames = 10;

std::string some_of(std::span<const std::string> names) {
  const size_t shown = std::min(names.size(), kMaxNames);
  const std::string rest = shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "";
  return fmt::format("{}{}", fmt::join(names.first(shown), ", "), rest);
}

std::vector<Finding> check_hosts(const std::vector<directory::HostInfo>& hosts) {
  std::vector<Finding> findings;
  std::map<protocol::DiskId, std::string> able;
  for (const directory::HostInfo& host : hosts) {
    if (host.notary_problem) {
      findings.push_back(warning(fmt::format("{} cannot sign: {}", host.name, *host.notary_problem),
                                 "mend or free its disk"));
    } else if (host.disk != 0 && !able.emplace(host.disk, host.name).second) {
      findings.push_back(
          warning(fmt::format("{} and {} have copies of one data folder, and count as one", able[host.disk],
                              host.name),
                  "stop the copy, remove the file `notary` from its data folder, and start it again"));
    }
  }
  const std::string text = fmt::format("{} hosts can sign records", able.size());
  findings.push_back(
      able.size() >= protocol::kNotaries
          ? good(text)
          : warning(text + ", and a workload needs five to outlast the loss of two",
                    "run `ccr host --roles notary` on other machines, such as gateways' or etcd's"));
  return findings;
}

Result<std::vector<Finding>> check_all(const Cluster& cluster) {
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  const std::vector<std::string> old = notary::old_daemons(hosts, CCR_TRY(cluster.directory->gateways()));
  std::vector<Finding> findings = check_hosts(hosts);
  if (!old.empty())
    findings.push_back(
        failure(fmt::format("{} {}", notary::kRefusedOn, some_of(old)), "upgrade or stop each of those"));
  const directory::Listing records = CCR_TRY(cluster.directory->list_each());
  std::vector<std::string> without;
  for (const protocol::Lookup& stored : records.readable) {
    if (!stored.record.has_notaries()) without.push_back(stored.record.spec.name);
  }
  if (!without.empty()) {
    findings.push_back(
        failure("there are none yet for " + some_of(without),
                "start every host with this release, and run `ccr recover --all --hosts LIST`"));
  }
  return findings;
}

}  // namespace

std::vector<Finding> check_notaries(const Cluster& cluster) {
  const Result<std::vector<Finding>> findings = check_all(cluster);
  if (!findings) return {failure(findings.error().message, "start etcd")};
  return *findings;
}

}  // namespace ccr::cli
