// Most columns of an array of records are constant, take few values, or change in small steps. Packing those
// into as many bits as they need is several times faster than zstd, which then sees only the wide ones.
#pragma once

#include "codec/diff.h"

namespace ccr::codec {

template <typename Buffer>
struct Narrowed {
  Buffer forms;   // two bytes for each group of up to 64: how it is packed, and its least value
  Buffer planes;  // eight bytes for each bit that a narrow group needs
  Buffer noise;   // groups that nothing would shrink
  Buffer wide;    // the other groups, as they are
};

// Cuts `bytes` into columns, and each of those into groups. Replaces what `out` held.
void narrow(Simd simd, ByteView bytes, size_t column_size, Narrowed<Bytes>& out);
// False unless the parts make exactly `out`.
bool widen(const Narrowed<ByteView>& parts, size_t column_size, std::span<uint8_t> out);

}  // namespace ccr::codec
