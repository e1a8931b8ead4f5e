#include "codec/fields.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "codec/bits.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

using Field = std::function<uint32_t(uint32_t before)>;

Bytes make_records(size_t size, const std::vector<Field>& fields) {
  Bytes bytes(size + kFieldsSlack, 0xee);
  std::vector<uint32_t> values(fields.size(), 0xfffff000);
  for (size_t word = 0; word < size / kWordSize; ++word) {
    uint32_t& value = values[word % fields.size()];
    store(&bytes[word * kWordSize], value = fields[word % fields.size()](value));
  }
  return bytes;
}

Field any_field(Random& random) {
  const uint32_t mask = (uint64_t{1} << random() % 33) - 1;
  const uint32_t base = random();
  const uint32_t factor = random() % 2 == 0 ? 1 : 1 + random() % 1000;
  const uint64_t kind = random() % 5;
  return [=, &random](uint32_t before) -> uint32_t {
    const uint32_t drawn = (random() & mask) * factor;
    if (kind == 0) return before + drawn - mask / 2;
    if (kind == 1) return random() & 0x7f7f7f7f;
    return kind == 2 && random() % 100 == 0 ? base + 1 : base + drawn;
  };
}

std::vector<Field> any_fields(Random& random, size_t stride) {
  std::vector<Field> fields(stride / kWordSize);
  std::ranges::generate(fields, [&] { return any_field(random); });
  return fields;
}

TEST(Fields, EveryStrideAndSizeRoundTripsAlikeOnEachCpu) {
  Random random(1);
  for (size_t stride = kMinStride; stride <= kMaxStride; stride += kStrideUnit) {
    for (const size_t size : {kPageSize, (2 + random() % 30) * kPageSize, 32 * kPageSize}) {
      const Bytes records = make_records(size, any_fields(random, stride));
      Fields<Bytes> portable, packed;
      pack_fields(Simd::kPortable, {records.data(), size}, stride, portable);
      ASSERT_LE(portable.numbers.size(), 2 * size);
      for (const Simd simd : supported_simd()) {
        pack_fields(simd, {records.data(), size}, stride, packed);
        ASSERT_TRUE(packed.numbers == portable.numbers && packed.letters == portable.letters);
        Bytes unpacked = noise(random, records.size());
        ASSERT_TRUE(unpack_fields(simd, {packed.numbers, packed.letters}, stride, {unpacked.data(), size}));
        ASSERT_EQ(equal_ahead(unpacked.data(), records.data(), size), size) << stride;
      }
    }
  }
}

TEST(Fields, EachTakesOnlyTheBitsThatItNeeds) {
  Random random(2);
  const std::vector<Field> fields{[](uint32_t before) { return before + 1; },
                                  [&](uint32_t before) { return before + random() % 31 - 15; },
                                  [&](uint32_t) { return 100 * (1 + random() % 64); },
                                  [&](uint32_t) { return 0x9000'0008 + 64 * (random() % 32); }};
  constexpr size_t kSize = 16 * kPageSize;
  Fields<Bytes> packed;
  pack_fields(best_simd(), {make_records(kSize, fields).data(), kSize}, 16, packed);
  EXPECT_LT(8 * (packed.numbers.size() + packed.letters.size()), kSize / 16 * (0 + 5 + 6 + 5 + 1));
}

TEST(Fields, PartsOfTheWrongSizeAreRefused) {
  Random random(3);
  for (int round = 0; round < 300; ++round) {
    const size_t stride = kMinStride + random() % 61 * kStrideUnit;
    Bytes records = make_records(kPageSize, any_fields(random, stride));
    Fields<Bytes> packed;
    pack_fields(best_simd(), {records.data(), kPageSize}, stride, packed);
    Bytes& part = random() % 2 == 0 ? packed.numbers : packed.letters;
    part.resize(part.empty() || random() % 4 == 0 ? part.size() + 1 : random() % part.size());
    EXPECT_FALSE(
        unpack_fields(best_simd(), {packed.numbers, packed.letters}, stride, {records.data(), kPageSize}));
  }
}

TEST(Fields, TheSampleStillDecodes) {
  const Path folder = Path(CCR_SAMPLES) / "fields-v1";
  const Bytes pages = read_file(folder / "pages", kMiB).value();
  Bytes image(pages.size());
  Decoder decoder;
  ASSERT_TRUE(apply_delta(decoder, read_file(folder / "delta", kMiB).value(), image));
  EXPECT_EQ(image, pages);
}

}  // namespace
}  // namespace ccr::codec
