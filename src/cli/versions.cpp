#include "cli/versions.h"

#include <cstring>
#include <map>

#include <set>
#include "channel/program.h"

namespace ccr::cli {

std::string version_of(const directory::HostInfo& host) {
  if (!host.version.empty() || host.record_format >= directory::kNotarisedFormat) return host.version;
  return (host.cpu_features & channel::kRunsVersion2) != 0 ? "0.4.0" : "0.3";
}

std::string version_of(const directory::GatewayInfo& gateway) {
  if (!gateway.version.empty() || gateway.record_format >= directory::kNotarisedFormat)
    return gateway.version;
  return gateway.machine.empty() ? "0.3" : "0.4.0";
}

ClusterVersion cluster_version(const std::vector<directory::HostInfo>& hosts,
                               const std::vector<directory::GatewayInfo>& gateways) {
  const auto is_older = [](const std::string& one, const std::string& other) {
    return ::strverscmp(one.c_str(), other.c_str()) < 0;
  };
  std::multimap<std::string, std::string, decltype(is_older)> daemons;
  for (const directory::HostInfo& host : hosts) daemons.emplace(version_of(host), "host " + host.name);
  for (const directory::GatewayInfo& gateway : gateways)
    daemons.emplace(version_of(gateway), "gateway " + gateway.name);
  daemons.erase("");
  if (daemons.empty()) return {};
  ClusterVersion cluster{daemons.begin()->first};
  for (const auto& [version, name] : daemons) {
    if (version != daemons.rbegin()->first) cluster.held_back_by.push_back(name);
  }
  return cluster;
}

Result<> check_may_publish(const Cluster& cluster, const protocol::Record& record) {
  const uint64_t format = directory::format_of(record.spec);
  const auto refuse = [](const std::string& name) {
    return fail("--publish needs ccr 0.6, and {} does not run that: upgrade it first", name);
  };
  for (const directory::GatewayInfo& gateway : CCR_TRY(cluster.directory->gateways())) {
    if (gateway.is_meant_for(record.spec) && gateway.record_format < format) return refuse(gateway.name);
  }
  const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster.directory->hosts());
  std::set<std::string> involved;
  for (const protocol::Member& member : record.members()) involved.insert(member.host);
  for (const protocol::Notary& notary : record.notaries) involved.insert(notary.host);
  for (const std::string& name : involved) {
    const auto host = std::ranges::find(hosts, name, &directory::HostInfo::name);
    if (host == hosts.end() || host->record_format < format) return refuse(name);
  }
  return {};
}

}  // namespace ccr::cli
