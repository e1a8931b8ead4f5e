#include "codec/narrow.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "base/wire.h"
#include "codec/bits.h"

namespace ccr::codec {
namespace {

constexpr size_t kGroupSize = 64;
using Group = std::array<uint8_t, kGroupSize>;
using Vectors = std::array<ByteVector, kGroupSize / sizeof(ByteVector)>;
using Planes = std::array<uint64_t, 8>;

constexpr int kMaxNarrowWidth = 6;
constexpr uint64_t kEachByte = 0x0101010101010101;
constexpr uint8_t kWide = 8;
constexpr uint8_t kNoise = 9;
constexpr uint8_t kSteps = 16;      // added to the width: the values are steps from the byte before
constexpr uint8_t kStepBias = 128;  // so that small steps up and down are neighbours

struct Range {
  uint8_t least;
  int width;
};

// Moves each byte up by `Places`, and fills with zeros.
template <int Places>
ByteVector shift_up(ByteVector bytes) {
  constexpr int kAt = 16 - Places;
  return __builtin_shufflevector(ByteVector{}, bytes, kAt, kAt + 1, kAt + 2, kAt + 3, kAt + 4, kAt + 5,
                                 kAt + 6, kAt + 7, kAt + 8, kAt + 9, kAt + 10, kAt + 11, kAt + 12, kAt + 13,
                                 kAt + 14, kAt + 15);
}

// Each byte of the result combines that byte with all those below it. Zero must leave a byte as it is.
ByteVector scan(ByteVector bytes, auto combine) {
  bytes = combine(bytes, shift_up<1>(bytes));
  bytes = combine(bytes, shift_up<2>(bytes));
  bytes = combine(bytes, shift_up<4>(bytes));
  return combine(bytes, shift_up<8>(bytes));
}

uint8_t largest(const Vectors& parts) {
  const auto larger = [](ByteVector left, ByteVector right) { return left > right ? left : right; };
  return scan(larger(larger(parts[0], parts[1]), larger(parts[2], parts[3])), larger)[15];
}

template <size_t Distance>
void swap_bits(Planes& words, uint64_t mask) {
#pragma GCC unroll 8
  for (size_t low = 0; low < words.size(); ++low) {
    if ((low & Distance) != 0) continue;
    const uint64_t flips = (words[low] >> Distance ^ words[low + Distance]) & mask;
    words[low] ^= flips << Distance;
    words[low + Distance] ^= flips;
  }
}

// Bit b of each byte of word w trades places with bit w of that byte of word b. It is its own inverse.
Planes transpose_bits(Planes words) {
  swap_bits<4>(words, 0x0f0f0f0f0f0f0f0f);
  swap_bits<2>(words, 0x3333333333333333);
  swap_bits<1>(words, 0x5555555555555555);
  return words;
}

void read_planes(Reader& reader, Range range, uint8_t* group) {
  Planes words{};
#pragma GCC unroll 8
  for (int plane = 0; plane < kWide; ++plane) {
    if (plane < range.width) words[plane] = reader.fixed<uint64_t>();
  }
  if (range.width != 0) words = transpose_bits(words);
#pragma GCC unroll 8
  for (const uint64_t word : words) group = store(group, word + range.least * kEachByte);
}

// The first step is from the byte before the group.
Group steps_of(const uint8_t* group) {
  const uint8_t* const previous = group - 1;
  Group steps;
  for (size_t at = 0; at < kGroupSize; ++at) steps[at] = group[at] - previous[at] + kStepBias;
  return steps;
}

void sum_steps(uint8_t* group) {
  uint8_t before = group[-1];
  for (size_t at = 0; at < kGroupSize; at += sizeof(ByteVector)) {
    const ByteVector sums = scan(load<ByteVector>(group + at) - kStepBias, std::plus()) + before;
    store(group + at, sums);
    before = sums[15];
  }
}

Range range_between(uint8_t least, uint8_t most) {
  return {least, static_cast<int>(std::bit_width(static_cast<unsigned>(most - least)))};
}

// Each of these types works on one group, and all give the same results.
struct Portable {
  // A short group is filled up with its last value, which leaves its range as it is.
  static Group padded(Group group, size_t size) {
    if (size < kGroupSize) std::fill_n(&group[size], kGroupSize - size, group[size - 1]);
    return group;
  }
  static Group values(const uint8_t* group, size_t size) { return padded(load<Group>(group), size); }
  static Group steps(const uint8_t* group, size_t size) { return padded(steps_of(group), size); }

