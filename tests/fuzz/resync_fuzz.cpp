// Gives the same bytes to the readers of what a resync sends: lineages, hashes of pages, and blocks.
#include "base/hash.h"
#include "image/quick_block.h"
#include "resync/messages.h"

namespace ccr::resync {
namespace {

constexpr BlockNumber kBlocks = 1000;

void read_lineage(ByteView input) {
  std::ignore = image::Lineage::decode(input, kBlocks);
  Bytes summed(input.begin(), input.end());
  Writer(summed).fixed(checksum(input));
  const Result<image::Lineage> lineage = image::Lineage::decode(summed, kBlocks);
  if (!lineage) return;
  CCR_CHECK(lineage->pages.empty() || lineage->pages.rbegin()->first < kBlocks);
  const Result<image::Lineage> again = image::Lineage::decode(lineage->encode(), kBlocks);
  CCR_CHECK(again && again->moments == lineage->moments && again->pages == lineage->pages);
}

// A fuzzer would seldom find a block that has just the size of its pages, so it also damages a sound one.
void read_quick_block(ByteView input) {
  static Bytes block(kBlockSize);
  static Bytes decoded(kBlockSize);
  std::ignore = image::decode_quick_block(input, decoded.data());
  Reader reader(input);
  codec::PageSet pages;
  for (const uint8_t page : reader.raw(3)) pages.set(page % kPagesPerBlock);
  const auto flip = reader.fixed<uint16_t>();
  std::ranges::copy(reader.raw(std::min(reader.remaining(), block.size())), block.begin());
  Bytes encoded;
  image::encode_quick_block(block.data(), pages, encoded);
  CCR_CHECK(image::decode_quick_block(encoded, decoded.data()) == pages);
  for (size_t page = 0; page < kPagesPerBlock; ++page)
    CCR_CHECK(!pages[page] ||
              std::memcmp(&block[page * kPageSize], &decoded[page * kPageSize], kPageSize) == 0);
  encoded[flip / 8 % encoded.size()] ^= 1U << flip % 8;
  std::ignore = image::decode_quick_block(encoded, decoded.data());
}

void fuzz(ByteView input) {
  read_lineage(input);
  read_quick_block(input);
  std::ignore = read_hashes(input);
  for (const Kind kind : {Kind::kBlocks, Kind::kQuickBlock}) {
    Reader reader(input);
    const Message message{.kind = kind,
                          .first = reader.fixed<uint32_t>(),
                          .count = reader.fixed<uint32_t>(),
                          .body = reader.rest()};
    if (const Result<image::BlockRun> run = read_blocks(message, kBlocks))
      CCR_CHECK(uint64_t{run->first} + run->count <= kBlocks);
  }
}

}  // namespace
}  // namespace ccr::resync

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::resync::fuzz({data, size});
  return 0;
}
