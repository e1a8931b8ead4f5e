// A stream is a byte string that carries its own size, and is stored, packed as words, or compressed by zstd.
// Every format of the codec is built from streams. Any thread may call these: each has its own zstd contexts.
#pragma once

#include "base/error.h"
#include "base/wire.h"
#include "codec/diff.h"

namespace ccr::codec {

Simd this_cpus_simd();  // best_simd(), asked once

// What to look for. A stream is stored anyway if it is short, or does not shrink.
enum class Search : uint8_t {
  kNothing,
  kWords,        // by words.h in place of zstd, which 0.4.0 cannot read
  kBytes,        // only common bytes
  kFrequencies,  // common bytes, and only long repeats: twice as fast on bytes that rarely repeat
  kRepeats,
};

void write_stream(ByteView bytes, Search search, Bytes& out);
// For a stored stream that lies in pieces. The caller then appends exactly `size` bytes.
void begin_stored_stream(size_t size, Bytes& out);

// The result points into the reader's bytes or into `scratch`, which only grows.
Result<ByteView> read_stream(Reader& reader, size_t max_size, Bytes& scratch);
void skip_stream(Reader& reader);  // rejects what is not one

}  // namespace ccr::codec
