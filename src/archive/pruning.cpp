#include "archive/pruning.h"

namespace ccr::archive {
namespace {

constexpr size_t kRemovalsPerCall = 100;  // in each folder; a new base may be waiting
constexpr size_t kBasesCompared = 8;

// Drafts that a crash has left go too, and files that ccr did not make stay.
Result<bool> remove_before(ObjectStore& store, const std::string& folder, const std::string& end) {
  size_t count = 0;
  for (const std::string& name : CCR_TRY(store.list(folder, ""))) {
    if (name >= end) break;
    if (draft_of(name).value_or(name).string().size() != end.size()) continue;
    CCR_TRY(store.remove(name));
    if (++count == kRemovalsPerCall) break;
  }
  return count > 0;
}

Result<> check_parts(const Archive& archive, const BaseId& base, size_t count) {
  std::vector<std::string> listed;
  std::string previous = Path(part_name(base, 0)).remove_filename();
  for (size_t part = 0; part < count; ++part) {
    const std::string name = part_name(base, part);
    if (listed.empty() || listed.back() < name)
      listed = CCR_TRY(archive.store().list(kPartsFolder, previous));
    if (!std::ranges::binary_search(listed, name)) return fail("{}/{} is missing", archive.url(), name);
    previous = name;
  }
  return {};
}

// Of those, which are in the order of their times. A slow archiver may add a base to an era that has ended.
Result<BaseId> last_of_last_era(const Archive& archive, std::span<const BaseId> bases) {
  if (bases.size() == 1) return bases[0];
  std::pair<BaseId, Manifest> best;
  for (const BaseId& base : bases.last(std::min(bases.size(), kBasesCompared))) {
    Manifest manifest = CCR_TRY(archive.read(base));
    if (manifest.era >= best.second.era) best = {base, std::move(manifest)};
  }
  const Number start = best.first.first_object;
  if (CCR_TRY(archive.read(start)).digest != best.second.first_object) return archive.misfit(log_name(start));
  CCR_TRY(check_parts(archive, best.first, best.second.parts.size()));
  return best.first;
}

}  // namespace

Result<bool> prune(const Archive& archive, UnixMicros oldest) {
  std::vector<BaseId> bases = CCR_TRY(archive.bases());
  std::ranges::sort(bases, {}, &BaseId::time);
  const auto later = std::ranges::upper_bound(bases, oldest, {}, &BaseId::time);
  if (later == bases.begin()) return false;
  const BaseId first = CCR_TRY(last_of_last_era(archive, {bases.begin(), later}));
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
  return had_parts || had_log || had_pieces;
}

}  // namespace ccr::archive
