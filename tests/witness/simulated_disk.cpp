#include "tests/witness/simulated_disk.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <set>
#include <thread>

namespace ccr::witness {
namespace {

constexpr size_t kAtomicWriteSize = 512;

std::mutex disk_mutex;
SimulatedDisk* disk = nullptr;

Path path_of(int fd) { return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)); }

struct {
  std::mutex mutex;
  std::string root;  // empty without a Size
  uint64_t bytes = 0;
  std::set<int> nameless;  // descriptors, which may have been closed or used again since
  int refusals = 0;

  bool has(const Path& path) const { return !root.empty() && path.string().starts_with(root); }

  uint64_t used() const {
    std::map<ino_t, uint64_t> files;
    const auto add = [&](const std::string& path) {
      if (struct stat status{}; ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode))
        files[status.st_ino] = status.st_blocks * S_BLKSIZE;
    };
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator file(root, error); file != end(file);
         file.increment(error))
      add(file->path());
    for (const int fd : nameless) {
      const std::string link = fmt::format("/proc/self/fd/{}", fd);
      if (has(std::filesystem::read_symlink(link, error))) add(link);
    }
    uint64_t total = 0;
    for (const auto& [inode, size] : files) total += size;
    return total;
  }
} sized;

// Now and then it refuses a write, or ends one early, as the kernel may.
class SimulatedWriter final : public AsyncWriter {
 public:
  explicit SimulatedWriter(int event_fd) : event_fd_(event_fd) {}

  bool start(int fd, ByteView bytes, uint64_t offset) override {
    CCR_CHECK(!result_.valid());
    if (++count_ % 11 == 0) return false;
    std::promise<int> ended;
    result_ = ended.get_future();
    const size_t size = count_ % 13 == 0 ? kAtomicWriteSize * 8 : bytes.size();
    thread_ = std::jthread([=, this, is_cancelled = count_ % 7 == 0, ended = std::move(ended)]() mutable {
      ended.set_value(is_cancelled ? -ECANCELED : write(fd, bytes.first(size), offset));
      ::eventfd_write(event_fd_, 1);
    });
    return true;
  }

  std::optional<int> take_result() override {
    if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return std::nullopt;
    return result_.get();
  }

  void wait() override { result_.wait(); }

