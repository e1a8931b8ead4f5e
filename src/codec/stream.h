// A stream is a byte string that carries its own size, and is either stored or compressed by zstd. Every
// format of the codec is built from streams. Any thread may call these: each has its own zstd contexts.
#pragma once

#include "base/error.h"
#include "base/wire.h"

namespace ccr::codec {

void write_stored_stream(ByteView bytes, Bytes& out);
// Stores the bytes if they are few, or do not shrink.
void write_stream(ByteView bytes, Bytes& out);

// The result points into the reader's bytes or into `scratch`, which only grows.
Result<ByteView> read_stream(Reader& reader, size_t max_size, Bytes& scratch);

}  // namespace ccr::codec
