// Arrays of fixed-size records compress better, and faster, when each byte of the record is gathered into a
// column. Pure functions.
#pragma once

#include "codec/diff.h"

namespace ccr::codec {

inline constexpr size_t kStrideUnit = 4;
inline constexpr size_t kMinStride = 16;
inline constexpr size_t kMaxStride = 256;

struct Layout {
  size_t stride;       // the size of a record, or 0 if the page does not look like an array
  size_t novel_bytes;  // an estimate of how many of its bytes differ from the previous record's
};

// Samples the page. `likely_stride` wins a close call, so that neighbours agree.
Layout find_layout(Simd simd, const uint8_t* page, size_t likely_stride);

// Both write as many bytes as they read. Bytes after the last whole record stay where they are.
void to_columns(ByteView records, size_t stride, uint8_t* columns);
void from_columns(ByteView columns, size_t stride, uint8_t* records);

}  // namespace ccr::codec
