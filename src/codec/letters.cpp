#include "codec/letters.h"

#include "codec/isa.h"

namespace ccr::codec {
namespace {

constexpr size_t kGroupSize = 32;  // letters. A group's first half has the low halves of its bytes
constexpr size_t kPackedSize = kGroupSize / 2;

// Each is at the place of its low four bits, but for FIX's separator. The place of the mark stands for any
// other letter, and for the mark itself.
constexpr ByteVector kAlphabet = {'0', '1', '2', '3', '4', '5', '6', '7',
                                  '8', '9', ':', '?', ',', '=', '.', 1};
constexpr uint8_t kMark = 11;

ByteVector look_up(isa::Portable /*isa*/, ByteVector places) {
  for (size_t lane = 0; lane < sizeof places; ++lane) places[lane] = kAlphabet[places[lane]];
  return places;
}
CCR_AVX2 ByteVector look_up(isa::Avx2 /*isa*/, ByteVector places) {
  return ByteVector(_mm_shuffle_epi8(__m128i(kAlphabet), __m128i(places)));
}

ByteVector places_of(auto isa, ByteVector letters) {
  const ByteVector places = (letters < 0xf ? 0xf : letters) & 0xf;
  return look_up(isa, places) == letters ? places : kMark;
}

// Of those that are among the next `left` letters.
uint32_t marks_in(ByteVector low, ByteVector high, size_t left) {
  const uint32_t marks = _mm_movemask_epi8(__m128i(low == kMark)) | _mm_movemask_epi8(__m128i(high == kMark))
                                                                        << 16;
  return marks & ((uint64_t{1} << std::min(left, kGroupSize)) - 1);
}

size_t packed_size(size_t letters) { return (letters + kGroupSize - 1) / kGroupSize * kPackedSize; }

}  // namespace

bool write_letters(Simd simd, ByteView letters, Bytes& out) {
  const size_t start = out.size(), size = letters.size();
  Writer(out).varint(size << 1 | 1);
  const size_t first = out.size();
  out.resize(first + size + kGroupSize + kPackedSize);
  const size_t taken = isa::run(simd, [letters, size, packed = &out[first]](auto isa) -> size_t {
    constexpr ByteVector kLanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    uint8_t* others = packed + packed_size(size);
    for (size_t at = 0; at < size && others < packed + size; at += kGroupSize) {
      const auto left = static_cast<uint8_t>(std::min(size - at, kGroupSize));
      const uint8_t* const group = letters.data() + at;
      const ByteVector low = kLanes < left ? places_of(isa, load<ByteVector>(group)) : 0;
      const ByteVector high = kLanes + 16 < left ? places_of(isa, load<ByteVector>(group + kPackedSize)) : 0;
      store(packed + at / 2, low | high << 4);
      for (uint32_t marks = marks_in(low, high, left); marks != 0; marks &= marks - 1)
        *others++ = group[std::countr_zero(marks)];
    }
    return others - packed;
  });
  out.resize(taken < size ? first + taken : start);
  if (taken < size) return true;
  Writer(out).varint(size << 1);
  append(out, letters);
  return false;
}

std::optional<size_t> read_letters(Simd simd, ByteView coded, std::span<uint8_t> letters) {
  Reader from(coded);
  const uint64_t header = from.varint(), size = header >> 1;
  if (size > letters.size()) return std::nullopt;
  const ByteView packed = from.raw(header % 2 == 0 ? size : packed_size(size));
  if (!from.ok()) return std::nullopt;
  if (header % 2 == 0) {
    store_bytes(letters.data(), packed);
    return from.finished() ? std::optional(size) : std::nullopt;
  }
  isa::run(simd, [&from, letters, packed, size](auto isa) {
    for (size_t at = 0; at < size; at += kGroupSize) {
      const ByteVector both = load<ByteVector>(&packed[at / 2]), low = both & 0xf, high = both >> 4;
      uint8_t* const group = letters.data() + at;
      store(store(group, look_up(isa, low)), look_up(isa, high));
      for (uint32_t marks = marks_in(low, high, size - at); marks != 0; marks &= marks - 1)
        group[std::countr_zero(marks)] = from.fixed<uint8_t>();
    }
  });
  return from.finished() ? std::optional(size) : std::nullopt;
}

}  // namespace ccr::codec
