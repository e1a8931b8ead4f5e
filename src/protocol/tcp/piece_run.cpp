#include "protocol/tcp/piece_run.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"

namespace ccr::protocol::tcp {
namespace {

constexpr size_t kLeastBuffer = 256;
constexpr size_t kIdleBuffer = 4 * kKiB;  // the most that an empty run keeps
constexpr size_t kIdlePieces = 16;

// The sum of a stream's words, each times an odd number that depends on its place. So it changes with any one
// bit, and is the sum of its parts' wherever the bytes are cut.
uint64_t sum_of(uint64_t offset, ByteView bytes) {
  constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;
  constexpr size_t kWord = sizeof(uint64_t);
  uint64_t sum = 0;
  size_t at = 0;
  const auto add_byte = [&] {
    const uint64_t place = offset + at;
    sum += (uint64_t{bytes[at++]} << place % kWord * 8) * (place / kWord * kSpread | 1);
  };
  while (at < bytes.size() && (offset + at) % kWord != 0) add_byte();
  for (uint64_t spread = (offset + at) / kWord * kSpread; bytes.size() - at >= kWord; spread += kSpread) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], kWord);
    sum += word * (spread | 1);
    at += kWord;
  }
  while (at < bytes.size()) add_byte();
  return sum;
}

}  // namespace

std::span<const PieceRun::Piece> PieceRun::pieces_from(uint64_t offset) const {
  const std::span<const Piece> kept = std::span(pieces_).subspan(dropped_);
  return {std::ranges::upper_bound(kept, offset, {}, &Piece::end), kept.end()};
}

ByteView PieceRun::front(uint64_t from) const {
  CCR_CHECK(begin_ <= from && from < end_);
  const Piece& piece = pieces_from(from).front();
  return piece.bytes().last(piece.end - from);
}

ByteView PieceRun::view(uint64_t from, uint64_t to, Bytes& scratch) const {
  CCR_CHECK(begin_ <= from && from <= to && to <= end_);
  if (from == to) return {};
  if (const ByteView first = front(from); first.size() >= to - from) return first.first(to - from);
  scratch.clear();
  for (const Piece& piece : pieces_from(from)) {
    const uint64_t at = from + scratch.size();
    append(scratch, piece.bytes().subspan(at - piece.begin(), std::min(to, piece.end) - at));
    if (piece.end >= to) break;
  }
  return scratch;
}

void PieceRun::share_with(Rope& rope) const {
  for (const Piece& piece : pieces_from(begin_))
    rope.share(piece.buffer.slice(piece.bytes().last(piece.end - std::max(begin_, piece.begin()))));
}

// Buffers double, and are no larger than what the run holds. So at least half of their memory is in use.
void PieceRun::push(ByteView bytes, bool is_summed) {
  while (!bytes.empty()) {
    if (room_.left() == 0) {
      const size_t grown = std::min<uint64_t>(2 * room_.capacity, std::max<uint64_t>(size(), kIdleBuffer));
      room_.capacity = std::min(std::max({bytes.size(), grown, kLeastBuffer}), kMaxPiece);
      room_.buffer = std::shared_ptr<uint8_t[]>(new uint8_t[room_.capacity]);
      room_.used = 0;
    }
    uint8_t* const to = room_.buffer.get() + room_.used;
    const Piece* const last = empty() ? nullptr : &pieces_.back();
    if (last == nullptr || room_.used == 0 || last->buffer.view().data() + last->size != to ||
        last->is_summed != is_summed)
      pieces_.push_back({Blob(room_.buffer, {to, room_.left()}), end_, 0, 0, 0, is_summed});
    const ByteView part = bytes.first(std::min(bytes.size(), room_.left()));
    bytes = bytes.subspan(part.size());
    std::memcpy(to, part.data(), part.size());
    Piece& piece = pieces_.back();
    if (is_summed) piece.sum += sum_of(end_, part);
    piece.end = end_ += part.size();
    piece.size += part.size();
    piece.weight += part.size();
    weight_ += part.size();
    room_.used += part.size();
  }
}

void PieceRun::push_shared(const Blob& bytes, uint32_t weight) {
  CCR_CHECK(bytes.size() <= kMaxPiece);
  if (bytes.empty()) return;
  end_ += bytes.size();
  weight_ += weight + sizeof(Piece);
  pieces_.push_back({bytes, end_, 0, static_cast<uint32_t>(bytes.size()),
                     static_cast<uint32_t>(weight + sizeof(Piece)), false});
}

void PieceRun::drop_before(uint64_t offset) {
  if (offset <= begin_) return;
  begin_ = offset;
  end_ = std::max(end_, offset);
  for (; dropped_ < pieces_.size() && pieces_[dropped_].end <= offset; ++dropped_) {
    weight_ -= pieces_[dropped_].weight;
    pieces_[dropped_].buffer = {};
  }
  if (2 * dropped_ < pieces_.size()) return;
  pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<ptrdiff_t>(std::exchange(dropped_, 0)));
  if (pieces_.capacity() > kIdlePieces + 4 * pieces_.size()) pieces_.shrink_to_fit();
  if (empty() && room_.capacity > kIdleBuffer) room_ = {};
}

bool PieceRun::is_sound(uint64_t from, uint64_t to) const {
  for (const Piece& piece : pieces_from(from)) {
    if (piece.begin() >= to) break;
    if (piece.is_summed && sum_of(piece.begin(), piece.bytes()) != piece.sum) return false;
  }
  return true;
}

}  // namespace ccr::protocol::tcp
