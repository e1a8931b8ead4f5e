#include "cli/client_checks.h"

#include "cli/status.h"

namespace ccr::cli {
namespace {

constexpr Duration kLongWait = 1s;

std::optional<Finding> check_workload(const WorkloadStatus& status) {
  const std::string& name = status.record.spec.name;
  const control::PrimaryReport& report = status.report;
  const std::string state = fmt::format("{} is {}: {}", name, name_of(report.state), report.reason);
  const std::string see = fmt::format("see `ccr status {0}` and `ccr events {0}`", name);
  if (!status.record.handed_over.empty()) return warning(state, "delete it, once the other site serves");
  if (report.state < control::State::kUnprotected) return failure(state, see);
  if (!status.unserved.empty()) {
    return failure(
        fmt::format("{}: {}", name, fmt::join(status.unserved, "; ")),
        "start a gateway, undo a drain, or check the gateway's log, its route to the hosts and its secret");
  }
  if (!report.waits.long_waits.empty()) {
    const auto wait = std::ranges::max(report.waits.long_waits, {}, &control::LongWait::longest_us);
    const std::string text = fmt::format("{}: input waits for the {}: {}", name, wait.stage, wait.cause);
    return std::chrono::microseconds(report.waits.oldest_us) > kLongWait ||
                   wait.stage == name_of(control::Stage::kGateway)
               ? failure(text, see)
               : warning(text, see);
  }
  return status.is(control::State::kProtected) ? std::nullopt : std::optional(warning(state, see));
}

}  // namespace

std::vector<Finding> check_clients(const Cluster& cluster) {
  const Result<Overview> overview = take_overview(cluster, "", false);
  if (!overview) return {failure(overview.error().message, "start etcd")};
  std::vector<Finding> findings;
  for (const WorkloadStatus& status : overview->workloads) {
    if (std::optional<Finding> finding = check_workload(status)) findings.push_back(std::move(*finding));
  }
  if (findings.empty())
    findings.push_back(
        good(fmt::format("{} workloads, and all are served and protected", overview->workloads.size())));
  return findings;
}

}  // namespace ccr::cli
