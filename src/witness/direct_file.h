// Files that bypass the page cache, so that a witness costs its host no memory and no write-back bursts.
#pragma once

#include <cstdlib>
#include <functional>
#include <memory>

#include "witness/async_writer.h"
#include "witness/files.h"

namespace ccr::witness {

// Every write covers whole sectors of this size, so none touches a physical sector that an earlier one
// filled.
inline constexpr size_t kSectorSize = 4096;

inline constexpr size_t kSmallRequestSize = 128 * kKiB;

constexpr uint64_t round_up(uint64_t size) { return (size + kSectorSize - 1) / kSectorSize * kSectorSize; }

inline bool is_lack_of_room(const Error& error) { return error.code == ENOSPC || error.code == EDQUOT; }

// Scratch memory that direct I/O can use.
class AlignedBuffer {
 public:
  // Grows if it must, and then keeps only the first `keep` bytes.
  std::span<uint8_t> first(size_t size, size_t keep = 0);
  // Copies `bytes` in, and adds zeros up to a whole sector.
  ByteView padded(ByteView bytes);

 private:
  struct Free {
    void operator()(uint8_t* data) const { std::free(data); }
  };
  std::unique_ptr<uint8_t, Free> data_;
  size_t capacity_ = 0;
};

// Decides how fast bulk I/O goes. This one never waits. Several threads may call it at once.
class Pace {
 public:
  static Pace& full_speed();  // always urgent
  virtual ~Pace() = default;

  virtual Result<> admit(size_t /*bytes*/) { return {}; }  // may sleep; an error abandons the work
  // Makes one request of that size, when it may.
  virtual Result<> perform(size_t bytes, const std::function<Result<>()>& request) {
    return admit(bytes).and_then(request);
  }
  virtual bool is_urgent() const { return false; }  // the work may then use many threads
  // Unless it is urgent, bulk I/O goes in small requests, so that no append queues behind a large one.
  virtual size_t request_size() const { return is_urgent() ? kMiB : kSmallRequestSize; }
  virtual void report(double /*fraction_done*/) {}
};

// Offsets, sizes and addresses are multiples of kSectorSize. Several threads may use one file at once.
class DirectFile {
 public:
  static Result<DirectFile> open(const Path& path, int flags, Files& files = Files::of_kernel());

  Result<> read(std::span<uint8_t> to, uint64_t offset, Pace& pace) const;
  Result<> write(ByteView bytes, uint64_t offset, Pace& pace) const;

  Result<> write_durably(ByteView bytes, uint64_t offset) const;
  bool start_write(AsyncWriter& writer, ByteView bytes, uint64_t offset) const {
    return writer.start(file_->descriptor(), bytes, offset);
  }
  // Waits for whoever has the file locked. A lock lasts until the file is closed and its writes have ended,
  // and an AsyncWriter's may outlive its process.
  Result<> lock() const;
  Result<> sync() const;
  Result<> allocate(uint64_t size) const;
  void try_to_allocate(uint64_t offset, uint64_t size) const;  // unlike that, while others write
  Result<> deallocate(uint64_t offset, uint64_t size) const;   // if the file system can
  Result<> truncate(uint64_t size) const;
  Result<uint64_t> size() const;
  Result<uint64_t> allocated_bytes() const;
  const Path& path() const { return path_; }

 private:
  Path path_;
  std::unique_ptr<OpenFile> file_;
};

}  // namespace ccr::witness
