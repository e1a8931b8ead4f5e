#include "codec/delta.h"

#include <gtest/gtest.h>

#include <random>

#include "codec/diff.h"

namespace ccr::codec {

TEST(Delta, RoundTrips) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    Bytes before(kPageSize, 1), after = before, raw(64 * kKiB), encoded;
    for (int left = round; left >= 0; --left) after[random() % kPageSize] = random();
    DeltaWriter writer(raw, static_cast<Simd>(round % (static_cast<int>(best_simd()) + 1)));
    writer.page(3, before.data(), after.data());
    writer.check(3, hash_page(after.data()));
    ASSERT_TRUE(Encoder().encode(ByteView(raw).first(writer.size()), 4, Effort::kLight, encoded));
    Decoder decoder;
    const auto changes = decoder.decode(encoded, 4);
    for (const Change& change : changes.value()) ASSERT_TRUE(decoder.apply(change, before.data()));
    ASSERT_EQ(before, after);
  }
}

}  // namespace ccr::codec
