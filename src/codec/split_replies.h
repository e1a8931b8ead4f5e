// The coding of replies beside a delta of version 0xd3. Each may quote that delta's full lines, and the rest
// of it is a piece (pieces.h). Only replies.cpp calls these. docs/formats/replies.md has the format.
#pragma once

#include "base/error.h"
#include "codec/pieces.h"

namespace ccr::codec {

void encode_split_replies(std::span<const ByteView> outputs, const Pieces& lines, bool compresses,
                          Bytes& out);
Result<Bytes> decode_split_replies(ByteView coded, const Pieces& lines, size_t size);

}  // namespace ccr::codec
