// Seeded pages of the kinds that the codec tells apart, and a replica to apply deltas to.
#pragma once

#include <algorithm>
#include <random>

#include "codec/delta.h"
#include "codec/diff.h"

namespace ccr::codec {

using Random = std::mt19937_64;

inline Bytes noise(Random& random, size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

// Each record has a counter, a few random bytes and constant fields.
inline Bytes records(Random& random, size_t size, size_t stride) {
  Bytes record = noise(random, stride);
  Bytes bytes;
  while (bytes.size() < size) {
    ++record[0];
    record[5] = random();
    record[11] = random() % 4;
    append(bytes, record);
  }
  bytes.resize(size);
  return bytes;
}

inline Bytes text(Random& random, size_t size) {
  constexpr std::string_view kWords[] = {"order ", "filled ", "at ",       "the ",
                                         "best ",  "price\n", "cancelled "};
  Bytes bytes;
  while (bytes.size() < size) append(bytes, as_bytes(kWords[random() % std::size(kWords)]));
  bytes.resize(size);
  return bytes;
}

// Changes a page in one of the ways that programs do.
inline void mutate(Random& random, std::span<uint8_t> page) {
  const size_t start = random() % kPageSize;
  const std::span<uint8_t> part = page.subspan(start, random() % (kPageSize - start) + 1);
  switch (random() % 8) {
    case 0:
      std::ranges::copy(noise(random, part.size()), part.begin());
      break;
    case 1:
      std::ranges::copy(records(random, kPageSize, 12 + random() % 260), page.begin());
      break;
    case 2:
      std::ranges::copy(text(random, kPageSize), page.begin());
      break;
    case 3:
      std::ranges::rotate(part, part.begin() + static_cast<ptrdiff_t>(random() % part.size()));
      break;
    case 4:
      std::ranges::fill(part, 0);
      break;
    default:
      for (size_t left = size_t{1} << random() % 12; left > 0; --left) page[random() % kPageSize] = random();
  }
}

inline std::vector<Simd> supported_simd() {
  std::vector<Simd> all{Simd::kPortable, Simd::kAvx2, Simd::kAvx512};
  std::erase_if(all, [](Simd simd) { return simd > best_simd(); });
  return all;
}

inline Result<> apply_delta(Decoder& decoder, ByteView encoded, Bytes& image) {
  for (const Change& change : CCR_TRY(decoder.decode(encoded, image.size() / kPageSize))) {
    for (size_t page = change.page; page < change.page + change.count; ++page) {
      prefetch(change, &image[page * kPageSize]);
      CCR_TRY(decoder.apply(change, &image[page * kPageSize]));
    }
  }
  return {};
}

}  // namespace ccr::codec
