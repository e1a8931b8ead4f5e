#include "cli/archive_wait.h"

#include "archive/feed.h"
#include "base/units.h"
#include "cli/archive_origin.h"
#include "cli/halt.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

using protocol::Record;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kPatience = 15s;

// A failover or a hiccup of the store gets time to pass.
Result<> keep_trying(const Cluster& cluster, const protocol::Spec& spec,
                     const std::function<Result<>(const WorkloadStatus&)>& attempt) {
  for (const Time limit = Clock::now() + kPatience;; CCR_TRY(cluster.pause(kPollInterval))) {
    const Result<WorkloadStatus> status = status_of(cluster, spec);
    if (!status && cluster.directory->is_deleted(spec.id) == true) return {};
    const Result<> outcome = status.and_then(attempt);
    if (outcome) return {};
    if (Clock::now() > limit) {
      return fail(
          "an archive may lack the last replies of {0}: {1}. Try again once it has caught up, or give it up "
          "with `ccr archive {0} --to URL --forget`",
          spec.name, outcome.error().message);
    }
    show_progress(spec.name + ": waiting for its archive");
  }
}

bool is_archived(const Record& record) {
  return std::ranges::any_of(
      record.archives, [&](const protocol::ArchiveNote& note) { return note.url != record.handed_over; });
}

Result<> await_last_release(const Cluster& cluster, const protocol::Spec& spec) {
  std::optional<protocol::Mark> end;
  return keep_trying(cluster, spec, [&](const WorkloadStatus& status) -> Result<> {
    archive::Feed primary(cluster.security, status.record.primary, "");
    if (!end) end = CCR_TRY(archive::find_standstill(site_of(cluster), status.record)).end;
    const std::optional<archive::PrimaryState> state = CCR_TRY(primary.primary_state());
    if (!state) return fail("{} runs ccr 0.5.0, which cannot tell", status.record.primary.host);
    return state->released >= *end ? Result<>() : fail("its last epoch is not released");
  });
}

}  // namespace

Result<> await_archives(const Cluster& cluster, const protocol::Spec& spec, Time time) {
  Time asked = Clock::now();
  return keep_trying(cluster, spec, [&](const WorkloadStatus& status) -> Result<> {
    const Duration age = std::exchange(asked, Clock::now()) - time;
    if (!is_archived(status.record)) return {};
    if (status.report.archives.empty()) return fail("it has no primary that could tell");
    const control::ArchiveReport* behind = archive::first_behind(status.report, age);
    if (behind == nullptr) return {};
    return fail("{} lags{}{}", behind->url, behind->problem.empty() ? "" : ", since ", behind->problem);
  });
}

Result<> check_unarchived(const Record& record) {
  if (!is_archived(record) && !record.handed_over.ends_with(archive::kUnfinished)) return {};
  return fail(
      "an archive may lack the last replies of {0}, whose record is lost or in doubt. Run `ccr recover {0}` "
      "first, or give those up with `ccr delete --forget-archives`",
      record.spec.name);
}

void name_kept_witnesses(WorkloadStatus& status, const std::vector<directory::HostInfo>& registered) {
  for (control::ArchiveReport& archive : status.report.archives) {
    if (archive.problem.empty() && !archive.is_late()) continue;
    std::vector<std::string> kept;
    for (const directory::HostInfo& host : registered) {
      uint64_t bytes = 0;
      for (const directory::Spare& spare : host.spares)
        bytes += spare.workload == status.record.spec.id ? spare.disk_bytes : 0;
      if (bytes > 0) kept.push_back(fmt::format("{} on {}", format_size(bytes), host.name));
    }
    if (kept.empty()) return;
    archive.problem += fmt::format(
        "{}replaced witnesses keep {} until it catches up, or is given up with `ccr archive --forget`",
        archive.problem.empty() ? "" : "; ", fmt::join(kept, " and "));
  }
}

LastReplies::~LastReplies() {
  const Cluster cluster = cluster_.uninterruptible();
  if (!halted_ || cluster.directory->is_deleted(halted_->id) == true) return;
  const Result<> resumed = archive::change_record(site_of(cluster), *halted_, [](Record& record) -> Result<> {
    if (record.is_being_deleted()) record.handed_over.clear();
    return {};
  });
  if (!resumed) note(fmt::format("warning: {} may stay halted: {}", halted_->name, resumed.error().message));
}

// It halts the workload only once the archives are seen to keep up. Each halt raises `successions_barred`.
Result<bool> LastReplies::store(const Record& record) {
  const protocol::Spec& spec = record.spec;
  if (record.handed_over.ends_with(archive::kUnfinished)) {
    return fail(
        "the archive may lack the last replies of {}: {}. Run it again, or with --take-back or --forget",
        spec.name, record.why_suspended());
  }
  if (!is_archived(record) || (!record.handed_over.empty() && stored_in_ == record.successions_barred))
    return true;
  CCR_TRY(suspend(cluster_, spec));  // so that it has a primary
  if (!record.handed_over.empty()) CCR_TRY(await_last_release(cluster_, spec));
  CCR_TRY(await_archives(cluster_, spec, Clock::now()));
  if (!record.handed_over.empty()) {
    stored_in_ = record.successions_barred;
    return true;
  }
  halted_ = spec;
  const Result<> swapped = archive::change_record(site_of(cluster_), spec, [](Record& next) -> Result<> {
    if (!next.handed_over.empty()) return {};
    next.handed_over = protocol::kForDeletion;
    ++next.successions_barred;
    return {};
  });
  if (!swapped && cluster_.directory->is_deleted(spec.id) != true) return tl::unexpected(swapped.error());
  return false;
}

}  // namespace ccr::cli