 private:
  static int write(int fd, ByteView bytes, uint64_t offset) {
    const ssize_t written = ::pwrite(fd, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    return written < 0 || ::fdatasync(fd) != 0 ? -errno : static_cast<int>(written);
  }

  const int event_fd_;
  int count_ = 0;
  std::future<int> result_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<AsyncWriter> open_simulated_writer(int event_fd) {
  return std::make_unique<SimulatedWriter>(event_fd);
}

SimulatedDisk::Size::Size(const Path& root, uint64_t bytes) {
  const std::scoped_lock lock(sized.mutex);
  sized.root = std::filesystem::weakly_canonical(root);
  sized.bytes = bytes;
  sized.refusals = 0;
}

SimulatedDisk::Size::~Size() {
  const std::scoped_lock lock(sized.mutex);
  sized.root.clear();
}

void SimulatedDisk::Size::set(uint64_t bytes) {
  const std::scoped_lock lock(sized.mutex);
  sized.bytes = bytes;
}

uint64_t SimulatedDisk::Size::used() const {
  const std::scoped_lock lock(sized.mutex);
  return sized.used();
}

int SimulatedDisk::Size::refusals() const {
  const std::scoped_lock lock(sized.mutex);
  return sized.refusals;
}

SimulatedDisk::SimulatedDisk(const Path& directory, Observer observer)
    : directory_(std::filesystem::weakly_canonical(directory)), observer_(std::move(observer)) {
  for (auto& [name, contents] : read_files(directory_))
    names_[name] = std::make_shared<File>(File{std::move(contents)});
  durable_names_ = names_;
  const std::scoped_lock lock(disk_mutex);
  disk = this;
}

SimulatedDisk::~SimulatedDisk() {
  const std::scoped_lock lock(disk_mutex);
  disk = nullptr;
}

int SimulatedDisk::intercept(Call call, const Path& path, const std::function<int()>& real,
                             const Path& target, ByteView bytes, uint64_t offset) {
  const Path full_path = std::filesystem::weakly_canonical(path);
  std::unique_lock lock(disk_mutex);
  if (disk == nullptr || (full_path != disk->directory_ && full_path.parent_path() != disk->directory_)) {
    lock.unlock();
    return real();
  }
  const Operation operation{full_path == disk->directory_ ? Call::kSyncDirectory : call,
                            full_path.filename()};
  const Verdict verdict = disk->observer_(operation);
  if (verdict.error != 0) {
    errno = verdict.error;
    return -1;
  }
  const int result = real();
  if (result >= 0 && !verdict.ignored) disk->record(operation, target.filename(), bytes, offset);
  return result;
}

void SimulatedDisk::record(const Operation& operation, const std::string& target, ByteView bytes,
                           uint64_t offset) {
  const auto change_name = [&](const NameChange& change) {
    apply(change, names_);
    unsynced_names_.push_back(change);
  };
  // A scratch file has no name.
  const FilePtr file = names_.contains(operation.name) ? names_[operation.name] : std::make_shared<File>();
  switch (operation.call) {
    case Call::kCreate:
      return change_name({"", operation.name, file});
    case Call::kRename:
      return change_name({operation.name, target, file});
    case Call::kUnlink:
      return change_name({operation.name, "", nullptr});
    case Call::kWrite:
    case Call::kAllocate:
    case Call::kDeallocate:
      return file->unsynced.push_back({offset, {bytes.begin(), bytes.end()}});
    case Call::kSyncFile:
      for (const Write& write : std::exchange(file->unsynced, {}))
        apply(write, file->durable, [] { return true; });
      return;
    case Call::kSyncDirectory:
      durable_names_ = names_;
      unsynced_names_.clear();
  }
}

FileContents SimulatedDisk::after_power_loss(std::mt19937_64& random) const {
  const uint64_t tenths_kept = std::array{0, 5, 9, 10}.at(random() % 4);
  const auto survives = [&] { return random() % 10 < tenths_kept; };
  Names names = durable_names_;
  for (const NameChange& change : unsynced_names_) {
    if (random() % 2 == 0) apply(change, names);
  }
  FileContents files;
  for (const auto& [name, file] : names) {
    Bytes& contents = files[name] = file->durable;
    for (const Write& write : file->unsynced) apply(write, contents, survives);
  }
  return files;
}

void SimulatedDisk::apply(const NameChange& change, Names& names) {
  names.erase(change.removed);
  if (change.file) names[change.added] = change.file;
}

void SimulatedDisk::apply(const Write& write, Bytes& contents, const std::function<bool()>& survives) {
  if (write.bytes.empty() && survives()) contents.resize(std::max(contents.size(), write.offset));
  for (size_t done = 0; done < write.bytes.size(); done += kAtomicWriteSize) {
    if (!survives()) continue;
    const size_t size = std::min(kAtomicWriteSize, write.bytes.size() - done);
    contents.resize(std::max(contents.size(), write.offset + done + size));
    std::copy_n(write.bytes.data() + done, size, contents.data() + write.offset + done);
  }
}

FileContents read_files(const Path& directory) {
  FileContents files;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(directory, absent)) {
    files[file.path().filename()] = read_file(file.path(), kGiB).value();
  }
  return files;
}

void write_files(const Path& directory, const FileContents& files) {
  std::filesystem::remove_all(directory);
  std::filesystem::create_directories(directory);
  for (const auto& [name, contents] : files) std::ofstream(directory / name) << as_text(contents);
}

}  // namespace ccr::witness

