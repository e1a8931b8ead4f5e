#include "archive/mender.h"

#include "archive/base_writer.h"
#include "archive/shipper.h"

namespace ccr::archive {

using protocol::Index;
using protocol::Record;

Result<Mender::Outcome> Mender::step(const Record& record, const LogHeader& last) {
  Outcome outcome{CCR_TRY(surveyor_.survey(last))};
  outcome.frees_images = outcome.survey.has_base;
  const bool awaits_base = !outcome.survey.has_base && last.moment.era == last.era;
  if (std::ranges::none_of(outcome.survey.holes, &Hole::is_open)) return outcome;
  if (awaits_base && in_doubt_ == InDoubt::kWait) return outcome;
  if (generation_of(record) != last.generation) return fail("it has been recovered by force");

  if (std::exchange(searched_in_, last.era) != last.era) witnesses_.end_search();
  FoundWitnesses known = find_witnesses(witnesses_, record);
  if (in_doubt_ == InDoubt::kGiveUp) known.is_complete = {};
  for (const Hole& hole : outcome.survey.holes) {
    const bool is_last = hole.first.number == last.era;
    if (!hole.is_open || (is_last && !hole.best && hole.kind == Hole::Kind::kBase)) continue;
    if (is_last && !hole.best && in_doubt_ == InDoubt::kWait)
      continue;  // the base says where its stretch ends
    const Result<> mended = [&]() -> Result<> {
      if (hole.kind == Hole::Kind::kBase && CCR_TRY(improve_base(archive_, hole, known))) return {};
      const Verdict verdict =
          hole.kind == Hole::Kind::kLog ? CCR_TRY(fill_gap(record, hole, known)) : Verdict::kLost;
      CCR_TRY(store_verdict(archive_, hole, verdict));
      if (verdict == Verdict::kLost) outcome.given_up.push_back(hole);
      return {};
    }();
    if (!mended) outcome.is_done = mended;
    const bool awaits_former = !mended && !known.lacks_member && !known.is_complete &&
                               mended.error().message == known.is_complete.error().message;
    if (is_last && hole.kind == Hole::Kind::kBase && !awaits_former) outcome.frees_images = false;
  }
  outcome.survey = CCR_TRY(surveyor_.survey(last));
  outcome.frees_images |= outcome.survey.is_settled();
  return outcome;
}

Result<Verdict> Mender::fill_gap(const Record& record, const Hole& gap, const FoundWitnesses& known) {
  const Archive stretch = archive_.stretch_before(gap.first.number);
  const LogHeader begun = CCR_TRY(stretch.last_to_follow()).header;
  StretchSource source(archive_, gap, witnesses_, known,
                       begun.number != 0 ? std::optional(begun.after.index) : std::nullopt);
  Shipper shipper(stretch, source);
  const Time now = witnesses_.now();
  CCR_TRY(shipper.refresh(now));
  bool is_whole = true;
  while (is_whole && (shipper.last().number == 0 || shipper.last().after.index < source.end())) {
    const Result<Shipper::Step> step = shipper.step(record, now);
    if (!step && step.error().code != ENODATA) return tl::unexpected(step.error());
    is_whole = step.has_value();
  }
  if (shipper.last().number == 0) return Verdict::kLost;
  is_whole &= CCR_TRY(base_stretch(stretch, shipper.last(), gap, known));
  return is_whole ? Verdict::kFilled : Verdict::kLost;
}

// Returns whether it can restore each moment from the gap's start to its own end.
Result<bool> Mender::base_stretch(const Archive& stretch, const LogHeader& last, const Hole& gap,
                                  const FoundWitnesses& known) {
  Surveyor surveyor(stretch);
  Survey survey;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    survey = CCR_TRY(surveyor.survey(last));
    for (const Hole& hole : survey.holes) {
      if (hole.is_open && hole.kind == Hole::Kind::kBase)
        has_grown |= CCR_TRY(improve_base(stretch, hole, known));
    }
  }
  const LogHeader first = CCR_TRY(stretch.read_header(1)).header;
  const bool is_in_time =
      gap.before.workload == gap.first.workload
          ? survey.begins_at <= gap.before.after.index + 1 && first.before.index <= gap.before.after.index
          : first.cause == RunCause::kStart;
  return is_in_time && survey.holes.empty();
}

// Returns whether it has stored a base, or else no host has a better one.
Result<bool> Mender::improve_base(const Archive& archive, const Hole& hole, const FoundWitnesses& known) {
  const Index limit =
      hole.best ? hole.best->stands_at.value_or(hole.best->usable_from) : hole.last.after.index + 1;
  for (const auto& [member, state] : known.found) {
    const Index index = state.checkpoint.index;
    const std::tuple attempt(archive.url(), hole.first.number, member.id);
    if (state.conversion != hole.first.conversion || index < hole.first.run_start || index >= limit ||
        tried_.contains(attempt))
      continue;
    const Result<> stored = witnesses_.read_image(member, true, [&](backup::FileReader& image) -> Result<> {
      const backup::Head head = CCR_TRY(image.read_head());
      BaseWriter base(archive, hole.last, 0);
      CCR_TRY(base.copy(head, image));
      return base.commit(head.description, {}, hole.last.number).map([](const Base&) {});
    });
    if (!stored && stored.error().code != ERANGE)
      return fail("cannot take a base from {}: {}", member.host, stored.error().message);
    tried_.insert(attempt);
    if (stored) return true;
  }
  return known.is_complete.map([] { return false; });
}

}  // namespace ccr::archive
