#include "codec/compress.h"

#include <algorithm>

#include "codec/stream.h"

namespace ccr::codec {
namespace {

bool is_zero(const uint8_t* page) { return page[0] == 0 && std::memcmp(page, page + 1, kPageSize - 1) == 0; }

}  // namespace

void compress(ByteView bytes, Bytes& out) { write_stream(bytes, out); }

Result<> decompress(ByteView compressed, size_t max_size, Bytes& out) {
  Reader reader(compressed);
  Bytes scratch;
  const ByteView bytes = CCR_TRY(read_stream(reader, max_size, scratch));
  if (!reader.finished()) return fail("compressed bytes run on past their end");
  append(out, bytes);
  return {};
}

void encode_block(const uint8_t* block, const PageSet& wanted, Bytes& out) {
  PageSet present;
  Bytes pages;
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    if (!wanted[page] || is_zero(block + page * kPageSize)) continue;
    present.set(page);
    append(pages, {block + page * kPageSize, kPageSize});
  }
  Writer(out).fixed(present);
  write_stream(pages, out);
}

Result<PageSet> decode_block(ByteView encoded, uint8_t* block) {
  Reader reader(encoded);
  const auto present = reader.fixed<PageSet>();
  Bytes scratch;
  const ByteView pages = CCR_TRY(read_stream(reader, kBlockSize, scratch));
  if (!reader.finished() || pages.size() != present.count() * kPageSize) return fail("malformed block");
  const uint8_t* next = pages.data();
  for (size_t page = 0; page < kPagesPerBlock; ++page) {
    if (!present[page]) continue;
    std::copy_n(next, kPageSize, block + page * kPageSize);
    next += kPageSize;
  }
  return present;
}

}  // namespace ccr::codec
