#include "host/stopgaps.h"

namespace ccr::host {
namespace {

constexpr Duration kTendInterval = 500ms;
constexpr size_t kMaxBlanks = 32;

void keep_blanks(Services& services, Copies& copies) {
  const size_t in_memory = std::ranges::count_if(
      copies.list(), [](const CopyRef& copy) { return copy.member().role != protocol::Role::kWitness; });
  std::ignore = services.stopgaps.keep_blanks(std::min(in_memory, kMaxBlanks));  // a write will say why not
}

}  // namespace

Chores::Chore stopgap_care(Services& services, Copies& copies) {
  return {kTendInterval, [&](const std::stop_token& stop) {
            for (const Time began = Clock::now(); services.stopgaps.read_next(began);) {
              if (stop.stop_requested()) return;
            }
            services.stopgaps.look_for_moved_files();
            keep_blanks(services, copies);
          }};
}

// In this order, a file that is read meanwhile is not missed.
void report_stopgaps(Services& services, control::HostReport& report) {
  for (const witness::Stopgaps::Unread& file : services.stopgaps.unread()) {
    report.is_reading_stopgaps |= !file.problem;
    if (file.problem && file.problem->code != 0)
      report.unreadable_stopgaps.push_back(fmt::format("{} ({})", file.path.string(), file.problem->message));
  }
  report.stopgaps = services.stopgaps.list();
  const auto is_listed = [&](const std::pair<Path, protocol::Stretch>& piece) {
    return std::ranges::any_of(report.stopgaps, [&](const protocol::Stretch& one) {
      return one.workload == piece.second.workload && one.has(piece.second.last);
    });
  };
  for (const auto& [workload, name] : services.stopgaps.workloads())
    std::ranges::copy_if(services.stopgaps.pieces(workload), std::back_inserter(report.stopgap_files),
                         is_listed);
}

std::vector<control::UnusableCopy> unusable_stopgaps(Services& services) {
  std::vector<control::UnusableCopy> found;
  for (const witness::Stopgaps::Unread& file : services.stopgaps.unread()) {
    if (file.problem) found.push_back({0, services.options.name, file.path, file.problem->message});
  }
  return found;
}

}  // namespace ccr::host