  static Range range_of(const Group& group) {
    const auto parts = std::bit_cast<Vectors>(group);
    return range_between(~largest({~parts[0], ~parts[1], ~parts[2], ~parts[3]}), largest(parts));
  }

  // Writes a whole group, of which only the planes of the range's width count.
  static void write_planes(Group group, uint8_t least, uint8_t* out) {
    for (uint8_t& value : group) value -= least;
    store(out, transpose_bits(std::bit_cast<Planes>(group)));
  }

  // Of the 96 pairs of bytes that have the same place in two quarters.
  static int equal_pairs(const Group& group) {
    const auto parts = std::bit_cast<Vectors>(group);
    const auto minus_equal = (parts[0] == parts[1]) + (parts[0] == parts[2]) + (parts[0] == parts[3]) +
                             (parts[1] == parts[2]) + (parts[1] == parts[3]) + (parts[2] == parts[3]);
    return scan(std::bit_cast<ByteVector>(-minus_equal), std::plus())[15];
  }
};

struct Avx512 {
  using Lanes = uint8_t __attribute__((vector_size(kGroupSize)));
  using Words = uint64_t __attribute__((vector_size(kGroupSize)));
  using Half = uint8_t __attribute__((vector_size(kGroupSize / 2)));
  // A bare vector could not be passed through code for other CPUs.
  union Wrapped {
    Lanes bytes;
    Words words;
    __m512i all;
    std::array<Half, 2> halves;
  };

  CCR_AVX512 static Wrapped padded(const Wrapped& group, size_t size, uint8_t last) {
    return {.all = _mm512_mask_blend_epi8(_bzhi_u64(~uint64_t{0}, size),
                                          _mm512_set1_epi8(static_cast<char>(last)), group.all)};
  }
  CCR_AVX512 static Wrapped values(const uint8_t* group, size_t size) {
    return padded({.all = _mm512_loadu_si512(group)}, size, group[size - 1]);
  }
  CCR_AVX512 static Wrapped steps(const uint8_t* group, size_t size) {
    const uint8_t* const previous = group - 1;
    const Wrapped now{.all = _mm512_loadu_si512(group)};
    const Wrapped before{.all = _mm512_loadu_si512(previous)};
    return padded({.bytes = now.bytes - before.bytes + kStepBias}, size,
                  group[size - 1] - previous[size - 1] + kStepBias);
  }

  CCR_AVX512 static uint8_t smallest(const Wrapped& group) {
    const auto half = _mm256_min_epu8(__m256i(group.halves[0]), __m256i(group.halves[1]));
    const __m128i quarter = _mm_min_epu8(_mm256_castsi256_si128(half), _mm256_extracti128_si256(half, 1));
    return _mm_cvtsi128_si32(_mm_minpos_epu16(_mm_min_epu8(quarter, _mm_srli_epi16(quarter, 8))));
  }
  CCR_AVX512 static Range range_of(const Wrapped& group) {
    return range_between(smallest(group), ~smallest({.bytes = ~group.bytes}));
  }

  // As swap_bits.
  template <int Distance>
  CCR_AVX512 static void swap_bits(Words& words, uint64_t mask) {
    constexpr Words kPlaces{0, 1, 2, 3, 4, 5, 6, 7};
    const Words others =
        __builtin_shufflevector(words, words, Distance, 1 ^ Distance, 2 ^ Distance, 3 ^ Distance,
                                4 ^ Distance, 5 ^ Distance, 6 ^ Distance, 7 ^ Distance);
    words = (kPlaces & Distance) == 0 ? (words & mask) | (others << Distance & ~mask)
                                      : (words & ~mask) | (others >> Distance & mask);
  }
  CCR_AVX512 static void write_planes(const Wrapped& group, uint8_t least, uint8_t* out) {
    Wrapped planes{.bytes = group.bytes - least};
    swap_bits<4>(planes.words, 0x0f0f0f0f0f0f0f0f);
    swap_bits<2>(planes.words, 0x3333333333333333);
    swap_bits<1>(planes.words, 0x5555555555555555);
    _mm512_storeu_si512(out, planes.all);
  }

