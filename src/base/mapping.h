// An owned memory mapping.
#pragma once

#include <sys/mman.h>

#include <utility>

#include "base/error.h"

namespace ccr {

class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Mapping() {
    if (data_ != nullptr) ::munmap(data_, size_);
  }

  // Readable and writable. Shares `fd`, or is private zeroed memory if that is -1.
  static Result<Mapping> map(int fd, size_t size, off_t offset = 0) {
    const int flags = MAP_NORESERVE | (fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED);
    void* data = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, fd, offset);
    if (data == MAP_FAILED) return fail_errno("map {} bytes", size);
    Mapping mapping;
    mapping.data_ = static_cast<uint8_t*>(data);
    mapping.size_ = size;
    return mapping;
  }

  uint8_t* data() const { return data_; }
  size_t size() const { return size_; }

 private:
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace ccr
