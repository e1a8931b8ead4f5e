#include "witness/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

namespace ccr::witness {
namespace {

Result<> outcome_of(int result, const char* call) {
  return result == 0 ? Result<>() : fail_errno("{}", call);
}

class KernelFile final : public OpenFile {
 public:
  explicit KernelFile(Fd fd) : fd_(std::move(fd)) {}

  Result<> read(std::span<uint8_t> to, uint64_t offset) override { return read_at(fd_.get(), to, offset); }
  Result<> write(ByteView bytes, uint64_t offset) override { return write_at(fd_.get(), bytes, offset); }
  Result<> sync() override { return outcome_of(::fdatasync(fd_.get()), "sync"); }
  Result<> lock() override {
    while (::flock(fd_.get(), LOCK_EX) != 0) {
      if (errno != EINTR) return fail_errno("lock");
    }
    return {};
  }
  Result<> allocate(uint64_t offset, uint64_t size) override {
    return outcome_of(fallocate(0, offset, size), "allocate");
  }
  Result<> deallocate(uint64_t offset, uint64_t size) override {
    return outcome_of(fallocate(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size), "deallocate");
  }
  Result<> truncate(uint64_t size) override {
    return outcome_of(::ftruncate(fd_.get(), static_cast<off_t>(size)), "truncate");
  }
  Result<Sizes> sizes() override {
    struct stat status{};
    CCR_TRY(outcome_of(::fstat(fd_.get(), &status), "stat"));
    return Sizes{static_cast<uint64_t>(status.st_size), static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE};
  }
  int descriptor() const override { return fd_.get(); }

 private:
  int fallocate(int mode, uint64_t offset, uint64_t size) const {
    return ::fallocate(fd_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size));
  }

  Fd fd_;
};

class KernelFiles final : public Files {
 public:
  Result<std::unique_ptr<OpenFile>> open(const Path& path, int flags) override {
    Fd fd = CCR_TRY(open_file(path, flags));
    // Before Linux 6.6 tmpfs refuses the flag, and it has no cache to bypass.
    if (::fcntl(fd.get(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL)
      return fail_errno("cannot use direct I/O on {}", path.string());
    return std::make_unique<KernelFile>(std::move(fd));
  }
  Result<uint64_t> size(const Path& path) override {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return fail_errno("{}: stat", path.string());
    return status.st_size;
  }
  Result<> remove(const Path& path) override { return remove_file(path); }
  Result<Bytes> read(const Path& path, size_t max_size) override { return read_file(path, max_size); }
  Result<std::vector<Path>> list(const Path& directory) override { return list_directory(directory); }
  Result<> make_directory(const Path& directory) override { return make_private_directory(directory); }
  Result<> sync_directory(const Path& directory) override { return ccr::sync_directory(directory); }
  Result<uint64_t> free_bytes(const Path& directory, uint64_t inodes) override {
    return room_for_files(directory, inodes);
  }
};

}  // namespace

Files& Files::of_kernel() {
  static Files* const files = new KernelFiles;  // detached threads may use it while the process exits
  return *files;
}

Result<> remove_file(const Path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return fail_errno("cannot remove {}", path.string());
  return {};
}

}  // namespace ccr::witness
