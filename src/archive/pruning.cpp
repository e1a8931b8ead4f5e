#include "archive/pruning.h"

#include "archive/audit.h"

namespace ccr::archive {
namespace {

constexpr size_t kRemovalsPerCall = 100;  // in each folder; a new base may be waiting
constexpr size_t kBasesCompared = 8;

// Drafts that a crash has left go too, and files that ccr did not make stay.
Result<bool> remove_before(ObjectStore& store, const std::string& folder, const std::string& end) {
  std::vector<std::string> names;
  CCR_TRY(store.list(folder, "", [&](const Listed& object) {
    if (object.name >= end) return false;
    if (draft_of(object.name).value_or(object.name).string().size() == end.size())
      names.push_back(object.name);
    return names.size() < kRemovalsPerCall;
  }));
  for (const std::string& name : names) CCR_TRY(store.remove(name));
  return !names.empty();
}

// Of those, which are in the order of their times. A slow archiver may add a base to an era that has ended.
Result<BaseId> last_of_last_era(const Archive& archive, std::span<const BaseId> bases) {
  if (bases.size() == 1) return bases[0];
  Base best;
  for (const BaseId& base : bases.last(std::min(bases.size(), kBasesCompared))) {
    Manifest manifest = CCR_TRY(archive.read(base));
    if (manifest.era >= best.manifest.era) best = {base, std::move(manifest)};
  }
  if (best.id == bases.front()) return best.id;
  if (const std::optional<Error> damage = CCR_TRY(Audit(archive).check_first_moment(best)).damage)
    return fail("--keep removes nothing, since {}", damage->message);
  return best.id;
}

// The first of those, up to one that was taken by that age.
Result<std::span<const BaseId>> taken_by(const Archive& archive, std::span<const BaseId> bases,
                                         int64_t age_us) {
  size_t count = 0;
  for (size_t end = bases.size(), probe = end - 1; count < end; probe = count + (end - count) / 2) {
    if (CCR_TRY(archive.read(bases[probe])).age_us <= age_us) {
      count = probe + 1;
    } else {
      end = probe;
    }
  }
  return bases.first(count);
}

// Those before the runs that begin before that object.
Result<bool> remove_stretches(ObjectStore& store, Number first_object) {
  std::vector<std::string> names;
  CCR_TRY(store.list(kStretchesFolder, "", [&](const Listed& object) {
    if (object.name >= stretch_name(first_object)) return false;
    names.push_back(object.name);
    return names.size() < kRemovalsPerCall;
  }));
  for (const std::string& name : names) CCR_TRY(store.remove(name));
  return !names.empty();
}

}  // namespace

Result<bool> prune(const Archive& archive, UnixMicros oldest, int64_t oldest_age_us) {
  std::vector<BaseId> bases = CCR_TRY(archive.bases());
  std::ranges::sort(bases, {}, &BaseId::time);
  const auto later = std::ranges::upper_bound(bases, oldest, {}, &BaseId::time);
  const std::span<const BaseId> old = CCR_TRY(taken_by(archive, {bases.begin(), later}, oldest_age_us));
  if (old.empty()) return false;
  const BaseId first = CCR_TRY(last_of_last_era(archive, old));
  Number first_object = first.first_object;
  for (const BaseId& base : bases) {
    if (base.time < first.time) {
      CCR_TRY(archive.store().remove(manifest_name(base)));
    } else {
      first_object = std::min(first_object, base.first_object);
    }
  }
  const bool had_parts =
      CCR_TRY(remove_before(archive.store(), kPartsFolder, part_name({.time = first.time}, 0)));
  const bool had_log = CCR_TRY(remove_before(archive.store(), kLogFolder, log_name(first_object)));
  const bool had_pieces =
      CCR_TRY(remove_before(archive.store(), kPiecesFolder, piece_name(first_object, 0, 0)));
  const bool had_stretches = CCR_TRY(remove_stretches(archive.store(), first_object));
  return had_parts || had_log || had_pieces || had_stretches;
}

}  // namespace ccr::archive
