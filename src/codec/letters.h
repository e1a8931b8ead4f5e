// Packs text that is mostly decimal numbers into half a byte for each letter. These functions keep no state.
// docs/formats/delta.md has the format.
#pragma once

#include <optional>

#include "base/wire.h"
#include "codec/diff.h"

namespace ccr::codec {

// Both may touch 32 bytes past the end of `letters`. This one returns whether they were worth packing.
bool write_letters(Simd simd, ByteView letters, Bytes& out);
// Returns how many there were. Nothing if they are malformed, or do not fit.
std::optional<size_t> read_letters(Simd simd, ByteView coded, std::span<uint8_t> letters);

}  // namespace ccr::codec
