#include "base/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "base/hash.h"

#include "base/file_parts.h"
#include "base/shortage.h"

namespace ccr {
namespace {

// A new folder outlives a power loss only once its parent has been synced, and so on upwards.
Result<> make_directory(const Path& path, mode_t mode) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return {};
  const Path parent = path.parent_path();
  if (!path.has_filename() || path.filename() == ".") return make_directory(parent, mode);
  CCR_TRY(make_directory(parent, ACCESSPERMS));
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST)
    return fail_errno("cannot create {}", path.string());
  if (!std::filesystem::is_directory(path, ignored)) return fail("{} is not a folder", path.string());
  return sync_directory(parent);
}

Result<Bytes> read_to_end(int fd, const Path& path, size_t max_size) {
  Bytes bytes;
  for (uint8_t piece[4096]; bytes.size() <= max_size;) {
    const ssize_t count = ::read(fd, piece, sizeof piece);
    if (count < 0) return fail_errno("cannot read {}", path.string());
    if (count == 0) return bytes;
    bytes.insert(bytes.end(), piece, piece + count);
  }
  return fail("{} has more than the limit of {} bytes", path.string(), max_size);
}

}  // namespace

Result<Fd> open_file(const Path& path, int flags, mode_t mode) {
  Fd fd(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!fd) return noted(fail_errno("cannot open {}", path.string()));
  return fd;
}

Result<> read_at(int fd, std::span<uint8_t> to, uint64_t offset) {
  while (!to.empty()) {
    const ssize_t count = ::pread(fd, to.data(), to.size(), static_cast<off_t>(offset));
    if (count < 0) return fail_errno("read");
    if (count == 0) return fail("read: the file ends at byte {}", offset);
    to = to.subspan(count);
    offset += count;
  }
  return {};
}

Result<> write_at(int fd, ByteView bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(fd, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return fail_errno("write");
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

Result<Bytes> read_file(const Path& path, size_t max_size) {
  const Fd fd = CCR_TRY(open_file(path, O_RDONLY | O_NONBLOCK));
  struct stat status{};
  if (::fstat(fd.get(), &status) != 0) return fail_errno("cannot read {}", path.string());
  if (!S_ISREG(status.st_mode)) return fail("{} is not a regular file", path.string());
  if (static_cast<size_t>(status.st_size) > max_size) {
    return fail("{} has {} bytes, and the limit is {}", path.string(), status.st_size, max_size);
  }
  if (status.st_size == 0) return read_to_end(fd.get(), path, max_size);  // as those in /proc say
  Bytes bytes(status.st_size);
  if (const Result<> read = read_at(fd.get(), bytes, 0); !read)
    return tl::unexpected(
        Error{fmt::format("{}: {}", path.string(), read.error().message), read.error().code});
  return bytes;
}

Result<> replace_file(const Path& path, ByteView bytes, mode_t mode) {
  return replace_file_by_parts(path, {&bytes, 1}, mode);
}

Result<> replace_file_by_parts(const Path& path, std::span<const ByteView> parts, mode_t mode) {
  const Path draft = fmt::format("{}.{:x}.new", path.string(), random_id());
  const auto write = [&]() -> Result<> {
    {
      const Fd fd = CCR_TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL, mode));
      for (uint64_t at = 0; const ByteView part : parts)
        CCR_TRY(write_at(fd.get(), part, std::exchange(at, at + part.size())));
      if (::fsync(fd.get()) != 0) return fail_errno("sync {}", path.string());
    }
    if (::rename(draft.c_str(), path.c_str()) != 0) return fail_errno("replace {}", path.string());
    return sync_directory(std::filesystem::absolute(path).parent_path());
  };
  Result<> written = write();
  if (!written) ::unlink(draft.c_str());
  return written;
}

std::optional<Path> draft_of(const Path& path) {
  const std::string id = path.stem().extension();
  const bool is_draft = path.extension() == ".new" && id.size() > 1 &&
                        id.find_first_not_of("0123456789abcdef", 1) == std::string::npos;
  return is_draft ? std::optional(path.parent_path() / path.stem().stem()) : std::nullopt;
}

Result<std::vector<Path>> list_directory(const Path& path) {
  std::vector<Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator next(path, error), end; !error && next != end;
       next.increment(error)) {
    files.push_back(next->path());
  }
  errno = error.value();
  if (error) return noted(fail_errno("cannot list {}", path.string()));
  return files;
}

Result<> sync_directory(const Path& path) {
  const Fd fd = CCR_TRY(open_file(path, O_RDONLY | O_DIRECTORY));
  if (::fsync(fd.get()) != 0) return fail_errno("sync {}", path.string());
  return {};
}

Result<> make_private_directory(const Path& path) {
  return make_directory(std::filesystem::absolute(path), S_IRWXU);
}

Result<Fd> keep_program_in_memory(ByteView program) {
  constexpr unsigned kExecutable = 0x10;  // MFD_EXEC, of Linux 6.3
  Fd memory(::memfd_create("ccr-program", MFD_CLOEXEC | kExecutable));
  if (!memory) memory = Fd(::memfd_create("ccr-program", MFD_CLOEXEC));  // it can still be read and sent
  if (!memory) return fail_errno("cannot keep a program in memory");
  CCR_TRY(write_at(memory.get(), program, 0));
  return memory;
}

Result<uint64_t> room_for_files(const Path& path, uint64_t files) {
  struct statvfs disk{};
  if (::statvfs(path.c_str(), &disk) != 0) return fail_errno("{}: stat", path.string());
  const bool lacks_inodes = disk.f_files != 0 && disk.f_favail < files;  // btrfs counts none
  return lacks_inodes ? 0 : uint64_t{disk.f_bavail} * disk.f_frsize;
}

Result<int> prepare_descriptors() {
  constexpr int kPresized = 16'384;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return fail_errno("cannot read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) return fail_errno("cannot raise the limit on open files");
  const auto count = static_cast<int>(limit.rlim_cur);
  // Each time the kernel grows a threaded process's table, all who open anything wait for an RCU grace
  // period, which is hundreds of milliseconds on a busy machine. So grow it now.
  const Fd last(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(count, kPresized) - 1));
  return count;
}

}  // namespace ccr
