#include "witness/direct_file.h"

#include <algorithm>
#include <bit>

namespace ccr::witness {
namespace {

class FullSpeed final : public Pace {
  bool is_urgent() const override { return true; }
};

template <typename T>
Result<T> naming(const Path& path, Result<T> result) {
  if (!result) result.error().message.insert(0, path.string() + ": ");
  return result;
}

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

Result<DirectFile> DirectFile::open(const Path& path, int flags, Files& files) {
  DirectFile file;
  file.path_ = path;
  file.file_ = CCR_TRY(files.open(path, flags));
  return file;
}

Result<> DirectFile::read(std::span<uint8_t> to, uint64_t offset, Pace& pace) const {
  for (size_t done = 0, size = 0; done < to.size(); done += size) {
    size = std::min(pace.request_size(), to.size() - done);
    CCR_TRY(pace.perform(size,
                         [&] { return naming(path_, file_->read(to.subspan(done, size), offset + done)); }));
  }
  return {};
}

Result<> DirectFile::write(ByteView bytes, uint64_t offset, Pace& pace) const {
  for (size_t done = 0, size = 0; done < bytes.size(); done += size) {
    size = std::min(pace.request_size(), bytes.size() - done);
    CCR_TRY(pace.perform(
        size, [&] { return naming(path_, file_->write(bytes.subspan(done, size), offset + done)); }));
  }
  return {};
}

Result<> DirectFile::write_durably(ByteView bytes, uint64_t offset) const {
  CCR_TRY(naming(path_, file_->write(bytes, offset)));
  return sync();
}

Result<> DirectFile::lock() const { return naming(path_, file_->lock()); }
Result<> DirectFile::sync() const { return naming(path_, file_->sync()); }

// ext2 and NFS 3 have no fallocate, and posix_fallocate's stand-in does not work with direct I/O.
Result<> DirectFile::allocate(uint64_t size) const {
  if (Result<> done = file_->allocate(0, size); done || done.error().code != EOPNOTSUPP)
    return naming(path_, std::move(done));
  const uint64_t end = round_up(CCR_TRY(this->size()));
  AlignedBuffer buffer;
  const std::span<uint8_t> zeros = buffer.first(std::max(round_up(size), end) - end);
  std::ranges::fill(zeros, 0);
  Pace small_requests;
  return write(zeros, end, small_requests);
}

void DirectFile::try_to_allocate(uint64_t offset, uint64_t size) const {
  std::ignore = file_->allocate(offset, size);
}

Result<> DirectFile::truncate(uint64_t size) const { return naming(path_, file_->truncate(size)); }

Result<> DirectFile::deallocate(uint64_t offset, uint64_t size) const {
  Result<> done = file_->deallocate(offset, size);
  if (!done && (done.error().code == EOPNOTSUPP || done.error().code == ENOSPC)) return {};
  return naming(path_, std::move(done));
}

Result<uint64_t> DirectFile::allocated_bytes() const {
  return CCR_TRY(naming(path_, file_->sizes())).allocated_bytes;
}

Result<uint64_t> DirectFile::size() const { return CCR_TRY(naming(path_, file_->sizes())).bytes; }

}  // namespace ccr::witness
