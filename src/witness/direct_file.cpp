#include "witness/direct_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>

namespace ccr::witness {
namespace {

class FullSpeed final : public Pace {
  bool is_urgent() const override { return true; }
};

}  // namespace

std::span<uint8_t> AlignedBuffer::first(size_t size, size_t keep) {
  if (size > capacity_) {
    capacity_ = std::bit_ceil(round_up(size));
    decltype(data_) grown(static_cast<uint8_t*>(std::aligned_alloc(kSectorSize, capacity_)));
    CCR_CHECK(grown != nullptr);
    std::copy_n(data_.get(), keep, grown.get());
    data_ = std::move(grown);
  }
  return {data_.get(), size};
}

ByteView AlignedBuffer::padded(ByteView bytes) {
  const std::span<uint8_t> sectors = first(round_up(bytes.size()));
  std::fill_n(std::copy_n(bytes.data(), bytes.size(), sectors.data()), sectors.size() - bytes.size(),
              uint8_t{0});
  return sectors;
}

Pace& Pace::full_speed() {
  static Pace* const pace = new FullSpeed;  // detached threads may use it while the process exits
  return *pace;
}

Result<DirectFile> DirectFile::open(const Path& path, int flags) {
  DirectFile file;
  file.path_ = path;
  file.fd_ = CCR_TRY(open_file(path, flags));
  // Before Linux 6.6 tmpfs refuses the flag, and it has no cache to bypass.
  if (::fcntl(file.fd_.get(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    return fail_errno("cannot use direct I/O on {}", path.string());
  }
  return file;
}

Result<> DirectFile::read(std::span<uint8_t> to, uint64_t offset, Pace& pace) const {
  for (size_t done = 0, size = 0; done < to.size(); done += size) {
    size = std::min(pace.request_size(), to.size() - done);
    CCR_TRY(pace.perform(
        size, [&] { return naming_file(read_at(fd_.get(), to.subspan(done, size), offset + done)); }));
  }
  return {};
}

Result<> DirectFile::write(ByteView bytes, uint64_t offset, Pace& pace) const {
  for (size_t done = 0, size = 0; done < bytes.size(); done += size) {
    size = std::min(pace.request_size(), bytes.size() - done);
    CCR_TRY(pace.perform(
        size, [&] { return naming_file(write_at(fd_.get(), bytes.subspan(done, size), offset + done)); }));
  }
  return {};
}

Result<> DirectFile::write_durably(ByteView bytes, uint64_t offset) const {
  CCR_TRY(naming_file(write_at(fd_.get(), bytes, offset)));
  return sync();
}

Result<> DirectFile::lock() const {
  while (::flock(fd_.get(), LOCK_EX) != 0) {
    if (errno != EINTR) return fail_errno("{}: lock", path_.string());
  }
  return {};
}

Result<> DirectFile::sync() const {
  if (::fdatasync(fd_.get()) != 0) return fail_errno("{}: sync", path_.string());
  return {};
}

// ext2 and NFS 3 have no fallocate, and posix_fallocate's stand-in does not work with direct I/O.
Result<> DirectFile::allocate(uint64_t size) const {
  if (::fallocate(fd_.get(), 0, 0, static_cast<off_t>(size)) == 0) return {};
  if (errno != EOPNOTSUPP) return fail_errno("{}: allocate", path_.string());
  const uint64_t end = round_up(CCR_TRY(this->size()));
  AlignedBuffer buffer;
  const std::span<uint8_t> zeros = buffer.first(std::max(round_up(size), end) - end);
  std::ranges::fill(zeros, 0);
  Pace small_requests;
  return write(zeros, end, small_requests);
}

void DirectFile::try_to_allocate(uint64_t offset, uint64_t size) const {
  ::fallocate(fd_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(size));
}

Result<> DirectFile::truncate(uint64_t size) const {
  if (::ftruncate(fd_.get(), static_cast<off_t>(size)) != 0)
    return fail_errno("{}: truncate", path_.string());
  return {};
}

Result<> DirectFile::deallocate(uint64_t offset, uint64_t size) const {
  constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  if (::fallocate(fd_.get(), kPunch, static_cast<off_t>(offset), static_cast<off_t>(size)) == 0) return {};
  return errno == EOPNOTSUPP || errno == ENOSPC ? Result<>() : fail_errno("{}: deallocate", path_.string());
}

Result<uint64_t> DirectFile::allocated_bytes() const {
  struct stat status{};
  if (::fstat(fd_.get(), &status) != 0) return fail_errno("{}: stat", path_.string());
  return status.st_blocks * S_BLKSIZE;
}

Result<uint64_t> DirectFile::size() const {
  struct stat status{};
  if (::fstat(fd_.get(), &status) != 0) return fail_errno("{}: stat", path_.string());
  return status.st_size;
}

Result<> DirectFile::naming_file(Result<> result) const {
  if (!result) result.error().message.insert(0, path_.string() + ": ");
  return result;
}

}  // namespace ccr::witness
