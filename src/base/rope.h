// A long message that shares its large parts with their owners, so that it can be hashed, sent or written
// without a copy of the whole. One thread at a time.
#pragma once

#include "base/bytes.h"

namespace ccr {

class Rope {
 public:
  Rope() = default;
  explicit Rope(Bytes bytes) : tail_(std::move(bytes)) {}

  Bytes& tail() { return tail_; }  // to append to. It stays valid, but the other calls may empty it
  void share(const Blob& part);
  void append(const Rope& other);

  uint64_t size() const { return shared_size_ + tail_.size(); }
  std::vector<ByteView> parts() const;         // they last until the next change
  uint64_t checksum(uint64_t seed = 0) const;  // as of base/hash.h, over all parts
  Bytes joined() const;

 private:
  std::vector<Blob> shared_;
  uint64_t shared_size_ = 0;
  Bytes tail_;
};

}  // namespace ccr