  CCR_AVX512 static int equal_pairs(const Wrapped& group) {
    const Wrapped next{.words = __builtin_shufflevector(group.words, group.words, 2, 3, 4, 5, 6, 7, 0, 1)};
    const Wrapped opposite{.words =
                               __builtin_shufflevector(group.words, group.words, 4, 5, 6, 7, 0, 1, 2, 3)};
    return std::popcount(uint64_t{_mm512_cmpeq_epi8_mask(group.all, next.all)}) +
           std::popcount(uint64_t{_mm512_cmpeq_epi8_mask(group.all, opposite.all)}) / 2;
  }
};

struct Form {
  uint8_t kind;  // kWide, kNoise, or a width, with or without kSteps
  uint8_t least;
};

// Reads from one byte before the group to kGroupSize after its start. If it is narrow, advances `planes`.
template <typename Isa>
Form pack_group(const uint8_t* group, size_t size, uint8_t*& planes) {
  constexpr int kRareInNoise = 3;  // equal pairs; bytes worth compressing have more
  const auto bytes = Isa::values(group, size);
  auto values = bytes;
  Range range = Isa::range_of(values);
  uint8_t flag = 0;
  if (range.width > 1) {
    const auto steps = Isa::steps(group, size);
    if (const Range step_range = Isa::range_of(steps); step_range.width < range.width) {
      values = steps;
      range = step_range;
      flag = kSteps;
    }
  }
  if (range.width * sizeof(uint64_t) * 8 > size * kMaxNarrowWidth) {
    return {range.width == kWide && Isa::equal_pairs(bytes) < kRareInNoise ? kNoise : kWide, 0};
  }
  if (range.width != 0) Isa::write_planes(values, range.least, planes);
  planes += range.width * sizeof(uint64_t);
  return {static_cast<uint8_t>(flag + range.width), range.least};
}

// Calls visit(start, size) for each group.
void for_each_group(size_t total_size, size_t column_size, auto visit) {
  for (size_t column = 0; column < total_size; column += column_size) {
    const size_t end = std::min(column + column_size, total_size);
    for (size_t at = column; at < end; at += kGroupSize) visit(at, std::min(kGroupSize, end - at));
  }
}

template <typename Isa>
void narrow_with(ByteView bytes, size_t column_size, Narrowed<Bytes>& out) {
  out.forms.clear();
  out.noise.clear();
  out.wide.clear();
  out.planes.resize(bytes.size());
  uint8_t* planes = out.planes.data();
  for_each_group(bytes.size(), column_size, [&](size_t at, size_t size) {
    const bool at_edge = at == 0 || at + kGroupSize > bytes.size();
    const Form form = at_edge ? Form{kWide, 0} : pack_group<Isa>(&bytes[at], size, planes);
    out.forms.push_back(form.kind);
    out.forms.push_back(form.least);
    if (form.kind == kNoise) append(out.noise, bytes.subspan(at, size));
    if (form.kind == kWide) append(out.wide, bytes.subspan(at, size));
  });
  out.planes.resize(planes - out.planes.data());
}

CCR_AVX512 __attribute__((flatten)) void narrow_with_avx512(ByteView bytes, size_t column_size,
                                                            Narrowed<Bytes>& out) {
  narrow_with<Avx512>(bytes, column_size, out);
}

}  // namespace

__attribute__((flatten)) void narrow(Simd simd, ByteView bytes, size_t column_size, Narrowed<Bytes>& out) {
  if (simd == Simd::kAvx512) return narrow_with_avx512(bytes, column_size, out);
  narrow_with<Portable>(bytes, column_size, out);
}

__attribute__((flatten)) bool widen(const Narrowed<ByteView>& parts, size_t column_size,
                                    std::span<uint8_t> out) {
  Reader forms(parts.forms), planes(parts.planes), noise(parts.noise), wide(parts.wide);
  for_each_group(out.size(), column_size, [&](size_t at, size_t size) {
    const auto form = forms.fixed<Form>();
    const Range range{form.least, form.kind & ~kSteps};
    if (form.kind == kWide || form.kind == kNoise) {
      store_bytes(&out[at], (form.kind == kWide ? wide : noise).raw(size));
    } else if (range.width >= kWide || at == 0 || at + kGroupSize > out.size()) {
      forms.reject();
    } else {
      // What a short group writes past its end, the next group overwrites.
      read_planes(planes, range, &out[at]);
      if (form.kind >= kSteps) sum_steps(&out[at]);
    }
  });
  return forms.finished() && planes.finished() && noise.finished() && wide.finished();
}

}  // namespace ccr::codec
