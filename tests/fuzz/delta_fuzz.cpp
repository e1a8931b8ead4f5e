// Gives the same bytes to each reader in the codec. What the encoder accepts, the decoder must accept too.
#include "codec/compress.h"
#include "codec/delta.h"

namespace ccr::codec {
namespace {

constexpr PageNumber kPageCount = 1000;

bool decode_and_apply(ByteView encoded) {
  static Decoder decoder;
  const auto changes = decoder.decode(encoded, kPageCount);
  if (!changes) return false;
  Bytes page(kPageSize);
  for (const Change& change : *changes) {
    CCR_CHECK(uint64_t{change.page} + change.count <= kPageCount);
    prefetch(change, page.data());
    CCR_CHECK(decoder.apply(change, page.data()) || change.kind == Change::Kind::kCheck);
  }
  return true;
}

void fuzz(ByteView input) {
  static Encoder encoder;
  static Decoder decoder;
  static Bytes block(kBlockSize);
  decode_and_apply(input);
  Bytes out;
  if (encoder.encode(input, kPageCount, Effort::kThorough, out)) CCR_CHECK(decode_and_apply(out));
  out.clear();
  if (const auto bytes = decompress(input, kBlockSize, out)) CCR_CHECK(bytes->size() <= kBlockSize);
  std::ignore = decode_block(input, block.data());
  std::ignore = decoder.apply({Change::Kind::kPatch, 0, 1, input}, &block[kBlockSize - kPageSize]);
}

}  // namespace
}  // namespace ccr::codec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::codec::fuzz({data, size});
  return 0;
}
