#include "codec/words.h"

#include <immintrin.h>

#include <array>
#include <string_view>
#include <utility>

#include "codec/bits.h"

namespace ccr::codec {
namespace {

constexpr size_t kGroupWords = 8;
constexpr size_t kGroupSize = kGroupWords * kWordSize;
constexpr size_t kTagBits = 3;       // so a group's tags take as many bytes
constexpr size_t kBlockWords = 256;  // go through each pass together
constexpr size_t kBlockBytes = kBlockWords * kWordSize;
constexpr size_t kSlack = sizeof(uint64_t);  // may be read or written after the last payload

// A lower tag is the number of the word's low bytes, of which the last is not 0.
constexpr uint32_t kDigits = 5;
constexpr uint32_t kRecent = 6;  // plus the ninth bit of its slot
constexpr std::array<uint32_t, 8> kPayloadMasks = {0, 0xff, 0xffff, 0xffffff, 0xffffffff, 0xffff, 0xff, 0xff};

// Each is at the place of its low four bits, but for FIX's separator.
constexpr std::string_view kAlphabet = "0123456789:+,=.\x01";

constexpr int kSlotShift = 23;
constexpr uint32_t kSlots = 1U << (32 - kSlotShift);
constexpr uint32_t kHashFactor = 0x9e3779b1;

size_t groups_in(size_t bytes) { return (bytes + kGroupSize - 1) / kGroupSize; }
uint32_t slot_of(uint32_t word) { return word * kHashFactor >> kSlotShift; }

template <typename Byte>
struct Cursor {
  Byte* tags;
  Byte* payloads;
};

// The table of recent words, and then a block's words, so that one index can name either.
struct Words {
  alignas(kGroupSize) std::array<uint32_t, kSlots + kBlockWords> all{};

  uint32_t* block() { return &all[kSlots]; }
};

struct Code {
  uint32_t tag;
  uint32_t payload;
};

Code code_of(uint32_t word, uint32_t recent) {
  if (word > 0xff && word == recent) return {kRecent + (slot_of(word) >> 8), slot_of(word)};
  uint32_t places = 0;
  for (int shift = 0; shift < 32; shift += 8) {
    const uint32_t byte = word >> shift & 0xff, place = std::max(byte, 0xfU) & 0xf;
    if (static_cast<uint8_t>(kAlphabet[place]) != byte) return {(std::bit_width(word) + 7U) / 8, word};
    places |= place << shift;
  }
  return {kDigits, places | places >> 12};
}

uint32_t spell(uint32_t payload) {
  const uint32_t places = payload | payload << 12;
  uint32_t word = 0;
  for (int shift = 0; shift < 32; shift += 8) word |= kAlphabet[places >> shift & 0xf] << shift;
  return word;
}

Cursor<uint8_t> pack_portably(Words& words, size_t count, Cursor<uint8_t> to) {
  for (size_t first = 0; first < count; first += kGroupWords) {
    std::array<uint8_t, kTagBits> planes{};
    for (size_t lane = 0; lane < kGroupWords; ++lane) {
      const uint32_t word = words.block()[first + lane];
      const auto [tag, payload] = code_of(word, std::exchange(words.all[slot_of(word)], word));
      for (size_t bit = 0; bit < kTagBits; ++bit) planes[bit] |= (tag >> bit & 1) << lane;
      store(to.payloads, payload);
      to.payloads += std::bit_width(kPayloadMasks[tag]) / 8;
    }
    to.tags = store(to.tags, planes);
  }
  return to;
}

Cursor<const uint8_t> unpack_portably(Words& words, size_t count, Cursor<const uint8_t> from) {
  for (size_t first = 0; first < count; first += kGroupWords, from.tags += kTagBits) {
    for (size_t lane = 0; lane < kGroupWords; ++lane) {
      uint32_t tag = 0;
      for (size_t bit = 0; bit < kTagBits; ++bit) tag |= (from.tags[bit] >> lane & 1) << bit;
      uint32_t word = load<uint32_t>(from.payloads) & kPayloadMasks[tag];
      from.payloads += std::bit_width(kPayloadMasks[tag]) / 8;
      if (tag == kDigits) word = spell(word);
      if (tag < kRecent) words.all[slot_of(word)] = word;
      words.block()[first + lane] = tag < kRecent ? word : words.all[(tag - kRecent) << 8 | word];
    }
  }
  return from;
}

using Group = uint32_t __attribute__((vector_size(kGroupSize), may_alias));
using Pairs = uint64_t __attribute__((vector_size(kGroupSize)));
constexpr Group kLanes = {0, 1, 2, 3, 4, 5, 6, 7};

Group& group_at(uint32_t* first) { return *reinterpret_cast<Group*>(first); }

CCR_AVX2 Group letters_at(Group places) {
  const __m128i alphabet = _mm_loadu_si128(reinterpret_cast<const __m128i*>(kAlphabet.begin()));
  return Group(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(alphabet), __m256i(places)));
}

CCR_AVX2 Pairs payload_masks(Group tags) {
  const __m256i masks = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(kPayloadMasks.data()));
  return Pairs(_mm256_permutevar8x32_epi32(masks, __m256i(tags)));
}

