#include "archive/restore_point.h"

#include <ranges>

#include "archive/holes.h"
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
                               Number last_object, const std::optional<Settings>& settings) {
  if (std::optional<Base> base = CCR_TRY(base_for(archive, bases, moment)))
    return RestorePoint{moment, base->id, std::move(base->manifest), last_object, settings};
  std::string others = CCR_TRY(name_earlier_moment(archive, bases, moment));
  const auto later = std::ranges::find_if(bases, [&](const BaseId& base) { return base.time > moment.time; });
  if (later != bases.end()) others += "; the next base is of " + format_timestamp(later->time);
  return fail("{} has no base for epoch {} of {}, since that is missing or was never finished{}",
              archive.url(), moment.epoch, format_timestamp(moment.time), others);
}

using Place = std::pair<Number, protocol::Index>;  // of an entry in the log

constexpr protocol::Index kObjectsEnd = UINT64_MAX;

// The moments on both sides of a time.
struct Neighbours {
  Moment moment;     // the last up to it, if there is any
  LogHeader header;  // one that has reached that
  std::optional<Moment> next;
  LogHeader next_header;
};

// Among the entries from `begin` to before `end`, which must pass that time only once.
Result<Neighbours> neighbours_of(const Archive& archive, UnixMicros time, const Place& begin,
                                 const Place& end) {
  const auto [before, past] = archive.search(begin.first, end.first, [&](const LogHeader& header) {
    return header.moment.time > time || Place(header.moment.object, header.moment.index) >= end;
  });
  Neighbours found;
  if (before) found = {.moment = before->header.moment, .header = before->header};
  if (!past || (!*past && found.moment.time == time)) return found;
  if (!*past) {
    if (found.moment.object == 0) return tl::unexpected(past->error());
    return fail("{}; the log before it ends at {}", past->error().message,
                format_timestamp(found.moment.time));
  }
  const LogHeader& header = found.next_header = (*past)->header;
  CCR_TRY(for_each_entry(archive, **past, [&](const protocol::Entry& entry) -> Result<> {
    const Place place(header.number, entry.position.index);
    const std::optional<Moment> reached = header.moment_at(entry);
    if (!reached || found.next || place < begin) return {};
    if (reached->time > time || place >= end) {
      found.next = reached;
    } else {
      found.moment = *reached;
    }
    return {};
  }));
  if (!found.next) found.next = header.moment;
  if (found.moment.object == header.number) found.header = header;
  return found;
}

// For a time that the clock showed more than once. Only a moment's very own time tells which is meant.
Result<RestorePoint> exact_restore_point(const Archive& archive, const std::vector<BaseId>& bases,
                                         const std::vector<Place>& bounds, UnixMicros time) {
  std::vector<std::string> choices;
  for (size_t index = 0; index + 1 < bounds.size(); ++index) {
    const Neighbours found = CCR_TRY(neighbours_of(archive, time, bounds[index], bounds[index + 1]));
    if (found.moment.time == time)
      return with_base(archive, bases, found.moment, found.moment.object, found.header.settings);
    if (found.moment.object != 0)
      choices.push_back(
          fmt::format("epoch {} with --until {}", found.moment.epoch, format_timestamp(found.moment.time)));
  }
  return fail("the clock of {} went back, and so passed that time more than once; choose {}", archive.url(),
              fmt::join(choices, ", or "));
}

// The last moment up to that time in the stretch before that run; one without an object if the stretch begins
// later. Nothing if it cannot tell. One that has filled its gap has all that its run's first base does not
// serve.
Result<std::optional<Neighbours>> look_in_stretch(const Archive& archive, Number run, UnixMicros time) {
  const Archive stretch = archive.stretch_before(run);
  const Number last = CCR_TRY(stretch.last_number());
  if (last == 0) return std::nullopt;
  Neighbours found = CCR_TRY(neighbours_of(stretch, time, {1, 0}, {last, kObjectsEnd}));
  const bool is_known = found.moment.time == time || (found.next && found.next->run == found.moment.run);
  if (!is_known && CCR_TRY(read_verdict(archive, Hole::Kind::kLog, run)) != Verdict::kFilled)
    return std::nullopt;
  return found;
}

Result<std::optional<RestorePoint>> point_in_stretch(const Archive& archive, Number run,
                                                     const Neighbours& found) {
  const Archive stretch = archive.stretch_before(run);
  const std::vector<BaseId> bases = CCR_TRY(stretch.bases());
  const Moment& moment = found.moment;
  std::optional<Base> base = CCR_TRY(base_for(stretch, bases, moment));
  if (!base) return std::nullopt;
  return RestorePoint{moment, base->id, std::move(base->manifest), moment.object, found.header.settings, run};
}

