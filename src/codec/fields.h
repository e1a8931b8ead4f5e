// Packs an array of records by its fields of four bytes. Counters, times and prices change by small steps,
// and identifiers and flags have small ranges, so each takes only the bits that it needs. That costs about as
// much as two copies of the records. Pure functions, whose results are the same on every CPU.
#pragma once

#include "codec/columns.h"

namespace ccr::codec {

// Both functions touch up to this many bytes past the records' end.
inline constexpr size_t kFieldsSlack = 8 * kMaxStride;

template <typename Buffer>
struct Fields {
  Buffer numbers;
  Buffer letters;  // fields that look like text, as they are
};

// There is at least a page of records. Replaces what `out` held.
void pack_fields(Simd simd, ByteView records, size_t stride, Fields<Bytes>& out);
// False unless the parts make exactly `records`.
bool unpack_fields(Simd simd, const Fields<ByteView>& parts, size_t stride, std::span<uint8_t> records);

}  // namespace ccr::codec
