#include "archive/holes.h"

#include <ranges>

#include "archive/log_reader.h"
#include "archive/restore_point.h"
#include "base/timestamp.h"

namespace ccr::archive {
namespace {

using protocol::Index;

constexpr size_t kMostNamed = 4;
constexpr std::string_view kFilled = "filled";
constexpr std::string_view kLost = "lost";

std::string verdict_name(Hole::Kind kind, Number first) {
  return fmt::format("verdicts/{:012}-{}", first, kind == Hole::Kind::kLog ? "log" : "base");
}

bool is_damage(const Error& error) {
  return error.code == ENOENT || error.code == EBADMSG || error.code == EIO;
}

// The first of the era that ends with `last`, from that entry on.
Result<std::optional<Moment>> first_moment(const Archive& archive, const LogHeader& last, Index from) {
  const auto has_it = [&](const LogHeader& header) {
    return header.moment.era == last.era && header.moment.index >= from;
  };
  if (!has_it(last)) return std::nullopt;
  LogObject object = CCR_TRY(archive.read(last.era));
  if (!has_it(object.header)) {
    auto past = archive.search(last.era + 1, last.number, has_it).past;
    object = CCR_TRY(std::move(past).value_or(archive.misfit(log_name(last.number))));
  }
  std::optional<Moment> first;
  CCR_TRY(for_each_entry(archive, object, [&](const protocol::Entry& entry) -> Result<> {
    if (!first && entry.position.index >= from) first = object.header.moment_at(entry);
    return {};
  }));
  return first.value_or(object.header.moment);
}

}  // namespace

// Of two verdicts the first stands.
Result<> store_verdict(const Archive& archive, const Hole& hole, Verdict verdict) {
  const Result<Digest> written = archive.write(verdict_name(hole.kind, hole.first.number),
                                               as_bytes(verdict == Verdict::kFilled ? kFilled : kLost));
  if (!written && written.error().code != EEXIST) return tl::unexpected(written.error());
  return {};
}

Result<std::optional<Verdict>> read_verdict(const Archive& archive, Hole::Kind kind, Number first) {
  const Result<Digested> stored = archive.get(verdict_name(kind, first));
  if (stored) return as_text(stored->bytes.view()) == kFilled ? Verdict::kFilled : Verdict::kLost;
  if (stored.error().code == ENOENT) return std::nullopt;
  if (is_damage(stored.error())) return Verdict::kLost;
  return tl::unexpected(stored.error());
}

std::string Survey::describe_holes() const {
  std::vector<std::pair<UnixMicros, UnixMicros>> spans;
  for (const Hole& hole : holes) {
    if (hole.kind == Hole::Kind::kBase && hole.first.number == era && !has_base)
      continue;  // the lag shows it
    if (spans.empty() || hole.from != spans.back().second) spans.emplace_back(hole.from, hole.to);
    spans.back().second = hole.to;
  }
  std::vector<std::string> names;
  const size_t unnamed = spans.size() - std::min(spans.size(), kMostNamed);
  if (unnamed > 0)
    names.push_back(fmt::format("in {} gaps up to {}", unnamed, format_timestamp(spans[unnamed - 1].second)));
  for (const auto& [from, to] : spans | std::views::drop(unnamed)) {
    names.push_back(from == 0 ? "that damage may hide before " + format_timestamp(to)
                              : fmt::format("from {} to {}", format_timestamp(from), format_timestamp(to)));
  }
  return fmt::to_string(fmt::join(names, ", and "));
}

Result<Survey> Surveyor::survey(const LogHeader& last) {
  const std::vector<BaseId> bases = CCR_TRY(archive_.bases());
  const Number oldest = CCR_TRY(archive_.first_number());
  std::erase_if(manifests_, [&](const auto& one) { return !std::ranges::binary_search(bases, one.first); });
  std::erase_if(settled_, [&](const auto& one) { return one.first < oldest || one.first > last.era; });
  Survey survey{.era = last.era, .has_base = last.era < oldest};
  UnixMicros next_time = last.end_time();
  for (std::optional<LogHeader> end = last; end && end->era >= oldest;) {
    const auto known = settled_.find(end->era);
    Result<Era> era = known != settled_.end() ? known->second : look_at(*end, bases, next_time);
    if (!era && !is_damage(era.error())) return tl::unexpected(era.error());
    if (!era) era = Era{.usable_from = 0, .holes = {{.to = next_time}}};  // an Audit sees to the last moment
    const bool is_last = end->era == last.era;
    if (is_last) survey.has_base = era->usable_from.has_value();
    for (Hole& hole : era->holes)  // no witness of another history may be used
      hole.is_open &= hole.first.workload == last.workload && hole.first.generation == last.generation;
    if ((!is_last || survey.has_base) && std::ranges::none_of(era->holes, &Hole::is_open))
      settled_[end->era] = *era;
    survey.holes.insert(survey.holes.begin(), era->holes.begin(), era->holes.end());
    survey.begins_at = era->usable_from.value_or(UINT64_MAX);
    if (era->first_time != 0) next_time = era->first_time;
    end = era->before;
  }
  return survey;
}

Result<Surveyor::Era> Surveyor::look_at(const LogHeader& last, const std::vector<BaseId>& bases,
                                        UnixMicros next_time) {
  Era era;
  Hole hole{.first = CCR_TRY(archive_.read_header(last.era)).header, .last = last};
  if (last.era > CCR_TRY(archive_.first_number()))
    era.before = hole.before = CCR_TRY(archive_.read_header(last.era - 1)).header;
  const std::optional<Moment> first = CCR_TRY(first_moment(archive_, last, 0));
  if (first) {
    era.first_time = first->time;
    hole.best = CCR_TRY(best_base(last, bases, *first));
  }
  if (hole.best) era.usable_from = hole.best->usable_from;

  const bool begins_run = hole.first.run == hole.first.number;
  bool is_filled = false;
  if (begins_run && era.before) {
    hole.from = hole.before.end_time();
    hole.to = first ? first->time : next_time;
    const std::optional<Hole> gap = CCR_TRY(find_gap(hole));
    if (gap) era.holes.push_back(*gap);
    if (!gap && hole.best && hole.first.cause == RunCause::kGap) {
      const LogHeader end = CCR_TRY(archive_.stretch_before(hole.first.number).last()).header;
      is_filled = end.number != 0 && end.after.index >= hole.best->usable_from;
    }
  }
  if (!first || (hole.best && (is_filled || hole.best->usable_from <= first->index))) return era;
  // An archive begins with its first base, and a successor serves nobody before its witness is whole.
  const std::optional<Hole> unbased = CCR_TRY(find_unbased(hole, *first, next_time));
  const bool is_start = begins_run && era.holes.empty() && hole.best &&
                        hole.best->stands_at.value_or(hole.first.run_start) <= hole.first.run_start;
  if (unbased && !is_start) era.holes.push_back(*unbased);
  return era;
}

// The first that serves `wanted`, as a restore would find it, or else the one that comes closest.
Result<std::optional<Manifest>> Surveyor::best_base(const LogHeader& last, const std::vector<BaseId>& bases,
                                                    const Moment& wanted) {
  std::vector<BaseId> order(std::ranges::lower_bound(bases, last.run, {}, &BaseId::first_object),
                            std::ranges::upper_bound(bases, last.number, {}, &BaseId::first_object));
  std::reverse(order.begin(), std::ranges::upper_bound(order, wanted.object, {}, &BaseId::first_object));
  std::optional<Manifest> best;
  for (const BaseId& base : order) {
    if (!manifests_.contains(base)) {
      Manifest read = CCR_TRY(archive_.read(base));
      read.parts = {};
      read.peers = {};
      manifests_[base] = std::move(read);
    }
    const Manifest& manifest = manifests_.at(base);
    if (manifest.era != last.era || manifest.usable_from > last.after.index) continue;
    if (!best || manifest.usable_from < best->usable_from) best = manifest;
    if (best->usable_from <= wanted.index) break;
  }
  return best;
}

Result<std::optional<Hole>> Surveyor::find_gap(Hole hole) const {
  const LogHeader& first = hole.first;
  if (first.is_gap_silent || CCR_TRY(follows_hand_over(archive_, first))) return std::nullopt;
  if (first.cause != RunCause::kGap) return hole;
  const std::optional<Verdict> verdict = CCR_TRY(read_verdict(archive_, Hole::Kind::kLog, first.number));
  if (verdict == Verdict::kFilled) return std::nullopt;
  hole.is_open =
      !verdict && first.may_mend && (hole.before.workload == first.workload || first.generation == 0);
  return hole;
}

Result<std::optional<Hole>> Surveyor::find_unbased(Hole hole, const Moment& first,
                                                   UnixMicros next_time) const {
  hole.kind = Hole::Kind::kBase;
  hole.from = first.time;
  hole.to = next_time;
  const Index start = hole.first.run == hole.first.number ? hole.first.run_start : hole.first.before.index;
  if (hole.best) {
    const std::optional<Moment> served = CCR_TRY(first_moment(archive_, hole.last, hole.best->usable_from));
    if (served) hole.to = served->time;
    if (hole.best->stands_at <= start && hole.best->stands_at) return hole;  // no witness has a better one
  }
  hole.is_open = hole.first.may_mend && !CCR_TRY(read_verdict(archive_, hole.kind, hole.first.number));
  return hole;
}

}  // namespace ccr::archive
