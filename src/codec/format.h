// What the writers and readers of deltas agree on. docs/formats/delta.md describes both formats.
#pragma once

#include "base/page.h"

namespace ccr::codec {

// A raw delta is a list of records, each a RawHeader and then `size` bytes.
enum class RawKind : uint16_t {
  kPatch = 1,  // see patch.h
  kDense,      // the old page, then the new one
  kWhole,      // the page
  kZero,       // uint32_t: the number of pages
  kCheck,      // uint64_t: the hash
};

struct RawHeader {
  PageNumber page;
  RawKind kind;
  uint16_t size;
};

inline constexpr uint8_t kDeltaVersion = 0xd1;

// An encoded delta has one step for each change that is not a patch, and one for each line of a patch.
enum class Step : uint8_t {
  kLine = 0x00,      // plus the number of lines skipped; more lines follow
  kLastLine = 0x40,  // plus the number of lines skipped
  kMoves = 0x80,     // the patch's lines follow, or kNoLines
  kNoLines,
  kWhole,
  kZero,
  kCheck,
};

}  // namespace ccr::codec
