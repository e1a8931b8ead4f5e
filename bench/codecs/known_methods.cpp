#include "bench/codecs/known_methods.h"

#include <lz4.h>
#include <zstd.h>

#include <bit>

#include "base/wire.h"
#include "bench/codecs/page_cache.h"
#include "codec/patch.h"

namespace ccr::codecs {
namespace {

class RawPages : public PageMethod {
  size_t encode_page(const ChangedPage& /*page*/, uint8_t* /*out*/) override { return kPageSize; }
  bool decode_page(ByteView /*encoded*/, uint8_t* /*page*/) override { return false; }
};

class Lz4Pages : public PageMethod {
  size_t encode_page(const ChangedPage& page, uint8_t* out) override {
    return LZ4_compress_default(reinterpret_cast<const char*>(page.after), reinterpret_cast<char*>(out),
                                kPageSize, kRoom);
  }
  bool decode_page(ByteView encoded, uint8_t* page) override {
    return LZ4_decompress_safe(reinterpret_cast<const char*>(encoded.data()), reinterpret_cast<char*>(page),
                               static_cast<int>(encoded.size()), kPageSize) == kPageSize;
  }
};

class ZstdPages : public PageMethod {
 public:
  ZstdPages() { ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, 1); }

 private:
  size_t encode_page(const ChangedPage& page, uint8_t* out) override {
    return ZSTD_compress2(compressor_.get(), out, kRoom, page.after, kPageSize);
  }
  bool decode_page(ByteView encoded, uint8_t* page) override {
    return ZSTD_decompressDCtx(decompressor_.get(), page, kPageSize, encoded.data(), encoded.size()) ==
           kPageSize;
  }

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

// Runs of up to 127 four-byte words. A run's first byte is its length, and whether its words follow.
struct RemusRuns {
  static constexpr size_t kWord = 4;
  static constexpr size_t kMaxRun = 127;
  static constexpr uint8_t kSkipped = 128;

  static size_t encode(const uint8_t* before, const uint8_t* after, uint8_t* out) {
    const auto same = [&](size_t at) { return std::memcmp(before + at, after + at, kWord) == 0; };
    uint8_t* end = out;
    for (size_t at = 0; at < kPageSize;) {
      const size_t start = at;
      const size_t limit = std::min(kPageSize, start + kMaxRun * kWord);
      const bool skipped = same(start);
      while (at < limit && same(at) == skipped) at += kWord;
      *end++ = (at - start) / kWord + (skipped ? kSkipped : 0);
      if (!skipped) end = std::copy(after + start, after + at, end);
    }
    return end - out;
  }

  static bool decode(Reader reader, uint8_t* page) {
    for (size_t at = 0; reader.remaining() > 0;) {
      const auto header = reader.fixed<uint8_t>();
      const size_t size = header % kSkipped * kWord;
      if (at + size > kPageSize) return false;
      if (header < kSkipped) codec::store_bytes(page + at, reader.raw(size));
      at += size;
    }
    return reader.ok();
  }
};

// Pairs of varints: how many bytes are unchanged, and how many new bytes follow. The comparison is ccr's
// own, so both use the same vector instructions.
struct XbzrleRuns {
  static size_t encode(const uint8_t* before, const uint8_t* after, uint8_t* out) {
    static const codec::Simd simd = codec::best_simd();
    const codec::Difference difference = codec::compare_page(simd, before, after);
    uint8_t* end = out;
    size_t last_end = 0;
    for (size_t start = next_changed(difference, 0); start < kPageSize;
         start = next_changed(difference, last_end)) {
      const size_t stop = next_unchanged(difference, start);
      end = write_length(write_length(end, start - last_end), stop - start);
      end = std::copy(after + start, after + stop, end);
      last_end = stop;
    }
    return end - out;
  }

  static bool decode(Reader reader, uint8_t* page) {
    for (size_t at = 0; reader.remaining() > 0;) {
      at += reader.varint();
      const ByteView bytes = reader.sized();
      if (at + bytes.size() > kPageSize) return false;
      codec::store_bytes(page + at, bytes);
      at += bytes.size();
    }
    return reader.ok();
  }

  static uint8_t* write_length(uint8_t* out, size_t length) {
    if (length >= 0x80) *out++ = static_cast<uint8_t>(length | 0x80);
    *out++ = length >= 0x80 ? length >> 7 : length;
    return out;
  }

  static size_t next_changed(const codec::Difference& difference, size_t at) {
    if (at == kPageSize) return at;
    const size_t line = at / kLineSize;
    const uint64_t here = difference.bytes[line] >> at % kLineSize;
    if (here != 0) return at + std::countr_zero(here);
    const uint64_t later = difference.lines >> line >> 1;
    if (later == 0) return kPageSize;
    const size_t next = line + 1 + std::countr_zero(later);
    return next * kLineSize + std::countr_zero(difference.bytes[next]);
  }

  static size_t next_unchanged(const codec::Difference& difference, size_t at) {
    for (; at < kPageSize; at += kLineSize - at % kLineSize) {
      const uint64_t here = ~difference.bytes[at / kLineSize] >> at % kLineSize;
      if (here != 0) return at + std::countr_zero(here);
    }
    return kPageSize;
  }
};

// Without a cache it is handed the old page, which shows what the runs alone cost.
template <typename Runs>
class Delta : public PageMethod {
 public:
  explicit Delta(std::unique_ptr<PageCache> cache) : cache_(std::move(cache)) {}
  uint64_t reference_bytes() const override { return cache_ ? cache_->size() : 0; }

 private:
  size_t encode_page(const ChangedPage& page, uint8_t* out) override {
    if (!cache_) return Runs::encode(page.before, page.after, out);
    const PageCache::Entry cached = cache_->find(page.number);
    const size_t size = cached.hit ? Runs::encode(cached.contents, page.after, out) : kPageSize;
    std::copy_n(page.after, kPageSize, cached.contents);
    return size;
  }
  bool decode_page(ByteView encoded, uint8_t* page) override { return Runs::decode(Reader(encoded), page); }

  std::unique_ptr<PageCache> cache_;
};

}  // namespace

std::vector<NamedMethod> known_methods(const BaseImage& image) {
  using std::make_unique;
  std::vector<NamedMethod> methods;
  methods.push_back({"raw pages", make_unique<RawPages>()});
  methods.push_back({"LZ4", make_unique<Lz4Pages>()});
  methods.push_back({"zstd", make_unique<ZstdPages>()});
  methods.push_back({"Remus 32MiB", make_unique<Delta<RemusRuns>>(make_unique<LruCache>(image, 32 * kMiB))});
  methods.push_back(
      {"XBZRLE 64MiB", make_unique<Delta<XbzrleRuns>>(make_unique<LruCache>(image, 64 * kMiB))});
  methods.push_back({"XBZRLE unlimited", make_unique<Delta<XbzrleRuns>>(make_unique<UnlimitedCache>(image))});
  methods.push_back({"XBZRLE no lookup", make_unique<Delta<XbzrleRuns>>(nullptr)});
  return methods;
}

}  // namespace ccr::codecs
