// What the writers and readers of deltas agree on. docs/formats/delta.md describes the encoded one.
#pragma once

#include "base/page.h"

namespace ccr::codec {

// A raw delta is a list of records, each a RawHeader and then `size` bytes. They take effect in order,
// and have 512 KiB at most. Records of lines that follow each other are all of one moment, so a host may
// change the order of their lines.
enum class RawKind : uint16_t {
  kPatch = 1,  // see patch.h; if at most 192 bytes changed, or only some lines were saved
  kDense,      // the old page, then the new one
  kWhole,      // the page, for a resync
  kZero,       // uint32_t: the number of pages
  kCheck,      // uint64_t: the page's XXH3, with 0 made 1
  kLines,      // see lines.h; its page is 0. Only from a guest whose host has asked for them.
};

using LineNumber = uint32_t;  // from the image's start, so a record of lines reaches its first 256 GiB
inline constexpr size_t kWordSize = 4;
inline constexpr size_t kLinesPerRecord = 112;

struct RawHeader {
  PageNumber page;
  RawKind kind;
  uint16_t size;
};

inline constexpr uint8_t kDeltaVersion = 0xd1;
inline constexpr uint8_t kFlatDeltaVersion = 0xd2;   // may have lines or fields, which 0.4.0 does not know
inline constexpr uint8_t kSplitDeltaVersion = 0xd3;  // has its lines as in split_lines.h, unknown to 0.5.0

// An encoded delta has one step for each change that is not a patch, and one for each line of a patch.
enum class Step : uint8_t {
  kLine = 0x00,      // plus the number of lines skipped; more lines follow
  kLastLine = 0x40,  // plus the number of lines skipped
  kMoves = 0x80,     // the patch's lines follow, or kNoLines
  kNoLines,
  kWhole,
  kZero,
  kCheck,
  kLines,  // with its heads as they are; only read
  kCodedLines,
  kSplitLines,
};

}  // namespace ccr::codec
