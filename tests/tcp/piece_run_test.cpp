#include "protocol/tcp/piece_run.h"

#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "protocol/tcp/byte_run.h"

namespace ccr::protocol::tcp {
namespace {

Bytes contents(const PieceRun& run) {
  Rope rope;
  run.share_with(rope);
  const Bytes whole = rope.joined();
  EXPECT_EQ(rope.checksum(7), checksum(whole, 7));
  return whole;
}

TEST(PieceRun, ActsAsAByteRunAndLeavesItsCopiesAlone) {
  std::mt19937_64 random(1);
  const auto some_size = [&] { return random() % (size_t{1} << random() % 18); };
  PieceRun run, copy;
  ByteRun naive;
  Bytes copied, scratch;
  for (int round = 0; round < 3000; ++round) {
    Bytes bytes(some_size());
    for (uint8_t& byte : bytes) byte = random();
    naive.push(bytes);
    if (round % 5 == 0 && bytes.size() <= PieceRun::kMaxPiece) {
      run.push_shared(Blob(bytes), 1);
    } else {
      round % 3 == 0 ? run.push(bytes) : run.push_summed(bytes);
    }
    const uint64_t offset = naive.begin() + 2 * some_size();
    naive.drop_before(offset);
    run.drop_before(offset);
    ASSERT_EQ(run.begin(), naive.begin());
    ASSERT_EQ(run.end(), naive.end());
    ASSERT_EQ(run.weight() == 0, run.empty());
    ASSERT_TRUE(run.is_sound(0, run.end()));
    const uint64_t from = run.begin() + random() % (run.size() + 1);
    const uint64_t to = from + random() % (run.end() - from + 1);
    ASSERT_TRUE(std::ranges::equal(run.view(from, to, scratch), naive.view(from, to)));

    if (round % 7 == 0) {
      copy = run;
      copied.assign(naive.view().begin(), naive.view().end());
    }
    copy.push(as_bytes("own"));
    append(copied, as_bytes("own"));
    ASSERT_TRUE(contents(copy) == copied);
  }
}

TEST(PieceRun, ACopySharesItsBytes) {
  PieceRun run;
  run.push(Bytes(kMiB));
  EXPECT_EQ(PieceRun(run).front(500'000).data(), run.front(500'000).data());
}

}  // namespace
}  // namespace ccr::protocol::tcp
