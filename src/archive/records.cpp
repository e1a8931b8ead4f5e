#include "archive/records.h"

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

Result<> enlist(const Site& site, const protocol::Spec& spec, const protocol::ArchiveNote& note) {
  return change_record(site, spec, [&](Record& record) -> Result<> {
    const auto known = std::ranges::find(record.archives, note.url, &protocol::ArchiveNote::url);
    protocol::ArchiveNote& kept = known != record.archives.end() ? *known : record.archives.emplace_back();
    kept = {note.url, note.max_lag_us, note.has_begun || kept.has_begun};
    return {};
  });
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

Result<> finish_hand_over(const Site& site, const protocol::Spec& spec, const std::string& url) {
  return change_record(site, spec, [&](Record& record) -> Result<> {
    if (record.handed_over == unfinished(url)) record.handed_over = url;
    return {};
  });
}

Result<> suspend(const Site& site, const protocol::Spec& spec, const std::string& url) {
  std::optional<uint64_t> barred;
  return change_record(site, spec, [&](Record& record) -> Result<> {
    if (!barred) barred = record.successions_barred;
    if (record.successions_barred == barred || record.handed_over != url) ++record.successions_barred;
    record.handed_over = url;
    return {};
  });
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