// Only the table must be visited word by word, so that has a pass of its own.
CCR_AVX2 Cursor<uint8_t> pack_with_avx2(Words& words, size_t count, Cursor<uint8_t> to) {
  alignas(kGroupSize) std::array<uint32_t, kBlockWords> recent;
#pragma GCC unroll 8
  for (size_t at = 0; at < count; ++at) {
    const uint32_t word = words.block()[at];
    recent[at] = std::exchange(words.all[slot_of(word)], word);
  }
  for (size_t first = 0; first < count; first += kGroupWords) {
    const Group group = group_at(words.block() + first), slots = group * kHashFactor >> kSlotShift;
    const Group places = Group(_mm256_max_epu8(__m256i(group), _mm256_set1_epi8(0xf))) & 0x0f0f0f0f;
    const auto is_digits = letters_at(places) == group;
    const auto is_recent = (group_at(&recent[first]) == group) & ~(group >> 8 == 0);
    // A comparison that holds gives -1.
    auto tags = Group(4 + (group == 0) + (group >> 8 == 0) + (group >> 16 == 0) + (group >> 24 == 0));
    tags = is_digits ? Group{} + kDigits : tags;
    tags = is_recent ? kRecent + (slots >> 8) : tags;
    const Group literals = is_digits ? places | places >> 12 : group;
    const Pairs payloads = Pairs(is_recent ? slots : literals), masks = payload_masks(tags);
#pragma GCC unroll 3
    for (int shift = 31; shift > 31 - int{kTagBits}; --shift)
      *to.tags++ = _mm256_movemask_ps(__m256(tags << shift));
#pragma GCC unroll 4
    for (size_t pair = 0; pair < kGroupWords / 2; ++pair) {
      store(to.payloads, _pext_u64(payloads[pair], masks[pair]));
      to.payloads += std::popcount(masks[pair]) / 8;
    }
  }
  return to;
}

CCR_AVX2 Cursor<const uint8_t> unpack_with_avx2(Words& words, size_t count, Cursor<const uint8_t> from) {
  alignas(kGroupSize) std::array<uint32_t, kBlockWords> sources, slots;
  for (uint32_t first = 0; first < count; first += kGroupWords, from.tags += kTagBits) {
    const Group planes = (Group{} + (load<uint16_t>(from.tags) | uint32_t{from.tags[2]} << 16)) >> kLanes;
    const Group tags = (planes & 1) | (planes >> 7 & 2) | (planes >> 14 & 4);
    Pairs pairs = payload_masks(tags);
#pragma GCC unroll 4
    for (size_t pair = 0; pair < kGroupWords / 2; ++pair) {
      const uint64_t mask = pairs[pair];
      pairs[pair] = _pdep_u64(load<uint64_t>(from.payloads), mask);
      from.payloads += std::popcount(mask) / 8;
    }
    const auto payloads = Group(pairs);
    const Group literals = tags == kDigits ? letters_at((payloads | payloads << 12) & 0x0f0f0f0f) : payloads;
    const Group named = (tags - kRecent) << 8 | payloads;
    group_at(words.block() + first) = literals;
    group_at(&sources[first]) = tags >= kRecent ? named : kSlots + first + kLanes;
    group_at(&slots[first]) = tags >= kRecent ? named : literals * kHashFactor >> kSlotShift;
  }
#pragma GCC unroll 8
  for (size_t at = 0; at < count; ++at) words.block()[at] = words.all[slots[at]] = words.all[sources[at]];
  return from;
}

}  // namespace

void pack_words(Simd simd, ByteView bytes, Bytes& out) {
  const size_t start = out.size(), groups = groups_in(bytes.size());
  out.resize(start + groups * (kTagBits + kGroupSize) + kSlack);
  Cursor<uint8_t> to{&out[start], &out[start + groups * kTagBits]};
  Words words;
  for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    const size_t size = std::min(kBlockBytes, bytes.size() - at), count = groups_in(size) * kGroupWords;
    std::fill_n(words.block() + count - kGroupWords, kGroupWords, 0);
    std::memcpy(words.block(), &bytes[at], size);
    to = (simd == Simd::kPortable ? pack_portably : pack_with_avx2)(words, count, to);
  }
  out.resize(to.payloads - out.data());
}

bool unpack_words(Simd simd, ByteView packed, std::span<uint8_t> bytes) {
  const size_t tag_bytes = groups_in(bytes.size()) * kTagBits;
  if (packed.size() < tag_bytes) return false;
  ByteView rest = packed.subspan(tag_bytes);
  const uint8_t* tags = packed.data();
  std::array<uint8_t, kBlockBytes + kSlack> padded;
  Words words;
  for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    const size_t size = std::min(kBlockBytes, bytes.size() - at), count = groups_in(size) * kGroupWords;
    const bool is_near_end = rest.size() < padded.size();
    if (is_near_end) std::fill(store_bytes(padded.data(), rest), padded.end(), uint8_t{0});
    const Cursor<const uint8_t> from{tags, is_near_end ? padded.data() : rest.data()};
    const auto end = (simd == Simd::kPortable ? unpack_portably : unpack_with_avx2)(words, count, from);
    const size_t taken = end.payloads - from.payloads;
    if (taken > rest.size()) return false;
    tags = end.tags;
    rest = rest.subspan(taken);
    std::memcpy(&bytes[at], words.block(), size);
  }
  return rest.empty();
}

}  // namespace ccr::codec
