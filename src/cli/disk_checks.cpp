#include "cli/disk_checks.h"

#include "base/units.h"
#include "cli/survey.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr std::string_view kRule = "give each witness three times its compressed image, plus 512MiB";

std::string describe_shortfall(const control::HostReport& report) {
  return fmt::format("the disk of {} lacks {} for its witnesses, so merges may slow a busy guest",
                     report.host.name, format_size(report.disk_shortfall));
}

}  // namespace

void warn_of_small_disks(const Cluster& cluster, const protocol::Record& record) {
  for (const protocol::Member& witness : record.witnesses()) {
    const Result<control::HostReport> report = cluster.host(witness.address).report(record.spec.id);
    if (report && report->disk_shortfall > 0)
      note(fmt::format("warning: {}; {}", describe_shortfall(*report), kRule));
  }
}

std::vector<Finding> check_disk_sizes(const Cluster& cluster) {
  const auto hosts = cluster.directory->hosts().value_or(std::vector<directory::HostInfo>());
  std::vector<Finding> findings;
  for (const auto& [address, report] : ask_hosts(cluster, addresses_of(hosts), 2s)) {
    if (report && report->disk_shortfall > 0)
      findings.push_back(warning(describe_shortfall(*report), std::string(kRule)));
  }
  return findings;
}

}  // namespace ccr::cli
