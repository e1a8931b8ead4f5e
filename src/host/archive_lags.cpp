#include "host/archive_lags.h"

#include "archive/feed.h"

namespace ccr::host {
namespace {

constexpr Duration kSilentAfter = 3s;
constexpr Duration kForgetAfter = 10min;
constexpr Duration kTwinCountsFor = 1s;

}  // namespace

ArchiveLags::Lag& ArchiveLags::find(protocol::WorkloadId workload, const std::string& url, Time now) {
  std::erase_if(lags_, [&](const auto& one) {
    return one.first.first != workload && now - one.second.used > kForgetAfter;
  });
  Lag& lag = lags_[{workload, url}];
  lag.used = now;
  return lag;
}

// Of two archivers one may be cut off, and know less. So only damage takes anything back.
void ArchiveLags::note(protocol::WorkloadId workload, const std::string& url,
                       const archive::ArchiverState& state, Time made, Time now) {
  const std::scoped_lock lock(mutex_);
  Lag& known = find(workload, url, now);
  // One of 0.6.0 follows its twin past a gap, and would let the witnesses go that can fill it.
  if (!state.lacks && !known.lacks.empty() && !state.is_broken) {
    known.heard = now;
    if (known.problem.empty()) known.problem = "it has gaps, which its archiver does not know of";
    return;
  }
  if (state.lag_us) known.safe_until = std::max(known.safe_until, std::optional(made - *state.lag_us * 1us));
  if (state.conversion) known.conversion = state.conversion;
  if (state.lag_us && state.problem.empty()) known.heard_well = now;
  if (state.is_broken) known.safe_until = known.heard_well = std::nullopt;
  known.end = std::max(known.end, {state.generation, state.end});
  if (state.is_broken) known.end = {};
  known.heard = now;
  known.problem = state.problem;
  if (state.lacks) known.lacks = *state.lacks;
}

std::vector<control::ArchiveReport> ArchiveLags::report(const protocol::Record& record, Time now) {
  std::vector<control::ArchiveReport> reports;
  const std::scoped_lock lock(mutex_);
  for (const protocol::ArchiveNote& archive : record.archives) {
    if (archive.url == record.handed_over) continue;
    const Lag& known = find(record.spec.id, archive.url, now);
    control::ArchiveReport report{
        archive.url,   control::ArchiveReport::kUnknownLag,        archive.max_lag_us,
        known.problem, known.conversion == record.spec.conversion, known.lacks};
    if (known.safe_until) report.lag_us = std::max(now - *known.safe_until, 0ns) / 1us;
    if (known.heard_well > now - kTwinCountsFor) report.problem.clear();
    if (!known.safe_until && report.problem.empty()) report.problem = "it is being checked";
    if (known.heard < now - kSilentAfter) report.problem = "no archiver reports";
    reports.push_back(std::move(report));
  }
  return reports;
}

protocol::Index ArchiveLags::archived_through(const protocol::Record& record, Time now) {
  protocol::Index through = UINT64_MAX;
  const std::scoped_lock lock(mutex_);
  for (const protocol::ArchiveNote& archive : record.archives) {
    if (archive.url == record.handed_over) continue;
    const auto [generation, end] = find(record.spec.id, archive.url, now).end;
    through = std::min(through, generation == generation_of(record) ? end : 0);
  }
  return through;
}

}  // namespace ccr::host
