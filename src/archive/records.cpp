#include "archive/records.h"

#include "archive/feed.h"
#include "control/client.h"

namespace ccr::archive {

using protocol::Lookup;
using protocol::Record;

Result<> change_record(const Site& site, const protocol::Spec& spec,
                       const std::function<Result<>(Record&)>& edit) {
  for (Lookup now = CCR_TRY(site.notaries.lookup(spec));;) {
    if (!now.awaited.empty()) return fail("it waits for its notaries on {}", fmt::join(now.awaited, ", "));
    if (now.state != Lookup::State::kFound) return fail("etcd has no record of it");
    if (!now.record.has_notaries()) return fail("an archive needs ccr 0.5 on every host and gateway");
    Record next = now.record;
    CCR_TRY(edit(next));
    if (next == now.record) return {};
    now = CCR_TRY(site.notaries.swap(now, protocol::descended_from(now.record, std::move(next))));
    std::ignore = control::Client(site.security, now.record.primary.address).refresh(spec.id);  // or it polls
  }
}

Result<> enlist(const Site& site, const protocol::Spec& spec, const protocol::ArchiveNote& note,
                IfListed if_listed) {
  return change_record(site, spec, [&](Record& record) -> Result<> {
    const auto known = std::ranges::find(record.archives, note.url, &protocol::ArchiveNote::url);
    if (known != record.archives.end() && if_listed == IfListed::kLeave) return {};
    protocol::ArchiveNote& kept = known != record.archives.end() ? *known : record.archives.emplace_back();
    kept = {note.url, note.max_lag_us, note.has_begun || kept.has_begun};
    return {};
  });
}

bool is_enlisted(const Record& record, const std::string& url) {
  return std::ranges::count(record.archives, url, &protocol::ArchiveNote::url) > 0;
}

Result<> forget(const Site& site, const protocol::Spec& spec, const std::string& url) {
  return change_record(site, spec, [&](Record& record) -> Result<> {
    std::erase_if(record.archives, [&](const protocol::ArchiveNote& note) { return note.url == url; });
    if (record.handed_over == unfinished(url)) record.handed_over = url;
    return {};
  });
}

const control::ArchiveReport* first_behind(const control::PrimaryReport& report, Duration age) {
  for (const control::ArchiveReport& archive : report.archives) {
    if (std::cmp_greater(archive.lag_us, age / 1us)) return &archive;
  }
  return nullptr;
}

bool is_halted_for(const Record& record, const std::string& url) {
  return record.handed_over == url || record.handed_over == unfinished(url);
}

Result<> suspend(const Site& site, const protocol::Spec& spec, const std::string& url, Cause cause) {
  const std::string note = cause == Cause::kClaim ? url : unfinished(url);
  std::optional<uint64_t> barred;
  return change_record(site, spec, [&](Record& record) -> Result<> {
    const bool is_free = record.handed_over.empty() || (cause == Cause::kClaim && record.is_being_deleted());
    if (!is_free && !is_halted_for(record, url)) return fail("{}", record.why_suspended());
    if (!barred) barred = record.successions_barred;
    if (record.successions_barred == barred || record.handed_over != note) ++record.successions_barred;
    record.handed_over = note;
    return {};
  });
}

Result<> check_stopped(const Site& site, const protocol::Spec& spec) {
  const Lookup sealed = CCR_TRY(site.notaries.lookup(spec));
  if (sealed.state == Lookup::State::kDeleted) return {};
  const Record& record = sealed.record;
  if (sealed.state != Lookup::State::kFound || record.handed_over.empty())
    return fail("its sealed record is not known to have the halt");
  if (record.primary.id == 0 || !record.halted.empty()) return {};
  const control::Client host(site.security, record.primary.address);
  const Result<control::HostReport> report = host.report(spec.id);
  if (!report) return fail("its primary's host {} does not answer", record.primary.host);
  const auto may_serve = [&](const control::CopyReport& copy) {
    return copy.member.id == record.primary.id && copy.record.handed_over.empty();
  };
  if (std::ranges::none_of(report->copies, may_serve) && report->stuck.empty()) return {};
  std::ignore = host.refresh(spec.id);
  return fail("its primary on {} has not heard of its halt", record.primary.host);
}

Result<Standstill> find_standstill(const Site& site, const Record& halted) {
  const control::Client host(site.security, halted.primary.address);
  const auto read_progress = [&]() -> Result<uint64_t> {
    const control::HostReport report = CCR_TRY(host.report(halted.spec.id));
    for (const control::CopyReport& copy : report.copies) {
      if (copy.member.id == halted.primary.id && rank_of(copy.record) >= rank_of(halted))
        return copy.progress;
    }
    std::ignore = host.refresh(halted.spec.id);
    return fail("the primary on {} has not heard of its halt", halted.primary.host);
  };
  if (halted.primary.id == 0) return fail("it has no primary");
  CCR_TRY(read_progress());
  const protocol::Mark end = CCR_TRY(Feed(site.security, halted.primary, "").last_epoch());
  return Standstill{end, CCR_TRY(read_progress())};
}

Result<> resume(const Site& site, const Record& seen) {
  return change_record(site, seen.spec, [&](Record& record) -> Result<> {
    if (!record.handed_over.empty() && record.successions_barred != seen.successions_barred)
      return fail("another command is handing it over");
    record.handed_over.clear();
    return {};
  });
}

}  // namespace ccr::archive
