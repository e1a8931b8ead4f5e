// A patch holds the bytes of one page that changed: a mask of lines, a mask of bytes for each of those lines,
// and then the bytes. These are the vectorised loops that make and apply one. They keep no state.
#pragma once

#include "codec/bits.h"
#include "codec/diff.h"

namespace ccr::codec {

inline constexpr size_t kMaskSize = sizeof(uint64_t);
inline constexpr uint64_t kWholeLine = ~uint64_t{0};
// A line with more changed bytes is sent whole: its holes would cost mask bits, and break zstd's matches.
inline constexpr int kNearlyWholeLine = 40;
// Up to this many changed bytes, a patch is both the smallest and the cheapest choice.
inline constexpr size_t kAlwaysPatchBytes = 768;
inline constexpr size_t kNearlyAllLines = 56;
// Includes the room that a vector store may touch past the end.
inline constexpr size_t kPatchRoom = kMaskSize * (1 + kLinesPerPage) + kPageSize + kLineSize;

struct Difference {
  uint64_t lines = 0;
  size_t byte_count = 0;
  uint64_t bytes[kLinesPerPage];  // by line; valid only for those in `lines`
};

Difference compare_page(Simd simd, const uint8_t* before, const uint8_t* after);
// How many bytes differ between two runs of `lines` lines, which may overlap.
size_t count_differing(Simd simd, const uint8_t* left, const uint8_t* right, size_t lines);

// `out` has kPatchRoom bytes. Returns the size of the patch.
size_t write_patch(Simd simd, const Difference& difference, const uint8_t* after, uint8_t* out);
// The same, of those of `lines` that differ. It is kMaskSize if none does.
size_t write_patch_of_lines(Simd simd, uint64_t lines, const uint8_t* before, const uint8_t* after,
                            uint8_t* out);
// False, with the page untouched, if `patch` is not exactly one patch.
bool apply_patch(Simd simd, ByteView patch, uint8_t* page);

}  // namespace ccr::codec
