// Sorts an epoch's dirty pages. They come in random order, so a sort that branches on them spends its time
// on mispredictions. These two have no such branch.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>

namespace ccr::guest {

inline constexpr size_t kMaxPagesToRank = 48;

// Each entry's place is the number of smaller ones. The comparisons go four at a time.
inline void sort_by_rank(std::span<uint64_t> entries) {
  using Four [[gnu::vector_size(16)]] = int32_t;
  uint64_t unsorted[kMaxPagesToRank];
  Four pages[kMaxPagesToRank / 4];
  const size_t groups = (entries.size() + 3) / 4;
  if (groups > 0) pages[groups - 1] = Four{} + INT32_MAX;
  for (size_t index = 0; index < entries.size(); ++index) {
    unsorted[index] = entries[index];
    pages[index / 4][index % 4] = static_cast<int32_t>(entries[index] >> 32) ^ INT32_MIN;
  }
  for (size_t index = 0; index < entries.size(); ++index) {
    Four smaller{};
    for (const Four& group : std::span(pages, groups)) smaller -= group < pages[index / 4][index % 4];
    entries[smaller[0] + smaller[1] + smaller[2] + smaller[3]] = unsorted[index];
  }
}

inline void sort_by_radix(std::span<uint64_t> entries, uint64_t* scratch) {
  constexpr int kMaxDigitBits = 8;
  uint64_t differing = 0;
  for (const uint64_t entry : entries) differing |= entry ^ entries[0];
  const int bits = static_cast<int>(std::bit_width(differing >> 32));
  const int passes = (bits + kMaxDigitBits - 1) / kMaxDigitBits;
  const int digit_bits = (bits + passes - 1) / passes;
  const uint32_t mask = (1U << digit_bits) - 1;

  std::span<uint64_t> from = entries;
  std::span<uint64_t> to(scratch, entries.size());
  for (int shift = 32; shift < 32 + bits; shift += digit_bits, std::swap(from, to)) {
    uint16_t places[1 << kMaxDigitBits] = {};
    for (const uint64_t entry : from) ++places[entry >> shift & mask];
    for (uint32_t digit = 0, total = 0; digit <= mask; ++digit) total += std::exchange(places[digit], total);
    for (const uint64_t entry : from) to[places[entry >> shift & mask]++] = entry;
  }
  if (from.data() != entries.data()) std::ranges::copy(from, entries.begin());
}

// By their upper halves, which must all differ. There are fewer than 65,536, and `scratch` has room for them.
inline void sort_pages(std::span<uint64_t> entries, uint64_t* scratch) {
  entries.size() <= kMaxPagesToRank ? sort_by_rank(entries) : sort_by_radix(entries, scratch);
}

}  // namespace ccr::guest
