#include "archive/restore_point.h"

#include <ranges>

#include "archive/log_reader.h"

namespace ccr::archive {
namespace {

// Empty if no earlier era has one.
Result<std::string> name_earlier_moment(const Archive& archive, const std::vector<BaseId>& bases,
                                        const Moment& wanted) {
  for (const BaseId& base : std::views::reverse(bases)) {
    if (base.first_object >= wanted.era) continue;
    const Manifest manifest = CCR_TRY(archive.read(base));
    const auto is_past = [&](const LogHeader& header) { return header.moment.era > manifest.era; };
    const std::optional<LogObject> last = archive.search(base.first_object, wanted.era - 1, is_past).before;
    if (last && last->header.moment.era == manifest.era && last->header.moment.index >= manifest.usable_from)
      return "; the last moment before it that can be restored is --until " +
             format_timestamp(last->header.moment.time);
  }
  return "";
}

Result<RestorePoint> with_base(const Archive& archive, const std::vector<BaseId>& bases, const Moment& moment,
                               Number last_object) {
  for (const BaseId& base : std::views::reverse(bases)) {
    if (base.first_object > moment.object || base.first_object < moment.run) continue;
    Manifest manifest = CCR_TRY(archive.read(base));
    if (manifest.era == moment.era && manifest.usable_from <= moment.index)
      return RestorePoint{moment, base, std::move(manifest), last_object};
  }
  std::string others = CCR_TRY(name_earlier_moment(archive, bases, moment));
  const auto later = std::ranges::find_if(bases, [&](const BaseId& base) { return base.time > moment.time; });
  if (later != bases.end()) others += "; the next base is of " + format_timestamp(later->time);
  return fail("{} has no base for epoch {} of {}, since that is missing or was never finished{}",
              archive.url(), moment.epoch, format_timestamp(moment.time), others);
}

}  // namespace

// Objects before the first base's are left over from a pruning that was cut short, unless none is gone.
Result<Number> first_object_for(const Archive& archive, const std::vector<BaseId>& bases, UnixMicros time) {
  for (const BaseId& base : std::views::reverse(bases)) {
    if (base.time <= time) return base.first_object;
  }
  return bases.empty() || CCR_TRY(archive.first_number()) == 1 ? 1 : bases.front().first_object;
}

Result<RestorePoint> last_restore_point(const Archive& archive, const LogHeader& last) {
  if (last.moment.object == 0) return fail("{} has no whole epoch yet", archive.url());
  return with_base(archive, CCR_TRY(archive.bases()), last.moment, last.number);
}

Result<RestorePoint> restore_point_at(const Archive& archive, UnixMicros time) {
  const std::vector<BaseId> bases = CCR_TRY(archive.bases());
  const Number first = CCR_TRY(first_object_for(archive, bases, time));
  const Number last = CCR_TRY(archive.last_number());
  const auto [before, past] =
      archive.search(first, last, [&](const LogHeader& header) { return header.moment.time > time; });
  Moment moment = before ? before->header.moment : Moment();
  if (past && !*past && moment.time != time) {
    if (moment.object == 0) return tl::unexpected(past->error());
    return fail("{}; the log before it ends at {}", past->error().message, format_timestamp(moment.time));
  }
  if (past && *past) {
    const LogHeader& header = (*past)->header;
    Moment next = header.moment;
    bool has_passed = false;
    CCR_TRY(for_each_entry(archive, **past, [&](const protocol::Entry& entry) -> Result<> {
      const std::optional<Moment> reached = has_passed ? std::nullopt : header.moment_at(entry);
      if (!reached) return {};
      has_passed = reached->time > time;
      (has_passed ? next : moment) = *reached;
      return {};
    }));
    if (moment.object == 0) return fail("{} begins only at {}", archive.url(), format_timestamp(next.time));
    if (next.run != moment.run && header.cause == RunCause::kGap && moment.time != time)
      return fail("{} has a gap between {} and {}", archive.url(), format_timestamp(moment.time),
                  format_timestamp(next.time));
  }
  if (moment.object == 0) return fail("{} has no whole epoch yet", archive.url());
  return with_base(archive, bases, moment, moment.object);
}

}  // namespace ccr::archive
