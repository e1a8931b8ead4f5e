#include "codec/lines.h"

#include "codec/isa.h"

namespace ccr::codec {
namespace {

constexpr int kNearlyAllWords = 12;
constexpr size_t kPrefetchedBytes = 2 * kKiB;

// New text matches the old in a word now and then. A hole would cut short a reply's quote of it.
unsigned words_to_send(unsigned changed) {
  const unsigned amid_text = changed << 1 & changed << 2 & changed >> 1 & changed >> 2;
  return (changed | amid_text | -unsigned{std::popcount(changed) > kNearlyAllWords}) & 0xffff;
}

// Each bit four times.
uint64_t bytes_of_words(uint64_t words) {
  words = (words | words << 24) & 0x000000ff000000ff;
  words = (words | words << 12) & 0x000f000f000f000f;
  words = (words | words << 6) & 0x0303030303030303;
  words = (words | words << 3) & 0x1111111111111111;
  return words * 0xf;
}

}  // namespace

size_t write_lines(Simd simd, std::span<const LineNumber> lines, const uint8_t* before, const uint8_t* image,
                   uint8_t* out) {
  return isa::run(simd, [=](auto isa) -> size_t {
    LineHead heads[kLinesPerRecord];
    size_t count = 0;
    const uint8_t* old = before;
    uint8_t* words = out;
    for (const LineNumber line : lines) __builtin_prefetch(image + size_t{line} * kLineSize);
    for (const LineNumber line : lines) {
      // A guest's ring is too large to stay in the cache, and the host's core had its lines last.
      asm volatile("prefetchw %c1(%0)" : : "r"(words), "i"(kPrefetchedBytes));
      const uint8_t* const now = image + size_t{line} * kLineSize;
      const unsigned mask = words_to_send(isa.differing_words(old, now));
      isa.gather_words(mask, now, words);
      words += kWordSize * std::popcount(mask);
      heads[count] = {line, static_cast<uint16_t>(mask)};
      count += mask != 0 ? 1 : 0;
      old += kLineSize;
    }
    if (count == 0) return 0;
    std::memcpy(words, heads, count * sizeof(LineHead));
    return store(words + count * sizeof(LineHead), static_cast<uint8_t>(count)) - out;
  });
}

std::optional<size_t> size_of_words(Simd simd, std::span<const LineHead> heads, PageNumber page_count) {
  return isa::run(simd, [=](auto /*isa*/) -> std::optional<size_t> {
    size_t words = 0;
    for (const LineHead head : heads) {
      if (head.words == 0 || head.page() >= page_count) return std::nullopt;
      words += std::popcount(unsigned{head.words});
    }
    return words == 0 ? std::nullopt : std::optional(words * kWordSize);
  });
}

void apply_lines(Simd simd, const Lines& lines, uint8_t* image, LineNumber first) {
  isa::run(simd, [lines, image, first](auto isa) {
    const uint8_t* words = lines.words.data();
    for (const LineHead head : lines.heads) {
      isa.scatter_words(head.words, words, image + size_t{head.line - first} * kLineSize);
      words += kWordSize * std::popcount(unsigned{head.words});
    }
  });
}

size_t take_patch(Lines& lines, uint8_t* out) {
  const PageNumber page = lines.heads.front().page();
  uint64_t taken = 0;
  size_t size = 0;
  uint8_t* masks = out + kMaskSize;
  for (; !lines.heads.empty(); lines.heads = lines.heads.subspan(1)) {
    const LineHead head = lines.heads.front();
    const uint64_t bit = uint64_t{1} << head.line % kLinesPerPage;
    if (head.page() != page || bit <= taken) break;
    taken |= bit;
    masks = store(masks, bytes_of_words(head.words));
    size += kWordSize * count_bits(head.words);
  }
  store(out, taken);
  const uint8_t* const end = store_bytes(masks, lines.words.first(size));
  lines.words = lines.words.subspan(size);
  return end - out;
}

}  // namespace ccr::codec
