// Work on one line of 64 bytes, for each instruction set. All three give the same results.
//
// `differing` gives a bit for each byte, `gather` packs the bytes of a mask, and `scatter` undoes that. The
// same three for words take 4 bytes for each bit. A gather may write a whole line's worth, and a scatter
// reads no more than it needs. Those for half a line give a bit for each of 32 bytes. `run` compiles a loop
// over them for its instruction set.
#pragma once

#include <immintrin.h>

#include <array>
#include <bit>

#include "codec/bits.h"
#include "codec/diff.h"

namespace ccr::codec::isa {

// A signed byte below this ends a field of text: controls, the space, quotes, commas and the like.
inline constexpr int8_t kFirstInField = '.';

struct Portable {
  static constexpr size_t kHalf = kLineSize / 2;

  static uint32_t bits_of_half(auto holds) {
    uint32_t bits = 0;
    for (size_t at = 0; at < kHalf; ++at) bits |= uint32_t{holds(at)} << at;
    return bits;
  }
  static uint32_t equal_half(const uint8_t* before, const uint8_t* after) {
    return bits_of_half([=](size_t at) { return before[at] == after[at]; });
  }
  static uint32_t separators_of_half(const uint8_t* half) {
    return bits_of_half([=](size_t at) { return static_cast<int8_t>(half[at]) < kFirstInField; });
  }
  static uint32_t text_of_half(const uint8_t* half) {
    return bits_of_half([=](size_t at) {
      return (half[at] >= ' ' && half[at] < 0x80) || half[at] == 1 || half[at] == '\n' || half[at] == '\r';
    });
  }
  // If `to` is within the bytes at `from`, only those before it are sure to arrive.
  static void copy_half(const uint8_t* from, uint8_t* to) { std::memmove(to, from, kHalf); }
  static void copy_line(const uint8_t* from, uint8_t* to) { std::memmove(to, from, kLineSize); }

  static uint64_t differing(const uint8_t* before, const uint8_t* after) {
    uint64_t mask = 0;
    for (size_t at = 0; at < kLineSize; at += 8) {
      const uint64_t flipped = load<uint64_t>(before + at) ^ load<uint64_t>(after + at);
      if (flipped != 0) mask |= uint64_t{nonzero_bytes(flipped)} << at;
    }
    return mask;
  }
  static void gather(uint64_t mask, const uint8_t* line, uint8_t* out) {
    for (; mask != 0; mask &= mask - 1) *out++ = line[std::countr_zero(mask)];
  }
  static void scatter(uint64_t mask, const uint8_t* bytes, uint8_t* line) {
    for (; mask != 0; mask &= mask - 1) line[std::countr_zero(mask)] = *bytes++;
  }

  static unsigned differing_words(const uint8_t* before, const uint8_t* after) {
    unsigned mask = 0;
    for (size_t at = 0; at < kLineSize; at += kWordSize)
      mask |= unsigned{load<uint32_t>(before + at) != load<uint32_t>(after + at)} << at / kWordSize;
    return mask;
  }
  static void gather_words(unsigned mask, const uint8_t* line, uint8_t* out) {
    for (; mask != 0; mask &= mask - 1)
      out = store(out, load<uint32_t>(line + kWordSize * std::countr_zero(mask)));
  }
  static void scatter_words(unsigned mask, const uint8_t* words, uint8_t* line) {
    for (; mask != 0; mask &= mask - 1, words += kWordSize)
      store(line + kWordSize * std::countr_zero(mask), load<uint32_t>(words));
  }

  template <typename Loop>
  static auto run(Loop loop) {
    return loop(Portable{});
  }
};

// For each mask of eight words: the word that each packed one comes from, and the reverse. A byte of the
// second has its top bit set if its word is in the mask.
struct WordOrder {
  std::array<uint8_t, 8> packing, unpacking;
};
inline constexpr auto kWordOrders = [] {
  std::array<WordOrder, 256> orders{};
  for (size_t mask = 0; mask < orders.size(); ++mask) {
    for (uint8_t word = 0, place = 0; word < 8; ++word) {
      if ((mask >> word & 1) == 0) continue;
      orders[mask].packing[place] = word;
      orders[mask].unpacking[word] = 0x80 | place++;
    }
  }
  return orders;
}();

struct Avx2 : Portable {
  using Half = int8_t __attribute__((vector_size(kHalf)));

