// A window onto one direction of a connection, in pieces of at most 64 KiB. A copy shares their bytes, which
// never change, so it costs 56 bytes a piece and may go to another thread. Offsets are as in ByteRun.
#pragma once

#include "base/rope.h"

namespace ccr::protocol::tcp {

class PieceRun {
 public:
  static constexpr size_t kMaxPiece = 64 * kKiB;

  uint64_t begin() const { return begin_; }
  uint64_t end() const { return end_; }
  uint64_t size() const { return end_ - begin_; }
  bool empty() const { return size() == 0; }
  uint64_t weight() const { return weight_; }  // its part of the memory that its pieces take

  // These views last until the next change of the run or of `scratch`.
  ByteView front(uint64_t from) const;  // to the end of that piece; needs begin() <= from < end()
  ByteView view(uint64_t from, uint64_t to, Bytes& scratch) const;
  void share_with(Rope& rope) const;

  void push(ByteView bytes) { push(bytes, false); }
  void push_summed(ByteView bytes) { push(bytes, true); }
  void push_shared(const Blob& bytes, uint32_t weight);
  void drop_before(uint64_t offset);  // which may lie beyond the end

  // Whether the summed pieces in that range are as they were pushed.
  bool is_sound(uint64_t from, uint64_t to) const;

 private:
  struct Piece {
    Blob buffer;  // from its first byte on
    uint64_t end;
    uint64_t sum;
    uint32_t size;
    uint32_t weight : 31;
    uint32_t is_summed : 1;

    uint64_t begin() const { return end - size; }
    ByteView bytes() const { return buffer.view().first(size); }
  };
  // The unused rest of the newest buffer. A copy gets none, so that only one run writes there.
  struct Room {
    Room() = default;
    Room(const Room&) {}
    Room(Room&&) noexcept = default;
    Room& operator=(Room other) noexcept {
      buffer = std::move(other.buffer);
      capacity = other.capacity;
      used = other.used;
      return *this;
    }
    size_t left() const { return buffer ? capacity - used : 0; }

    std::shared_ptr<uint8_t[]> buffer;
    uint32_t capacity = 0;
    uint32_t used = 0;
  };

  void push(ByteView bytes, bool is_summed);
  std::span<const Piece> pieces_from(uint64_t offset) const;

  std::vector<Piece> pieces_;
  size_t dropped_ = 0;  // of those
  Room room_;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t weight_ = 0;
};

}  // namespace ccr::protocol::tcp
