#include "codec/stream.h"

#include <gtest/gtest.h>

#include <random>

namespace ccr::codec {
namespace {

// Columns of random bytes with `bits` bits, of which every second one has the high bit too.
Bytes alternating_columns(size_t column_size, int bits) {
  std::mt19937 random(1);
  Bytes bytes(128 * kKiB);
  for (size_t at = 0; at < bytes.size(); ++at)
    bytes[at] = random() % (1U << bits) | at / column_size % 2 << 7;
  return bytes;
}

size_t size_after_round_trip(const Bytes& bytes) {
  Bytes out, scratch;
  write_stream(bytes, Search::kFrequencies, out);
  Reader reader(out);
  const Result<ByteView> read = read_stream(reader, bytes.size(), scratch);
  EXPECT_TRUE(read && std::ranges::equal(*read, bytes) && reader.finished());
  return out.size();
}

TEST(Stream, UnlikeColumnsGetTheirOwnTables) {
  const Bytes bytes = alternating_columns(2 * kKiB, 4);
  EXPECT_LT(size_after_round_trip(bytes), bytes.size() * 4.2 / 8);  // one table would need 5 bits
}

TEST(Stream, ManyBlocksThatDoNotShrinkFitTheBound) {
  for (const size_t column_size : {128, 1000, 1024}) {
    const Bytes bytes = alternating_columns(column_size, 7);
    EXPECT_LE(size_after_round_trip(bytes), bytes.size() + 3);
  }
}

}  // namespace
}  // namespace ccr::codec
