// An owned memory mapping.
#pragma once

#include <sys/mman.h>

#include <utility>

#include "base/error.h"
#include "base/huge_page.h"

namespace ccr {

class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept
      : room_(std::exchange(other.room_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(room_, other.room_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Mapping() {
    if (room_ != nullptr) ::munmap(room_, size_ + slack());
  }

  // Readable and writable. Shares `fd`, or is private zeroed memory if that is -1. If it is large enough for
  // a huge page, it starts where one could. The kernel places a smaller one, as io_uring requires.
  static Result<Mapping> map(int fd, size_t size, off_t offset = 0) {
    Mapping mapping;
    mapping.size_ = size;
    int flags = MAP_NORESERVE | (fd < 0 ? kPrivate : MAP_SHARED);
    if (mapping.slack() > 0) {
      void* room = ::mmap(nullptr, size + mapping.slack(), PROT_NONE, MAP_NORESERVE | kPrivate, -1, 0);
      if (room == MAP_FAILED) return fail_errno("map {} bytes", size);
      mapping.room_ = static_cast<uint8_t*>(room);
      flags |= MAP_FIXED;
    }
    void* data = ::mmap(mapping.data(), size, PROT_READ | PROT_WRITE, flags, fd, offset);
    if (data == MAP_FAILED) return fail_errno("map {} bytes", size);
    if (mapping.room_ == nullptr) mapping.room_ = static_cast<uint8_t*>(data);
    return mapping;
  }

  uint8_t* data() const {
    return slack() == 0 ? room_ : room_ + -reinterpret_cast<uintptr_t>(room_) % kHugePageSize;
  }
  size_t size() const { return size_; }

 private:
  static constexpr int kPrivate = MAP_PRIVATE | MAP_ANONYMOUS;

  size_t slack() const { return size_ < kHugePageSize ? 0 : kHugePageSize; }

  uint8_t* room_ = nullptr;  // of `size_` and the slack
  size_t size_ = 0;
};

}  // namespace ccr
