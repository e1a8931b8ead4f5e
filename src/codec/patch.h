// A patch holds the bytes of one page that changed: a mask of lines, a mask of bytes for each of those lines,
// and then the bytes. These are the vectorised loops that make and apply one. They keep no state.
#pragma once

#include <cstring>

#include "codec/diff.h"

namespace ccr::codec {

inline constexpr size_t kMaskSize = sizeof(uint64_t);
// Includes the room that a vector store may touch past the end.
inline constexpr size_t kPatchRoom = kMaskSize * (1 + kLinesPerPage) + kPageSize + kLineSize;

template <typename T>
T load(const uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename T>
uint8_t* store(uint8_t* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

// One bit for each byte of `word` that is not zero.
inline uint8_t nonzero_bytes(uint64_t word) {
  constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  const uint64_t high_bits = (((word & kLowBits) + kLowBits) | word) & ~kLowBits;
  return static_cast<uint8_t>((high_bits >> 7) * 0x0102040810204080 >> 56);
}

// std::popcount is a library call where the compiler may not assume the instruction.
inline size_t count_bits(uint64_t bits) {
  bits -= bits >> 1 & 0x5555555555555555;
  bits = (bits & 0x3333333333333333) + (bits >> 2 & 0x3333333333333333);
  return ((bits + (bits >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56;
}

struct Difference {
  uint64_t lines = 0;
  size_t byte_count = 0;
  uint64_t bytes[kLinesPerPage];  // by line; valid only for those in `lines`
};

Difference compare_page(Simd simd, const uint8_t* before, const uint8_t* after);
// The arguments are those of DeltaWriter::lines.
Difference compare_lines(Simd simd, uint64_t mask, const uint8_t* const* before, const uint8_t* after);
// How many bytes differ between two runs of `lines` lines, which may overlap.
size_t count_differing(Simd simd, const uint8_t* left, const uint8_t* right, size_t lines);

// `out` has kPatchRoom bytes. Returns the size of the patch.
size_t write_patch(Simd simd, const Difference& difference, const uint8_t* after, uint8_t* out);
// False, with the page untouched, if `patch` is not exactly one patch.
bool apply_patch(Simd simd, ByteView patch, uint8_t* page);

}  // namespace ccr::codec