  CCR_AVX2 static __m256i load_half(const uint8_t* half) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(half));
  }
  CCR_AVX2 static uint32_t separators_of_half(const uint8_t* half) {
    return _mm256_movemask_epi8(_mm256_subs_epi8(load_half(half), _mm256_set1_epi8(kFirstInField)));
  }
  CCR_AVX2 static uint32_t text_of_half(const uint8_t* half) {
    const auto bytes = Half(load_half(half));
    return _mm256_movemask_epi8(__m256i((bytes >= ' ') | (bytes == 1) | (bytes == '\n') | (bytes == '\r')));
  }
  CCR_AVX2 static void copy_half(const uint8_t* from, uint8_t* to) {
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(to), load_half(from));
  }
  CCR_AVX2 static void copy_line(const uint8_t* from, uint8_t* to) {
    copy_half(from, to);
    copy_half(from + kHalf, to + kHalf);
  }

  CCR_AVX2 static uint32_t equal_half(const uint8_t* before, const uint8_t* after) {
    return _mm256_movemask_epi8(_mm256_cmpeq_epi8(load_half(before), load_half(after)));
  }
  CCR_AVX2 static uint64_t differing(const uint8_t* before, const uint8_t* after) {
    return ~(equal_half(before, after) | uint64_t{equal_half(before + kHalf, after + kHalf)} << kHalf);
  }
  CCR_AVX2 static void gather(uint64_t mask, const uint8_t* line, uint8_t* out) {
    for (; mask != 0; mask >>= 8, line += 8) {
      const uint64_t wanted_bits = _pdep_u64(mask, 0x0101010101010101) * 0xff;
      store(out, _pext_u64(load<uint64_t>(line), wanted_bits));
      out += std::popcount(mask & 0xff);
    }
  }

  CCR_AVX2 static unsigned equal_words_of_half(const uint8_t* before, const uint8_t* after) {
    return _mm256_movemask_ps(
        _mm256_castsi256_ps(_mm256_cmpeq_epi32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(before)),
                                               _mm256_loadu_si256(reinterpret_cast<const __m256i*>(after)))));
  }
  CCR_AVX2 static unsigned differing_words(const uint8_t* before, const uint8_t* after) {
    return (equal_words_of_half(before, after) | equal_words_of_half(before + kHalf, after + kHalf) << 8) ^
           0xffff;
  }
  CCR_AVX2 static void gather_half(unsigned mask, const uint8_t* half, uint8_t* out) {
    const __m256i order = _mm256_cvtepu8_epi32(_mm_loadu_si64(kWordOrders[mask].packing.data()));
    const __m256i words = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(half));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(out), _mm256_permutevar8x32_epi32(words, order));
  }
  CCR_AVX2 static void gather_words(unsigned mask, const uint8_t* line, uint8_t* out) {
    gather_half(mask & 0xff, line, out);
    gather_half(mask >> 8, line + kHalf, out + kWordSize * std::popcount(mask & 0xff));
  }
  CCR_AVX2 static void scatter_half(unsigned mask, const uint8_t* words, uint8_t* half) {
    const __m256i order = _mm256_cvtepi8_epi32(_mm_loadu_si64(kWordOrders[mask].unpacking.data()));
    const __m256i present =
        _mm256_cmpgt_epi32(_mm256_set1_epi32(std::popcount(mask)), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
    const __m256 packed = _mm256_maskload_ps(reinterpret_cast<const float*>(words), present);
    auto* const to = reinterpret_cast<float*>(half);
    _mm256_storeu_ps(to, _mm256_blendv_ps(_mm256_loadu_ps(to), _mm256_permutevar8x32_ps(packed, order),
                                          _mm256_castsi256_ps(order)));
  }
  CCR_AVX2 static void scatter_words(unsigned mask, const uint8_t* words, uint8_t* line) {
    scatter_half(mask & 0xff, words, line);
    scatter_half(mask >> 8, words + kWordSize * std::popcount(mask & 0xff), line + kHalf);
  }

  template <typename Loop>
  CCR_AVX2 __attribute__((flatten)) static auto run(Loop loop) {
    return loop(Avx2{});
  }
};

struct Avx512 : Avx2 {
  CCR_AVX512 static uint64_t differing(const uint8_t* before, const uint8_t* after) {
    return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(before), _mm512_loadu_si512(after));
  }
  CCR_AVX512 static void gather(uint64_t mask, const uint8_t* line, uint8_t* out) {
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(mask, _mm512_loadu_si512(line)));
  }
  CCR_AVX512 static void scatter(uint64_t mask, const uint8_t* bytes, uint8_t* line) {
    const __m512i packed = _mm512_maskz_loadu_epi8(_bzhi_u64(~uint64_t{0}, std::popcount(mask)), bytes);
    _mm512_storeu_si512(line, _mm512_mask_expand_epi8(_mm512_loadu_si512(line), mask, packed));
  }

  CCR_AVX512 static unsigned differing_words(const uint8_t* before, const uint8_t* after) {
    return _mm512_cmpneq_epi32_mask(_mm512_loadu_si512(before), _mm512_loadu_si512(after));
  }
  CCR_AVX512 static void gather_words(unsigned mask, const uint8_t* line, uint8_t* out) {
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi32(mask, _mm512_loadu_si512(line)));
  }
  CCR_AVX512 static void scatter_words(unsigned mask, const uint8_t* words, uint8_t* line) {
    const __m512i packed = _mm512_maskz_loadu_epi32(_bzhi_u32(~0U, std::popcount(mask)), words);
    _mm512_storeu_si512(line, _mm512_mask_expand_epi32(_mm512_loadu_si512(line), mask, packed));
  }

  template <typename Loop>
  CCR_AVX512 __attribute__((flatten)) static auto run(Loop loop) {
    return loop(Avx512{});
  }
};

template <typename Loop>
auto run(Simd simd, Loop loop) {
  if (simd == Simd::kAvx512) return Avx512::run(loop);
  if (simd == Simd::kAvx2) return Avx2::run(loop);
  return Portable::run(loop);
}

}  // namespace ccr::codec::isa
