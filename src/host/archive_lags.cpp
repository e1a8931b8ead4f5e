#include "host/archive_lags.h"

#include "archive/feed.h"

namespace ccr::host {
namespace {

constexpr Duration kSilentAfter = 3s;
constexpr Duration kForgetAfter = 10min;
constexpr const char* kSilence = "no archiver reports";

}  // namespace

ArchiveLags::Lag& ArchiveLags::find(protocol::WorkloadId workload, const std::string& url, Time now) {
  std::erase_if(lags_, [&](const auto& one) {
    return one.first.first != workload && now - one.second.used > kForgetAfter;
  });
  Lag& lag = lags_.try_emplace({workload, url}, Lag{now, now, now, kSilence}).first->second;
  lag.used = now;
  return lag;
}

void ArchiveLags::note(protocol::WorkloadId workload, const std::string& url,
                       const archive::ArchiverState& state, Time now) {
  const std::scoped_lock lock(mutex_);
  Lag& known = find(workload, url, now);
  if (state.lag_us) known.safe_until = now - *state.lag_us * 1us;
  if (state.conversion) known.conversion = state.conversion;
  known.heard = now;
  known.problem = state.problem;
}

std::vector<control::ArchiveReport> ArchiveLags::report(const protocol::Record& record, Time now) {
  std::vector<control::ArchiveReport> reports;
  if (!record.handed_over.empty()) return reports;
  const std::scoped_lock lock(mutex_);
  for (const protocol::ArchiveNote& archive : record.archives) {
    const Lag& known = find(record.spec.id, archive.url, now);
    const bool is_silent = now - known.heard > kSilentAfter;
    const Duration lag = std::max((is_silent ? now : known.heard) - known.safe_until, 0ns);
    reports.push_back({archive.url, static_cast<uint64_t>(lag / 1us), archive.max_lag_us,
                       is_silent ? kSilence : known.problem, known.conversion == record.spec.conversion});
  }
  return reports;
}

}  // namespace ccr::host
