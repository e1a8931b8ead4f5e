#include "witness/stopgaps.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "witness/direct_file.h"

namespace ccr::witness {
namespace {

using protocol::Stretch;

constexpr uint64_t kBlankBytes = 256 * kKiB;  // of zeros, over which a write changes no metadata
constexpr uint64_t kFullBytes = 16 * kMiB;    // a file with this much takes no further batch
constexpr Duration kRetryInterval = 5s;
constexpr uint64_t kFolderId = 0;  // among the unread, while it cannot be listed. No file is made meanwhile.

}  // namespace

void Stopgaps::find_files() {
  const Result<std::vector<Path>> paths = disk_.files().list(folder_);
  std::map<uint64_t, Unread> found;
  if (!paths && paths.error().code != ENOENT)
    found[kFolderId] = {folder_, 0, paths.error(), clock_() + kRetryInterval};
  for (const Path& path : paths.value_or(std::vector<Path>())) {
    const uint64_t id = std::strtoull(path.filename().c_str(), nullptr, 16);
    if (path == path_of(id)) found[id] = {path, disk_.files().size(path).value_or(0)};
  }
  const std::scoped_lock lock(mutex_);
  unread_ = std::move(found);
}

// Its last write may have been torn, so nothing is added to it.
bool Stopgaps::read_next(Time now) {
  std::unique_lock lock(mutex_);
  const auto due = std::ranges::find_if(unread_, [&](const auto& one) { return one.second.next_try <= now; });
  if (due == unread_.end()) return false;
  auto& [id, unread] = *due;
  lock.unlock();
  if (id == kFolderId) {
    find_files();
    return true;
  }
  const Result<std::vector<StopgapBatch>> batches = read_batches(id);
  lock.lock();
  if (batches) {
    File& file = files_.emplace_back(File{.id = id, .end = unread.bytes, .can_grow = false});
    for (const StopgapBatch& batch : *batches) {
      batch.add_to(file.stretches);
      if (!batch.entries.empty()) file.name = batch.name;
    }
  } else if (batches.error().code != ENOENT) {
    if (!std::exchange(unread.problem, batches.error())) {
      spdlog::warn("cannot use the stopgap log {}, which is kept: {}", unread.path.string(),
                   batches.error().message);
    }
    unread.next_try = std::max(now, clock_()) + kRetryInterval;
    return true;
  }
  unread_.erase(due);
  return true;
}

std::vector<Stopgaps::Unread> Stopgaps::unread() {
  const std::scoped_lock lock(mutex_);
  std::vector<Unread> all;
  all.reserve(unread_.size());
  for (const auto& [id, one] : unread_) all.push_back(one);
  return all;
}

tl::unexpected<Error> Stopgaps::distrust_files(protocol::WorkloadId workload, const std::string& why) {
  const std::scoped_lock lock(mutex_);
  files_.remove_if([&](const File& file) {
    if (file.is_busy || !file.is_of(workload)) return false;
    unread_[file.id] = {path_of(file.id), file.end};
    return true;
  });
  return tl::unexpected(Error{why, ESTALE});
}

Result<std::vector<StopgapBatch>> Stopgaps::read_batches(uint64_t id) const {
  return decode_stopgap(id, CCR_TRY(disk_.files().read(path_of(id), kFullBytes + kStopgapFrame.max_size)));
}

Result<uint64_t> Stopgaps::make_blank() const {
  const uint64_t id = random_id();
  CCR_TRY(disk_.files().make_directory(folder_));
  const DirectFile file = CCR_TRY(DirectFile::open(path_of(id), O_WRONLY | O_CREAT | O_EXCL, disk_.files()));
  AlignedBuffer zeros;
  const Result<> made = file.write_durably(zeros.padded(Bytes(kBlankBytes)), 0).and_then([&] {
    return disk_.files().sync_directory(folder_);
  });
  if (!made) std::ignore = disk_.files().remove(path_of(id));
  return made.map([&] { return id; });
}

Result<> Stopgaps::keep_blanks(size_t count) {
  size_t kept = 0;
  remove_if([&](const File& file) { return file.stretches.empty() && (!file.can_grow || kept++ >= count); });
  for (; kept < count; ++kept) {
    CCR_TRY(check_room());
    const uint64_t id = CCR_TRY(make_blank());
    const std::scoped_lock lock(mutex_);
    files_.push_back({id});
  }
  return {};
}

// The witness that ends the need for a log may have to go on the same disk.
Result<> Stopgaps::check_room(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  if (unread_.contains(kFolderId)) return tl::unexpected(*unread_.at(kFolderId).problem);
  uint64_t taken = 0;
  for (const auto& [id, file] : unread_) taken += file.bytes;
  for (const File& file : files_) taken += file.end;
  lock.unlock();
  if (CCR_TRY(disk_.free_bytes()) > 0 && disk_.admits(kStopgapFrame.max_size + bytes, taken)) return {};
  return tl::unexpected(Error{fmt::format("the disk of {} is too full", folder_.string()), ENOSPC});
}

Result<Stopgaps::File*> Stopgaps::take_file(protocol::WorkloadId workload) {
  std::unique_lock lock(mutex_);
  File* found = nullptr;
  for (File& file : files_) {
    const bool suits = file.is_of(workload) || (file.stretches.empty() && found == nullptr);
    if (suits && file.can_grow && !file.is_busy) found = &file;
  }
  if (found == nullptr) {
    lock.unlock();
    const uint64_t id = CCR_TRY(make_blank());
    lock.lock();
    found = &files_.emplace_back(File{id});
  }
  found->is_busy = true;
  return found;
}

Result<uint64_t> Stopgaps::write(const File& file, const StopgapBatch& batch) const {
  SectorFrame frame;
  const ByteView sectors = CCR_TRY(encode(batch, file.id, file.end, frame));
  const DirectFile opened = CCR_TRY(DirectFile::open(path_of(file.id), O_WRONLY, disk_.files()));
  CCR_TRY(opened.write_durably(sectors, file.end));
  return sectors.size();
}

Result<> Stopgaps::append(const StopgapBatch& batch) {
  CCR_TRY(check_room());
  File& file = *CCR_TRY(take_file(batch.workload));
  const Result<uint64_t> written = write(file, batch);
  const std::scoped_lock lock(mutex_);
  if (written && !batch.entries.empty()) {
    file.end += *written;
    file.name = batch.name;
    batch.add_to(file.stretches);
  }
  file.can_grow = written && file.end < kFullBytes;
  file.is_busy = false;
  return written.map([](uint64_t) {});
}

void Stopgaps::look_for_moved_files() {
  std::map<uint64_t, bool> is_away;
  std::unique_lock lock(mutex_);
  for (const File& file : files_) {
    if (!file.stretches.empty()) is_away[file.id] = false;
  }
  lock.unlock();
  for (auto& [id, away] : is_away) {
    const Result<uint64_t> size = disk_.files().size(path_of(id));
    away = !size && size.error().code == ENOENT;
  }
  lock.lock();
  for (File& file : files_) file.is_away = is_away[file.id];
}

std::vector<Stretch> Stopgaps::list() {
  std::vector<Stretch> pieces;
  {
    const std::scoped_lock lock(mutex_);
    for (const File& file : files_) {
      if (!file.is_away) pieces.insert(pieces.end(), file.stretches.begin(), file.stretches.end());
    }
  }
  std::ranges::sort(pieces, {},
                    [](const Stretch& one) { return std::tuple(one.workload, one.generation, one.last); });
  std::vector<Stretch> joined;
  for (Stretch& piece : pieces) add_stretch(joined, std::move(piece));
  return joined;
}

std::map<protocol::WorkloadId, std::string> Stopgaps::workloads() {
  const std::scoped_lock lock(mutex_);
  std::map<protocol::WorkloadId, std::string> names;
  for (const File& file : files_) {
    if (!file.stretches.empty()) names[file.stretches[0].workload] = file.name;
  }
  return names;
}

Result<> Stopgaps::read(const Stretch& stretch,
                        const std::function<Result<>(const protocol::Entry&)>& visit) {
  protocol::Mark next{stretch.last.term, stretch.after.index + 1};
  const auto has_next = [&](const File& file) {
    return file.is_of(stretch.workload) && std::ranges::any_of(file.stretches, [&](const Stretch& one) {
             return one.generation == stretch.generation && one.has(next);
           });
  };
  while (stretch.has(next)) {
    std::unique_lock lock(mutex_);
    const auto file = std::ranges::find_if(files_, has_next);
    if (file == files_.end()) return fail("no stopgap log has entry {}", next.index);
    const uint64_t id = file->id;
    lock.unlock();
    const protocol::Mark first = next;
    const Result<std::vector<StopgapBatch>> batches = read_batches(id);
    if (!batches) return distrust_files(stretch.workload, batches.error().message);
    for (const StopgapBatch& batch : *batches) {
      for (const protocol::Entry& entry : batch.entries) {
        if (batch.generation != stretch.generation || entry.position.mark() != next || !stretch.has(next))
          continue;
        CCR_TRY(visit(entry));
        ++next.index;
      }
    }
    if (next == first) return distrust_files(stretch.workload, path_of(id).string() + " is damaged");
  }
  return {};
}

std::vector<std::pair<Path, Stretch>> Stopgaps::pieces(protocol::WorkloadId workload) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::pair<Path, Stretch>> all;
  for (const File& file : files_) {
    if (!file.is_of(workload)) continue;
    for (const Stretch& stretch : file.stretches) all.emplace_back(path_of(file.id), stretch);
  }
  return all;
}

void Stopgaps::remove(protocol::WorkloadId workload, const std::function<bool(const Stretch&)>& is_obsolete) {
  remove_if([&](const File& file) {
    return file.is_of(workload) && std::ranges::all_of(file.stretches, is_obsolete);
  });
}

// A file that cannot be removed is found again at the next start.
void Stopgaps::remove_if(const std::function<bool(const File&)>& goes) {
  std::vector<uint64_t> ids;
  {
    const std::scoped_lock lock(mutex_);
    files_.remove_if([&](const File& file) {
      if (file.is_busy || !goes(file)) return false;
      ids.push_back(file.id);
      return true;
    });
  }
  for (const uint64_t id : ids) std::ignore = disk_.files().remove(path_of(id));
}

}  // namespace ccr::witness
