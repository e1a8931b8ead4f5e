// A contiguous window onto one direction of a connection. Offsets count from the connection's first byte.
#pragma once

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::protocol::tcp {

class ByteRun {
 public:
  uint64_t begin() const { return begin_; }
  uint64_t end() const { return begin_ + size(); }
  size_t size() const { return bytes_.size() - dropped_; }
  bool empty() const { return size() == 0; }

  ByteView view(uint64_t from, uint64_t to) const {  // it lasts until the next change
    CCR_CHECK(begin_ <= from && from <= to && to <= end());
    return ByteView(bytes_).subspan(dropped_ + (from - begin_), to - from);
  }
  ByteView view() const { return view(begin(), end()); }

  void push(ByteView bytes) { append(bytes_, bytes); }
  void drop_before(uint64_t offset) {  // which may lie beyond the end
    if (offset <= begin_) return;
    dropped_ += std::min<uint64_t>(offset - begin_, size());
    begin_ = offset;
    if (dropped_ < size()) return;
    bytes_.erase(bytes_.begin(), bytes_.begin() + dropped_);
    dropped_ = 0;
    if (bytes_.capacity() > kKeptCapacity + 8 * bytes_.size()) bytes_.shrink_to_fit();
  }

 private:
  static constexpr size_t kKeptCapacity = 16 * kKiB;

  Bytes bytes_;
  size_t dropped_ = 0;
  uint64_t begin_ = 0;
};

}  // namespace ccr::protocol::tcp
