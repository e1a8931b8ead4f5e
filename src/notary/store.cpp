#include "notary/store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <bit>

#include "base/hash.h"

namespace ccr::notary {
namespace {

constexpr size_t kLeastFileBytes = 512 * kKiB;
constexpr size_t kSnapshotsInFile = 8;  // so the entries can still grow fourfold on a full disk

size_t file_sectors_for(ByteView snapshot) {
  return std::clamp(std::bit_ceil(kSnapshotsInFile * sectors_for(snapshot.size())),
                    kLeastFileBytes / kSectorBytes, kMaxFileBytes / kSectorBytes);
}

void remove_drafts(const Path& path) {
  for (const Path& other : list_directory(path.parent_path()).value_or(std::vector<Path>())) {
    if (draft_of(other) == path) ::unlink(other.c_str());
  }
}

// An error that may pass, such as a lack of descriptors, must not cost the notary its id.
Result<Contents> read_contents(const Path& path) {
  const Result<Bytes> bytes = read_file(path, kMaxFileBytes);
  if (!bytes && bytes.error().code == ENOENT) return Contents{};
  if (!bytes && bytes.error().code == EIO) return Contents{.damage = bytes.error()};
  if (!bytes) return tl::unexpected(bytes.error());
  Result<Contents> contents = decode_file(*bytes);
  if (!contents) return fail("cannot read {}: {}", path.string(), contents.error().message);
  return contents;
}

}  // namespace

Result<Store> Store::open(const Path& path) {
  remove_drafts(path);
  Contents contents = CCR_TRY(read_contents(path));
  Store store(path);
  store.entries_ = std::move(contents.entries);
  if (contents.damage || contents.disk == 0) {
    store.disk_ = random_id();
    CCR_TRY(store.make_file());
    if (contents.damage)
      spdlog::warn("{} was damaged, so this host is a new notary: {}", path.string(),
                   contents.damage->message);
    return store;
  }
  store.disk_ = contents.disk;
  store.last_number_ = contents.highest;
  store.last_synced_ = contents.last_whole;
  for (size_t place = 0; place < contents.is_live.size(); ++place)
    contents.is_live[place] ? store.live_.push_back(place) : store.free_.push_back(place);
  // A killed process may have left its last batch unsynced. Without a file, the next save makes one.
  if (Result<Fd> file = open_file(path, O_RDWR); file && ::fdatasync(file->get()) == 0)
    store.file_ = std::move(*file);
  return store;
}

// 0.5.0 takes a promise for damage, so a snapshot drops each one that has ended.
Result<> Store::save(const Entries& changes) {
  for (const auto& [workload, change] : changes) needs_snapshot_ |= entries_[workload].fence && !change.fence;
  notary::apply(changes, entries_);
  const Bytes payload = encode_entries(changes);
  const bool fits = !needs_snapshot_ && live_.size() + sectors_for(payload.size()) <= file_sectors() / 2;
  Result<> saved = fits ? write_batch(payload, false) : write_snapshot();
  needs_snapshot_ = !saved;
  return saved;
}

Result<> Store::probe() {
  Result<> probed;
  if (!has_its_file()) {
    probed = fail("{} was removed, replaced or cut short", path_.string());
  } else if (::pwrite(file_.get(), "", 0, 0) != 0) {
    probed = fail_errno("write {}", path_.string());
  }
  needs_snapshot_ |= !probed;
  return probed;
}

bool Store::has_its_file() const {
  struct stat named{};
  struct stat held{};
  return ::stat(path_.c_str(), &named) == 0 && ::fstat(file_.get(), &held) == 0 &&
         named.st_dev == held.st_dev && named.st_ino == held.st_ino &&
         std::cmp_greater_equal(held.st_size, file_sectors() * kSectorBytes);
}

Result<> Store::make_file() {
  const Bytes snapshot = encode_entries(entries_);
  const size_t live = sectors_for(snapshot.size());
  const size_t sectors = file_sectors_for(snapshot);
  if (live > sectors / 2) return fail("{} cannot hold {} entries", path_.string(), entries_.size());
  Bytes bytes = encode_batch({disk_, ++last_number_, 0, static_cast<uint32_t>(sectors), true}, snapshot);
  append(bytes, blank_sectors(disk_, sectors - live));
  file_ = {};
  CCR_TRY(replace_file(path_, bytes));
  file_ = CCR_TRY(open_file(path_, O_RDWR));
  last_synced_ = last_number_;
  live_.clear();
  free_.clear();
  for (size_t place = 0; place < sectors; ++place)
    place < live ? live_.push_back(place) : free_.push_back(place);
  return {};
}

// Blocks that are written, and not only allocated, need no change of metadata at a sync.
Result<> Store::grow(size_t sectors) {
  const size_t before = file_sectors();
  if (sectors <= before) return {};
  CCR_TRY(write_at(file_.get(), blank_sectors(disk_, sectors - before), before * kSectorBytes));
  CCR_TRY(sync());
  for (size_t place = before; place < sectors; ++place) free_.push_back(place);
  return {};
}

// This process has forgotten nothing, so a file that it makes again keeps the id.
Result<> Store::write_snapshot() {
  if (!has_its_file()) return make_file();
  const Bytes snapshot = encode_entries(entries_);
  const Result<> grown = grow(file_sectors_for(snapshot));
  if (sectors_for(snapshot.size()) > std::min(free_.size(), file_sectors() / 2)) {
    return fail("{} cannot grow to hold {} entries: {}", path_.string(), entries_.size(),
                grown ? "it is at its limit" : grown.error().message);
  }
  return write_batch(snapshot, true);
}

Result<> Store::write_batch(ByteView payload, bool is_snapshot) {
  const Bytes sectors = encode_batch(
      {disk_, ++last_number_, last_synced_, static_cast<uint32_t>(file_sectors()), is_snapshot}, payload);
  const size_t count = sectors.size() / kSectorBytes;
  for (size_t first = 0, end = 1; first < count; first = end++) {
    while (end < count && free_[end] == free_[end - 1] + 1) ++end;
    const ByteView run = ByteView(sectors).subspan(first * kSectorBytes, (end - first) * kSectorBytes);
    CCR_TRY(write_at(file_.get(), run, free_[first] * kSectorBytes));
  }
  CCR_TRY(sync());
  last_synced_ = last_number_;
  if (is_snapshot) std::ranges::copy(std::exchange(live_, {}), std::back_inserter(free_));
  const auto taken = free_.begin() + static_cast<ptrdiff_t>(count);
  live_.insert(live_.end(), free_.begin(), taken);
  free_.erase(free_.begin(), taken);
  return {};
}

Result<> Store::sync() const {
  if (::fdatasync(file_.get()) != 0) return fail_errno("sync {}", path_.string());
  return {};
}

}  // namespace ccr::notary
