#include "codec/stream.h"

#include <zstd.h>

namespace ccr::codec {
namespace {

constexpr int kLevel = 1;
constexpr size_t kMinCompressedSize = 96;  // below this, zstd's own headers eat the gain

ZSTD_CCtx* compression_context() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  CCR_CHECK(context != nullptr);
  return context.get();
}

ZSTD_DCtx* decompression_context() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  CCR_CHECK(context != nullptr);
  return context.get();
}

// Appends one zstd frame, and returns its size.
size_t append_frame(ByteView bytes, Bytes& out) {
  const size_t start = out.size();
  const size_t bound = ZSTD_compressBound(bytes.size());
  out.resize(start + bound);
  const size_t size =
      ZSTD_compressCCtx(compression_context(), out.data() + start, bound, bytes.data(), bytes.size(), kLevel);
  CCR_CHECK(ZSTD_isError(size) == 0);
  out.resize(start + size);
  return size;
}

}  // namespace

void write_stored_stream(ByteView bytes, Bytes& out) {
  Writer(out).varint(bytes.size() << 1);
  append(out, bytes);
}

void write_stream(ByteView bytes, Bytes& out) {
  if (bytes.size() >= kMinCompressedSize) {
    const size_t start = out.size();
    Writer(out).varint(bytes.size() << 1 | 1);
    if (append_frame(bytes, out) < bytes.size()) return;
    out.resize(start);
  }
  write_stored_stream(bytes, out);
}

Result<ByteView> read_stream(Reader& reader, size_t max_size, Bytes& scratch) {
  const uint64_t header = reader.varint();
  const size_t size = header >> 1;
  if (size > max_size) return fail("a stream of {} bytes is over the limit of {}", size, max_size);
  if ((header & 1) == 0) {
    const ByteView stored = reader.raw(size);
    if (!reader.ok()) return fail("a stored stream is cut short");
    return stored;
  }
  const ByteView rest = Reader(reader).rest();
  const size_t frame_size = ZSTD_findFrameCompressedSize(rest.data(), rest.size());
  if (ZSTD_isError(frame_size) != 0) return fail("bad zstd frame: {}", ZSTD_getErrorName(frame_size));
  const ByteView frame = reader.raw(frame_size);
  if (scratch.size() < size) scratch.resize(size);
  const size_t made =
      ZSTD_decompressDCtx(decompression_context(), scratch.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(made) != 0) return fail("bad zstd frame: {}", ZSTD_getErrorName(made));
  if (made != size) return fail("a stream has {} bytes, and claims {}", made, size);
  return ByteView(scratch).first(size);
}

}  // namespace ccr::codec
