// The encodings of dense pages that lost, beside the one that ships. It takes the options of bench/codec.
// journal/codec.md has the figures.
#include <zstd.h>

#include <algorithm>

#include "bench/codecs/ccr_method.h"
#include "bench/codecs/command.h"
#include "codec/bits.h"
#include "codec/columns.h"
#include "codec/stream.h"

namespace ccr::codecs {
namespace {

// One frame for each page, with the old page as its dictionary.
class AgainstOldPage : public PageMethod {
 public:
  AgainstOldPage() { ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, 1); }

 private:
  size_t encode_page(const ChangedPage& page, uint8_t* out) override {
    ZSTD_CCtx_refPrefix(compressor_.get(), page.before, kPageSize);
    return ZSTD_compress2(compressor_.get(), out, kRoom, page.after, kPageSize);
  }
  bool decode_page(ByteView encoded, uint8_t* page) override {
    before_.assign(page, page + kPageSize);
    ZSTD_DCtx_refPrefix(decompressor_.get(), before_.data(), kPageSize);
    return ZSTD_decompressDCtx(decompressor_.get(), page, kPageSize, encoded.data(), encoded.size()) ==
           kPageSize;
  }

  Bytes before_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

// zstd on sixteen pages at once: as they are, as their XOR with the old ones, or by column.
class Batches : public Method {
 public:
  enum class Form : uint8_t { kPlain, kXor, kColumns };
  explicit Batches(Form form) : form_(form) {}

  void encode(const Epoch& epoch, Bytes& out) override {
    for (std::span pages = epoch.pages; !pages.empty();) {
      const size_t count = std::min(pages.size(), kBatchPages);
      encode_batch(pages.first(count), out);
      pages = pages.subspan(count);
    }
  }

  Result<> decode(ByteView encoded, Replica& replica) override {
    for (Reader reader(encoded); reader.remaining() > 0;) {
      const size_t stride = reader.varint();
      ByteView bytes = CCR_TRY(codec::read_stream(reader, kBatchPages * kPageSize, columns_));
      if (stride != 0) {
        codec::from_columns(bytes, stride, rows_.data());
        bytes = {rows_.data(), bytes.size()};
      }
      for (; !bytes.empty(); bytes = bytes.subspan(kPageSize)) {
        uint8_t* const page = replica.page(reader.fixed<PageNumber>());
        convert(page, bytes.data(), page);
      }
    }
    return {};
  }

 private:
  static constexpr size_t kBatchPages = 16;

  void convert(const uint8_t* before, const uint8_t* bytes, uint8_t* out) const {
    using codec::ByteVector;
    for (size_t at = 0; at < kPageSize; at += sizeof(ByteVector)) {
      const ByteVector old = form_ == Form::kXor ? codec::load<ByteVector>(before + at) : ByteVector{};
      codec::store(out + at, old ^ codec::load<ByteVector>(bytes + at));
    }
  }

  void encode_batch(std::span<const ChangedPage> pages, Bytes& out) {
    for (size_t index = 0; index < pages.size(); ++index) {
      convert(pages[index].before, pages[index].after, &rows_[index * kPageSize]);
    }
    ByteView bytes(rows_.data(), pages.size() * kPageSize);
    const size_t stride = form_ == Form::kColumns ? codec::find_layout(simd_, rows_.data(), 0).stride : 0;
    if (stride != 0) {
      codec::to_columns(bytes, stride, columns_.data());
      bytes = {columns_.data(), bytes.size()};
    }
    Writer(out).varint(stride);
    codec::write_stream(bytes, codec::Search::kRepeats, out);
    for (const ChangedPage& page : pages) Writer(out).fixed(page.number);
  }

  Form form_;
  codec::Simd simd_ = codec::best_simd();
  Bytes rows_ = Bytes(kBatchPages * kPageSize);
  Bytes columns_ = Bytes(kBatchPages * kPageSize);
};

std::vector<NamedMethod> all_methods(const BaseImage& image) {
  std::vector<NamedMethod> methods;
  methods.push_back({"zstd on old page", std::make_unique<AgainstOldPage>()});
  methods.push_back({"zstd batches", std::make_unique<Batches>(Batches::Form::kPlain)});
  methods.push_back({"XOR, zstd", std::make_unique<Batches>(Batches::Form::kXor)});
  methods.push_back({"columns, zstd", std::make_unique<Batches>(Batches::Form::kColumns)});
  methods.push_back({"ccr thorough", std::make_unique<CcrMethod>(image, codec::Effort::kThorough)});
  return methods;
}

}  // namespace
}  // namespace ccr::codecs

int main(int argc, char** argv) { return ccr::codecs::run_command(argc, argv, ccr::codecs::all_methods); }
