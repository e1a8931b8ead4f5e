// The units in which a guest's memory is tracked and copied. Pages count from the start of its image.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ccr {

using PageNumber = uint32_t;
using BlockNumber = uint32_t;

inline constexpr size_t kLineSize = 64;
inline constexpr size_t kPageSize = 4096;
inline constexpr size_t kLinesPerPage = kPageSize / kLineSize;
inline constexpr size_t kPagesPerBlock = 256;
inline constexpr size_t kBlockSize = kPageSize * kPagesPerBlock;

}  // namespace ccr
