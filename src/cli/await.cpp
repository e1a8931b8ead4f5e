#include "cli/await.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "channel/cpu_names.h"
#include "cli/cpu_flags.h"
#include "cli/patience.h"
#include "cli/terminal.h"
#include "control/moves.h"
#include "control/placement.h"

namespace ccr::cli {
namespace {

using control::State;
using protocol::Role;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kLongestPollInterval = 1s;  // hundreds may be waiting at once
constexpr Duration kIdleLimit = 30s;
constexpr Duration kUnfitCpuLimit = 5s;
constexpr Duration kQueuedResyncLimit = 3min;  // it may be waiting behind others
constexpr Duration kRestoreLimit = 5min;       // a takeover from disk shows no progress

// Tells whether a workload is still getting anywhere.
class Headway {
 public:
  bool has_stalled(const WorkloadStatus& status) {
    const auto& resync = status.report.resync;
    const control::Layout layout = control::Layout::of(status.record);
    const uint64_t done_bytes = resync ? resync->done_bytes : 0;
    if (std::exchange(layout_, layout) != layout || done_bytes > done_bytes_) {
      done_bytes_ = done_bytes;
      since_ = Clock::now();
    }
    if (status.report.reason.find(control::kAwaitsTurn) != std::string::npos) since_ = Clock::now();
    const bool is_on_disk = status.record.replica(Role::kWitness) != nullptr || status.record.bridge;
    const bool restoring = status.is(State::kDown) && is_on_disk;
    if (restoring && status.report.reason.find(channel::kCpuLacks) != std::string::npos)
      return Clock::now() - since_ > kUnfitCpuLimit;
    return Clock::now() - since_ > (resync ? kQueuedResyncLimit : restoring ? kRestoreLimit : kIdleLimit);
  }

 private:
  control::Layout layout_;
  uint64_t done_bytes_ = 0;  // the most since that changed
  Time since_ = Clock::now();
};

// Only the replicas know why none has taken over.
void explain(const Cluster& cluster, WorkloadStatus& down) {
  if (!down.awaited.empty()) return;
  const WorkloadStatus told =
      assess(down.record, ask_hosts(cluster, addresses_in(down.record), kLongestPollInterval));
  if (told.is(State::kDown))
    down.report.reason =
        told.report.reason + cpu_advice(told.report.reason, "run ccr set " + down.record.spec.name);
}

std::string describe(const WorkloadStatus& status) {
  const control::PrimaryReport& report = status.report;
  if (report.resync) return describe_resync(*report.resync);
  return fmt::format("{}{}{}", name_of(report.state), report.reason.empty() ? "" : ": ", report.reason);
}

}  // namespace

std::string describe_resync(const control::ResyncReport& resync) {
  const uint64_t percent = resync.done_bytes * 100 / std::max<uint64_t>(resync.total_bytes, 1);
  std::string text = fmt::format("copying to the {} on {}: {}% of {}", name_of(resync.role), resync.host,
                                 std::min<uint64_t>(percent, 100), format_size(resync.total_bytes));
  if (resync.seconds_left <= 0 || resync.seconds_left > 1e6) return text;
  const std::chrono::seconds left(static_cast<int64_t>(std::ceil(resync.seconds_left)));
  return fmt::format("{}, {} left", text, format_duration(left));
}

Result<WorkloadStatus> await(const Cluster& cluster, const protocol::Spec& spec, std::string_view goal,
                             const Step& step) {
  Headway headway;
  const Time began = Clock::now();
  while (true) {
    WorkloadStatus status = CCR_TRY(read_patiently(cluster, [&] { return status_of(cluster, spec); }));
    if (cluster.stop.stop_requested()) return fail("interrupted");
    if (CCR_TRY(step(status))) return status;
    if (status.is(State::kDown) && Clock::now() - began > kUnfitCpuLimit) explain(cluster, status);
    if (!status.record.halted.empty() || headway.has_stalled(status)) {
      return fail("{} is not yet {}, and is getting no further ({})", spec.name, goal, describe(status));
    }
    show_progress(spec.name + ": " + describe(status));
    CCR_TRY(
        cluster.pause(std::clamp<Duration>((Clock::now() - began) / 8, kPollInterval, kLongestPollInterval)));
  }
}

Result<WorkloadStatus> await_protected(const Cluster& cluster, const protocol::Spec& spec) {
  return await(cluster, spec, "protected", [](const WorkloadStatus& now) {
    return now.is_protected_but_for_epochs() || (now.record.is_suspended() && now.report.in_sync);
  });
}

}  // namespace ccr::cli
