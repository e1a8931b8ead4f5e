#include "codec/compress.h"

#include "codec/columns.h"
#include "codec/pages.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr size_t kSamplePages = 4;  // share one sample of their layout

static_assert(sizeof(PageSet) * 8 == kPagesPerBlock, "a PageSet is written as it lies in memory");

bool is_zero(const uint8_t* page) { return page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0; }

}  // namespace

void compress(ByteView bytes, Bytes& out) { write_stream(bytes, Search::kRepeats, out); }

Result<ByteView> decompress(ByteView compressed, size_t max_size, Bytes& scratch) {
  Reader reader(compressed);
  const ByteView bytes = CCR_TRY(read_stream(reader, max_size, scratch));
  if (!reader.finished()) return fail("compressed bytes run on past their end");
  return bytes;
}

void encode_block(const uint8_t* block, const PageSet& wanted, Bytes& out) {
  static const Simd simd = best_simd();
  PageSet present;
  std::vector<WholePage> pages;
  size_t stride = 0;
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    const uint8_t* contents = block + page * kPageSize;
    if (!wanted[page] || is_zero(contents)) continue;
    present.set(page);
    if (pages.size() % kSamplePages == 0) stride = find_layout(simd, contents, stride).stride;
    pages.push_back({contents, stride});
  }
  Writer(out).fixed(present);
  PageWriter().write(pages, Packing(), out);
}

Result<PageSet> decode_block(ByteView encoded, uint8_t* block) {
  Reader reader(encoded);
  const auto present = reader.fixed<PageSet>();
  std::vector<uint8_t*> destinations;
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    if (present[page]) destinations.push_back(block + page * kPageSize);
  }
  CCR_TRY(read_pages(reader, destinations));
  if (!reader.finished()) return fail("an encoded block has the wrong size");
  return present;
}

}  // namespace ccr::codec