// For a time between those two moments, which gaps part. Runs without a moment may lie between them. It gives
// `known` itself if no later moment came before that time.
Result<std::optional<RestorePoint>> point_in_gap(const Archive& archive, const std::vector<BaseId>& bases,
                                                 const Neighbours& known, Number next_run, UnixMicros time) {
  for (Number run = next_run; run > known.moment.run;) {
    const std::optional<Neighbours> found = CCR_TRY(look_in_stretch(archive, run, time));
    if (!found) return std::nullopt;
    const bool is_no_later =
        found->header.workload == known.header.workload && found->moment.index <= known.moment.index;
    if (found->moment.object != 0 && !is_no_later) return point_in_stretch(archive, run, *found);
    run = CCR_TRY(archive.read_header(run - 1)).header.run;
  }
  return with_base(archive, bases, known.moment, known.moment.object, known.header.settings);
}

}  // namespace

Result<std::optional<Base>> base_for(const Archive& archive, const std::vector<BaseId>& bases,
                                     const Moment& moment) {
  for (const BaseId& base : std::views::reverse(bases)) {
    if (base.first_object > moment.object || base.first_object < moment.run) continue;
    Manifest manifest = CCR_TRY(archive.read(base));
    if (manifest.era == moment.era && manifest.usable_from <= moment.index)
      return Base{base, std::move(manifest)};
  }
  return std::nullopt;
}

// The claim lies between the mark and the run.
Result<bool> follows_hand_over(const Archive& archive, const LogHeader& header) {
  return header.cause == RunCause::kTakeOver &&
         !CCR_TRY(archive.read_header(header.run - 1)).header.is_forced &&
         CCR_TRY(archive.read_header(header.run - 2)).header.is_handed_over;
}

// Objects before the first base's are left over from a pruning that was cut short, unless none is gone.
Result<Number> first_object_for(const Archive& archive, const std::vector<BaseId>& bases, UnixMicros time) {
  for (const BaseId& base : std::views::reverse(bases)) {
    if (base.time <= time) return base.first_object;
  }
  return bases.empty() || CCR_TRY(archive.first_number()) == 1 ? 1 : bases.front().first_object;
}

Result<RestorePoint> last_restore_point(const Archive& archive, const LogHeader& last) {
  if (last.moment.object == 0) return fail("{} has no whole epoch yet", archive.url());
  return with_base(archive, CCR_TRY(archive.bases()), last.moment, last.number, last.settings);
}

Result<RestorePoint> restore_point_at(const Archive& archive, UnixMicros time) {
  const std::vector<BaseId> bases = CCR_TRY(archive.bases());
  const LogHeader last = CCR_TRY(archive.last_readable()).header;
  const Place end(CCR_TRY(archive.last_number(last.number)), kObjectsEnd);
  if (!last.setbacks.empty()) {
    std::vector<Place> bounds{{CCR_TRY(first_object_for(archive, bases, 0)), 0}};
    bool is_ambiguous = false;
    for (const Setback& setback : last.setbacks) {
      if (setback.object < bounds.front().first) continue;
      bounds.emplace_back(setback.object, setback.index);
      is_ambiguous |= setback.to <= time && time <= setback.from;
    }
    bounds.push_back(end);
    if (is_ambiguous) return exact_restore_point(archive, bases, bounds, time);
  }

  const Number first = CCR_TRY(first_object_for(archive, bases, time));
  const Neighbours found = CCR_TRY(neighbours_of(archive, time, {first, 0}, end));
  const auto& [moment, header, next, next_header] = found;
  if (moment.object == 0 && !next) return fail("{} has no whole epoch yet", archive.url());
  if (moment.object == 0) return fail("{} begins only at {}", archive.url(), format_timestamp(next->time));
  const std::string known = format_timestamp(header.end_time());
  if (!next && !header.covers(time))
    return fail("{} ends at {}, and lacks any later replies; without --until you get its last moment",
                archive.url(), known);
  if (next && next->run != moment.run && time > header.end_time() &&
      !CCR_TRY(follows_hand_over(archive, next_header))) {
    if (auto point = CCR_TRY(point_in_gap(archive, bases, found, next->run, time))) return *point;
    return fail("{} has a gap between {} and {}", archive.url(), known, format_timestamp(next->time));
  }
  Result<RestorePoint> point = with_base(archive, bases, moment, moment.object, header.settings);
  if (point || moment.era != moment.run) return point;
  const std::optional<Neighbours> copy = CCR_TRY(look_in_stretch(archive, moment.run, moment.time));
  if (!copy || copy->moment.index != moment.index) return point;
  const std::optional<RestorePoint> earlier = CCR_TRY(point_in_stretch(archive, moment.run, *copy));
  return earlier ? *earlier : point;
}

}  // namespace ccr::archive
