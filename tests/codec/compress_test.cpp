#include "codec/compress.h"

#include <gtest/gtest.h>

#include "codec/columns.h"
#include "codec/narrow.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

TEST(Compress, AppendsAndRoundTripsAtAnySize) {
  Random random(1);
  for (const size_t size : {0, 1, 95, 96, 5000, 300'000}) {
    for (const Bytes& bytes : {text(random, size), noise(random, size)}) {
      Bytes compressed{9}, scratch{9};
      compress(bytes, compressed);
      EXPECT_LE(compressed.size(), size + 4);
      const ByteView restored = decompress(ByteView(compressed).subspan(1), size, scratch).value();
      EXPECT_EQ(Bytes(restored.begin(), restored.end()), bytes);
    }
  }
}

TEST(Compress, RefusesTooMuchTooLittleAndTrailingBytes) {
  Random random(2);
  Bytes compressed, restored;
  compress(text(random, 5000), compressed);
  EXPECT_FALSE(decompress(compressed, 4999, restored));
  EXPECT_FALSE(decompress(ByteView(compressed).first(compressed.size() - 1), 5000, restored));
  EXPECT_FALSE(decompress({}, 5000, restored));
  compressed.push_back(0);
  EXPECT_FALSE(decompress(compressed, 5000, restored));
}

TEST(Block, CarriesOnlyWantedPagesThatAreNotZero) {
  Random random(3);
  for (int round = 0; round < 20; ++round) {
    Bytes block(kBlockSize), target(kBlockSize, 0xee), expected = target, encoded;
    PageSet wanted, present;
    for (size_t page = 0; page < kPagesPerBlock; ++page) {
      const std::span contents(&block[page * kPageSize], kPageSize);
      if (random() % 4 != 0) mutate(random, contents);
      wanted[page] = random() % 20 < static_cast<size_t>(round);
      present[page] = wanted[page] && std::ranges::any_of(contents, [](uint8_t byte) { return byte != 0; });
      if (present[page]) std::ranges::copy(contents, &expected[page * kPageSize]);
    }
    encode_block(block.data(), wanted, encoded);
    ASSERT_EQ(decode_block(encoded, target.data()).value(), present);
    ASSERT_EQ(target, expected);
    encoded.pop_back();
    ASSERT_FALSE(decode_block(encoded, target.data()));
  }
}

TEST(Block, OfRecordsBeatsPlainCompression) {
  Random random(4);
  const Bytes block = records(random, kBlockSize, 72);
  Bytes encoded, plain;
  encode_block(block.data(), PageSet().set(), encoded);
  compress(block, plain);
  EXPECT_LT(encoded.size(), plain.size() * 4 / 5);
}

TEST(Columns, FindsEveryRecordSizeAndNoneInTextOrNoise) {
  Random random(5);
  for (const Simd simd : supported_simd()) {
    for (size_t stride = kMinStride; stride <= kMaxStride; stride += kStrideUnit) {
      EXPECT_EQ(find_layout(simd, records(random, kPageSize, stride).data(), 0).stride, stride);
    }
    EXPECT_EQ(find_layout(simd, text(random, kPageSize).data(), 64).stride, 0U);
    EXPECT_EQ(find_layout(simd, noise(random, kPageSize).data(), 64).stride, 0U);
  }
}

TEST(Columns, FindsNoRecordSizeWhereEntriesDrift) {
  Random random(8);
  const Bytes entry = noise(random, 200);
  Bytes page;
  // Neighbours in the sample are 192 bytes apart, and most others are not.
  while (page.size() < kPageSize) append(page, ByteView(entry).first(page.size() < 1500 ? 181 : 192));
  EXPECT_EQ(find_layout(best_simd(), page.data(), 0).stride, 0U);
}

TEST(Columns, EqualTheNaiveTransposition) {
  Random random(6);
  for (size_t stride = kMinStride; stride <= kMaxStride; stride += kStrideUnit) {
    const Bytes bytes = noise(random, kPageSize * (1 + random() % 3));
    const size_t rows = bytes.size() / stride;
    Bytes expected = bytes, columns(bytes.size()), restored(bytes.size());
    for (size_t at = 0; at < rows * stride; ++at) expected[at % stride * rows + at / stride] = bytes[at];
    to_columns(bytes, stride, columns.data());
    from_columns(columns, stride, restored.data());
    ASSERT_EQ(columns, expected);
    ASSERT_EQ(restored, bytes);
  }
}

TEST(Narrow, RoundTripsEveryWidthOfValueAndOfStep) {
  Random random(7);
  for (int round = 0; round < 2000; ++round) {
    const size_t column_size = 16 + random() % 300;
    const size_t spread = size_t{1} << random() % 9;
    Bytes bytes(kPageSize), restored(kPageSize);
    uint8_t base = random();
    for (uint8_t& byte : bytes) {
      byte = base + random() % spread;
      if (round % 2 == 0) base = byte - 1;
    }
    Narrowed<Bytes> parts;
    narrow(Simd::kPortable, bytes, column_size, parts);
    Narrowed<Bytes> fast;
    narrow(best_simd(), bytes, column_size, fast);
    ASSERT_EQ(std::tie(fast.forms, fast.planes, fast.noise, fast.wide),
              std::tie(parts.forms, parts.planes, parts.noise, parts.wide));
    ASSERT_TRUE(widen({parts.forms, parts.planes, parts.noise, parts.wide}, column_size, restored));
    ASSERT_EQ(restored, bytes);
    ASSERT_LE(parts.planes.size() + parts.noise.size() + parts.wide.size(),
              spread == 1 ? kPageSize / 8 : kPageSize);
    parts.planes.push_back(0);
    ASSERT_FALSE(widen({parts.forms, parts.planes, parts.noise, parts.wide}, column_size, restored));
  }
}

}  // namespace
}  // namespace ccr::codec
