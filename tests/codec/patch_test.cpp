// Every instruction set against a loop over single bytes.
#include "codec/patch.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/wire.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

Bytes naive_patch(ByteView before, ByteView after, uint64_t wanted_lines) {
  uint64_t lines = 0;
  Bytes masks, values;
  for (size_t line = 0; line < kLinesPerPage; ++line) {
    uint64_t mask = 0;
    for (size_t byte = 0; byte < kLineSize; ++byte) {
      if (before[line * kLineSize + byte] != after[line * kLineSize + byte]) mask |= uint64_t{1} << byte;
    }
    if (mask == 0 || (wanted_lines >> line & 1) == 0) continue;
    if (std::popcount(mask) > kNearlyWholeLine) mask = kWholeLine;
    for (size_t byte = 0; byte < kLineSize; ++byte) {
      if ((mask >> byte & 1) != 0) values.push_back(after[line * kLineSize + byte]);
    }
    lines |= uint64_t{1} << line;
    Writer(masks).fixed(mask);
  }
  Bytes patch;
  Writer(patch).fixed(lines);
  append(patch, masks);
  append(patch, values);
  return patch;
}

Bytes make_patch(Simd simd, const Difference& difference, ByteView after) {
  Bytes patch(kPatchRoom);
  patch.resize(write_patch(simd, difference, after.data(), patch.data()));
  return patch;
}

class Patch : public testing::TestWithParam<Simd> {
 protected:
  void next_pair() {
    before = after;
    mutate(random, after);
  }

  Random random{1};
  Bytes before, after = noise(random, kPageSize);
};

TEST_P(Patch, OfAPageEqualsTheNaiveOneAndApplies) {
  for (int round = 0; round < 3000; ++round) {
    next_pair();
    const Difference difference = compare_page(GetParam(), before.data(), after.data());
    const Bytes patch = make_patch(GetParam(), difference, after);
    ASSERT_EQ(patch, naive_patch(before, after, ~uint64_t{0}));
    ASSERT_EQ(difference.byte_count, std::inner_product(before.begin(), before.end(), after.begin(),
                                                        size_t{0}, std::plus(), std::not_equal_to()));
    ASSERT_EQ(count_differing(GetParam(), before.data(), after.data(), kLinesPerPage), difference.byte_count);
    ASSERT_TRUE(apply_patch(GetParam(), patch, before.data()));
    ASSERT_EQ(before, after);
  }
}

TEST_P(Patch, OfSomeLinesEqualsTheNaiveOne) {
  for (int round = 0; round < 3000; ++round) {
    next_pair();
    const uint64_t mask = random() >> random() % 64;
    Bytes patch(kPatchRoom);
    patch.resize(write_patch_of_lines(GetParam(), mask, before.data(), after.data(), patch.data()));
    ASSERT_EQ(patch, naive_patch(before, after, mask));
  }
}

TEST_P(Patch, OfTheWrongSizeLeavesThePageAlone) {
  next_pair();
  Bytes patch = naive_patch(before, after, ~uint64_t{0});
  const size_t right_size = patch.size();
  patch.push_back(0);
  Bytes page = before;
  for (size_t size = 0; size <= patch.size(); ++size) {
    if (size == right_size) continue;
    ASSERT_FALSE(apply_patch(GetParam(), ByteView(patch).first(size), page.data()));
  }
  EXPECT_EQ(page, before);
}

INSTANTIATE_TEST_SUITE_P(EachSimd, Patch, testing::ValuesIn(supported_simd()));

}  // namespace
}  // namespace ccr::codec
