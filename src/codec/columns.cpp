#include "codec/columns.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "codec/patch.h"

namespace ccr::codec {
namespace {

constexpr size_t kSampleLines = 8;
constexpr size_t kSampleSize = kSampleLines * kLineSize;
constexpr size_t kStrideCount = (kMaxStride - kMinStride) / kStrideUnit + 1;
constexpr size_t kCloseCall = kSampleSize / 16;

using Row = ByteVector;
constexpr size_t kTileSize = sizeof(Row);
using Tile = std::array<Row, kTileSize>;

Tile interleave(const Tile& tile) {
  Tile out;
#pragma GCC unroll 8
  for (size_t row = 0; row < kTileSize / 2; ++row) {
    const Row upper = tile[row];
    const Row lower = tile[row + kTileSize / 2];
    out[2 * row] =
        __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    out[2 * row + 1] =
        __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
  return out;
}

__attribute__((flatten)) void transpose_tile(const uint8_t* from, size_t from_pitch, uint8_t* to,
                                             size_t to_pitch) {
  Tile tile;
#pragma GCC unroll 16
  for (size_t row = 0; row < kTileSize; ++row) tile[row] = load<Row>(from + row * from_pitch);
  tile = interleave(interleave(interleave(interleave(tile))));
#pragma GCC unroll 16
  for (size_t row = 0; row < kTileSize; ++row) store(to + row * to_pitch, tile[row]);
}

// The last tile each way overlaps its neighbour, so that no size needs a second loop.
void transpose(ByteView bytes, size_t rows, size_t columns, uint8_t* to) {
  CCR_CHECK(rows >= kTileSize && columns >= kTileSize);
  for (size_t next_row = 0; next_row < rows; next_row += kTileSize) {
    const size_t row = std::min(next_row, rows - kTileSize);
    for (size_t next_column = 0; next_column < columns; next_column += kTileSize) {
      const size_t column = std::min(next_column, columns - kTileSize);
      transpose_tile(bytes.data() + row * columns + column, columns, to + column * rows + row, rows);
    }
  }
  store_bytes(to + rows * columns, bytes.subspan(rows * columns));
}

}  // namespace

Layout find_layout(Simd simd, const uint8_t* page, size_t likely_stride) {
  const uint8_t* sample = page + kPageSize / 2;
  const auto novel_at = [&](size_t stride) {
    return count_differing(simd, sample, sample - stride, kSampleLines);
  };
  Layout best{kMinStride, kSampleSize};
  size_t total = 0;
  for (size_t stride = kMinStride; stride <= kMaxStride; stride += kStrideUnit) {
    const size_t novel = novel_at(stride);
    total += novel;
    if (novel + kCloseCall / 2 < best.novel_bytes) best = {stride, novel};  // not a multiple of the best
  }
  if (likely_stride != 0 && novel_at(likely_stride) <= best.novel_bytes + kCloseCall)
    best.stride = likely_stride;
  // In an array one stride stands out. A page that is mostly zeros agrees with itself at every stride.
  // Entries of varying size can match their neighbours too, but drift apart over half a page.
  const size_t far_novel = novel_at(kPageSize / 2 / best.stride * best.stride);
  const bool stands_out = std::max(best.novel_bytes, far_novel) * 10 < total / kStrideCount * 8;
  return {stands_out ? best.stride : 0, best.novel_bytes * (kPageSize / kSampleSize)};
}

void to_columns(ByteView records, size_t stride, uint8_t* columns) {
  transpose(records, records.size() / stride, stride, columns);
}

void from_columns(ByteView columns, size_t stride, uint8_t* records) {
  transpose(columns, stride, columns.size() / stride, records);
}

}  // namespace ccr::codec
