#include "copy/spill.h"

#include <fcntl.h>

#include "base/hash.h"
#include "image/threads.h"

namespace ccr::copy {
namespace {

constexpr size_t kFileSize = 32 * kMiB;

class Loan final : public protocol::Kept::Place {
 public:
  Loan(Blob bytes, MemoryBudget::Booking booking) : bytes_(std::move(bytes)), booking_(std::move(booking)) {}
  Result<Blob> read() const override { return bytes_; }

 private:
  Blob bytes_;
  MemoryBudget::Booking booking_;
};

}  // namespace

struct Spill::File {
  File(Fd opened, std::shared_ptr<witness::DiskBudget> budget)
      : fd(std::move(opened)), disk(std::move(budget)) {}
  ~File() { image::dispose(std::make_shared<Fd>(std::move(fd))); }  // gigabytes may go at once

  Fd fd;
  std::shared_ptr<witness::DiskBudget> disk;
  witness::DiskBudget::Loan loan{*disk};
};

// After a failed write-back Linux counts a page as clean, and once it has dropped it reads something else.
class Spill::Extent final : public protocol::Kept::Place {
 public:
  Extent(std::shared_ptr<const File> file, size_t offset, ByteView bytes)
      : file_(std::move(file)), offset_(offset), size_(bytes.size()), checksum_(checksum(bytes)) {}

  Result<Blob> read() const override {
    Bytes bytes(size_);
    const Result<> read = read_at(file_->fd.get(), bytes, offset_);
    if (read && checksum(bytes) == checksum_) return Blob(std::move(bytes));
    return fail("its host's disk has lost what was spilled to it: {}",
                read ? "a checksum fails" : read.error().message);
  }

 private:
  std::shared_ptr<const File> file_;
  size_t offset_;
  size_t size_;
  uint64_t checksum_;
};

Result<protocol::Kept> Spill::keep(Blob bytes) {
  if (bytes.empty()) return protocol::Kept();
  Result<protocol::Kept> written = write(bytes.view());
  if (written) return written;
  file_.reset();
  if (std::optional<protocol::Kept> lent = lend(std::move(bytes))) return std::move(*lent);
  return fail("its host has no memory to spare, and no disk: {}", written.error().message);
}

std::optional<protocol::Kept> Spill::lend(Blob bytes) {
  const size_t size = bytes.size();
  MemoryBudget::Booking booking;
  if (!memory_.lend(booking, size, most_bytes_)) return std::nullopt;
  return protocol::Kept(size, std::make_shared<Loan>(std::move(bytes), std::move(booking)));
}

Result<protocol::Kept> Spill::write(ByteView bytes) {
  CCR_CHECK(bytes.size() <= kFileSize);
  std::shared_ptr<File> file = file_.lock();
  if (!file || used_ + bytes.size() > kFileSize) {
    CCR_TRY(image::prepare_disposal());
    file = std::make_shared<File>(CCR_TRY(open_file(disk_->folder(), O_TMPFILE | O_RDWR)), disk_);
    if (!file->loan.grow(kFileSize)) return fail("too little of it is free");
    file_ = file;
    used_ = 0;
  }
  CCR_TRY(write_at(file->fd.get(), bytes, used_));
  const size_t offset = std::exchange(used_, used_ + bytes.size());
  return protocol::Kept(bytes.size(), std::make_shared<Extent>(std::move(file), offset, bytes));
}

}  // namespace ccr::copy
