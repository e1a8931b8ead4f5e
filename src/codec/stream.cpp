#include "codec/stream.h"

#define ZSTD_STATIC_LINKING_ONLY  // for the name of one parameter
#include <zstd.h>

#include <optional>

#include "codec/bits.h"
#include "codec/words.h"

namespace ccr::codec {
namespace {

struct Tuning {
  size_t min_size;  // a frame has a fixed cost of about 10 bytes and 5 microseconds
  int min_match;    // each of these is 0 for the level's own value
  int hash_log;
  int step;
  size_t min_size_to_split = SIZE_MAX;
};

constexpr int kLevel = 1;
constexpr Tuning kForRepeats{.min_size = 96};
constexpr Tuning kForFrequencies{
    .min_size = 512, .min_match = 7, .hash_log = 10, .step = 16, .min_size_to_split = 16 * kKiB};
constexpr Tuning kForBytes{.min_size = 512, .min_match = 7, .hash_log = 6, .step = 4096};
constexpr size_t kMinBlockSize = kKiB;
constexpr size_t kSearchStep = 32;
constexpr uint8_t kWordsMagic = 0x77;  // no zstd frame begins with it
constexpr size_t kMinWordsSize = 256;

const Tuning& tuning_for(Search search) {
  if (search == Search::kRepeats) return kForRepeats;
  return search == Search::kFrequencies ? kForFrequencies : kForBytes;
}

ZSTD_CCtx* compression_context(const Tuning& tuning) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  CCR_CHECK(context != nullptr);
  // None of these changes the format, so a library that refuses one only compresses differently.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, tuning.min_match);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, tuning.hash_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_targetLength, tuning.step);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  return context.get();
}

ZSTD_DCtx* decompression_context() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  CCR_CHECK(context != nullptr);
  return context.get();
}

size_t next_high_byte(ByteView bytes, size_t at) {
  constexpr uint64_t kHighBits = 0x8080808080808080;
  while (at + sizeof kHighBits <= bytes.size() && (load<uint64_t>(&bytes[at]) & kHighBits) == 0) {
    at += sizeof kHighBits;
  }
  return at;  // or a little before it
}

// Each block has its own Huffman table. Columns of letters or of small numbers are long runs with no high
// byte, and shrink more apart from the other columns.
size_t end_of_block(ByteView bytes, size_t start) {
  for (size_t at = start; at + kMinBlockSize <= bytes.size();) {
    const size_t high = next_high_byte(bytes, at);
    if (high - at >= kMinBlockSize) {
      const size_t end = at - start >= kMinBlockSize ? at : high;
      return end + kMinBlockSize <= bytes.size() ? end : bytes.size();
    }
    at = high + kSearchStep;
  }
  return bytes.size();
}

// Appends one zstd frame, and returns whether it is smaller than `bytes`.
bool append_frame(ByteView bytes, const Tuning& tuning, Bytes& out) {
  const size_t start = out.size();
  const size_t bound = ZSTD_compressBound(bytes.size());
  out.resize(start + bound);
  ZSTD_CCtx* const context = compression_context(tuning);
  ZSTD_CCtx_setPledgedSrcSize(context, bytes.size());
  ZSTD_outBuffer frame{out.data() + start, bound, 0};
  for (ZSTD_inBuffer in{bytes.data(), 0, 0}; in.pos < bytes.size();) {
    in.size = bytes.size() >= tuning.min_size_to_split ? end_of_block(bytes, in.pos) : bytes.size();
    const auto end = in.size == bytes.size() ? ZSTD_e_end : ZSTD_e_flush;
    CCR_CHECK(ZSTD_compressStream2(context, &frame, &in, end) == 0);  // the bound allows 1/256 for headers
  }
  out.resize(start + frame.pos);
  return frame.pos < bytes.size();
}

// Returns whether that saves enough to be worth unpacking.
bool append_words(ByteView bytes, Bytes& out) {
  out.push_back(kWordsMagic);
  Writer(out).fixed(uint32_t{0});
  const size_t start = out.size();
  pack_words(this_cpus_simd(), bytes, out);
  const auto size = static_cast<uint32_t>(out.size() - start);
  store(&out[start - sizeof size], size);
  return size < bytes.size() / 8 * 7;
}

// Takes nothing if a zstd frame comes next.
std::optional<ByteView> take_words(Reader& reader) {
  if (Reader(reader).fixed<uint8_t>() != kWordsMagic) return std::nullopt;
  reader.raw(sizeof kWordsMagic);
  return reader.raw(reader.fixed<uint32_t>());
}

}  // namespace

Simd this_cpus_simd() {
  static const Simd simd = best_simd();
  return simd;
}

void write_stream(ByteView bytes, Search search, Bytes& out) {
  const Tuning& tuning = tuning_for(search);
  const bool is_words = search == Search::kWords;
  if (search != Search::kNothing && bytes.size() >= (is_words ? kMinWordsSize : tuning.min_size)) {
    const size_t start = out.size();
    Writer(out).varint(bytes.size() << 1 | 1);
    if (is_words ? append_words(bytes, out) : append_frame(bytes, tuning, out)) return;
    out.resize(start);
  }
  begin_stored_stream(bytes.size(), out);
  append(out, bytes);
}

void begin_stored_stream(size_t size, Bytes& out) { Writer(out).varint(size << 1); }

void skip_stream(Reader& reader) {
  const uint64_t header = reader.varint();
  if ((header & 1) != 0 && take_words(reader)) return;
  const ByteView rest = Reader(reader).rest();
  // zstd's errors are sizes that no reader has.
  reader.raw((header & 1) == 0 ? header >> 1 : ZSTD_findFrameCompressedSize(rest.data(), rest.size()));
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
  if (scratch.size() < size) scratch.resize(size);
  if (const std::optional<ByteView> words = take_words(reader)) {
    if (!reader.ok() || !unpack_words(this_cpus_simd(), *words, {scratch.data(), size}))
      return fail("a stream's packed words do not make {} bytes", size);
    return ByteView(scratch).first(size);
  }
  const ByteView rest = Reader(reader).rest();
  const size_t frame_size = ZSTD_findFrameCompressedSize(rest.data(), rest.size());
  if (ZSTD_isError(frame_size) != 0) return fail("bad zstd frame: {}", ZSTD_getErrorName(frame_size));
  const ByteView frame = reader.raw(frame_size);
  const size_t made =
      ZSTD_decompressDCtx(decompression_context(), scratch.data(), size, frame.data(), frame.size());
  if (ZSTD_isError(made) != 0) return fail("bad zstd frame: {}", ZSTD_getErrorName(made));
  if (made != size) return fail("a stream has {} bytes, and claims {}", made, size);
  return ByteView(scratch).first(size);
}

}  // namespace ccr::codec