using ccr::witness::path_of;
using ccr::witness::SimulatedDisk;
using ccr::witness::sized;
using Call = SimulatedDisk::Call;

// NOLINTBEGIN(bugprone-reserved-identifier): the linker's --wrap chooses these names
extern "C" {

int __real_fallocate(int fd, int mode, off_t offset, off_t size);

// Allocates what a call is about to need. If that does not fit, it frees the part that the call would add.
static bool fits(int fd, off_t offset, off_t size) {
  const std::scoped_lock lock(sized.mutex);
  if (!sized.has(path_of(fd))) return true;
  struct stat before{};
  struct stat after{};
  ::fstat(fd, &before);
  if (before.st_nlink == 0) sized.nameless.insert(fd);
  __real_fallocate(fd, FALLOC_FL_KEEP_SIZE, offset, size);
  ::fstat(fd, &after);
  if (after.st_blocks <= before.st_blocks || sized.used() <= sized.bytes) return true;
  const off_t added = std::min<off_t>(size, (after.st_blocks - before.st_blocks) * S_BLKSIZE);
  __real_fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset + size - added, added);
  if (offset + size > before.st_size) std::ignore = ::ftruncate(fd, before.st_size);
  ++sized.refusals;
  errno = ENOSPC;
  return false;
}

int __real_open(const char* path, int flags, mode_t mode);
int __wrap_open(const char* path, int flags, mode_t mode) {
  const auto real = [&] { return __real_open(path, flags, mode); };
  return (flags & O_CREAT) != 0 ? SimulatedDisk::intercept(Call::kCreate, path, real) : real();
}

ssize_t __real_pwrite(int fd, const void* data, size_t size, off_t offset);
ssize_t __wrap_pwrite(int fd, const void* data, size_t size, off_t offset) {
  const auto real = [&] {
    return fits(fd, offset, static_cast<off_t>(size))
               ? static_cast<int>(__real_pwrite(fd, data, size, offset))
               : -1;
  };
  return SimulatedDisk::intercept(Call::kWrite, path_of(fd), real, {},
                                  {static_cast<const uint8_t*>(data), size}, offset);
}

int __wrap_fallocate(int fd, int mode, off_t offset, off_t size) {
  const auto real = [&] { return __real_fallocate(fd, mode, offset, size); };
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0)
    return SimulatedDisk::intercept(Call::kDeallocate, path_of(fd), real, {}, ccr::Bytes(size), offset);
  const auto if_it_fits = [&] { return fits(fd, offset, size) ? real() : -1; };
  return SimulatedDisk::intercept(Call::kAllocate, path_of(fd), if_it_fits, {}, {}, offset + size);
}

// No test cuts the real power, so none waits for a real sync.
int __wrap_fsync(int fd) {
  return SimulatedDisk::intercept(Call::kSyncFile, path_of(fd), [] { return 0; });
}
int __wrap_fdatasync(int fd) { return __wrap_fsync(fd); }

int __real_rename(const char* from, const char* to);
int __wrap_rename(const char* from, const char* to) {
  return SimulatedDisk::intercept(Call::kRename, from, [&] { return __real_rename(from, to); }, to);
}

int __real_statvfs(const char* path, struct statvfs* disk);
int __wrap_statvfs(const char* path, struct statvfs* disk) {
  if (__real_statvfs(path, disk) != 0) return -1;
  uint64_t most = SimulatedDisk::most_free_bytes;
  if (const std::scoped_lock lock(sized.mutex); sized.has(std::filesystem::weakly_canonical(path)))
    most = sized.bytes - std::min(sized.bytes, sized.used());
  disk->f_bavail = std::min(disk->f_bavail, most / disk->f_frsize);
  return 0;
}

int __real_unlink(const char* path);
int __wrap_unlink(const char* path) {
  return SimulatedDisk::intercept(Call::kUnlink, path, [&] { return __real_unlink(path); });
}
}
// NOLINTEND(bugprone-reserved-identifier)
