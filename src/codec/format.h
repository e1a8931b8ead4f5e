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

// The kinds of change in an encoded delta.
enum class Tag : uint8_t { kPatch, kWhole, kZero, kCheck };

}  // namespace ccr::codec
