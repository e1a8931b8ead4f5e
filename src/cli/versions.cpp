#include "cli/versions.h"

#include <cstring>
#include <map>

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

}  // namespace ccr::cli
