#include <gtest/gtest.h>

#include "base/file.h"
#include "tests/image/toy_guest.h"

namespace ccr::image {
namespace {

TEST(Image, RefusesOddSizes) {
  for (const uint64_t size : {0UL, kPageSize, kBlockSize + 1, 1UL << 60}) EXPECT_FALSE(Image::create(size));
}

TEST(Image, FindsDataAndReadsHolesWithoutAllocating) {
  const auto image = must(Image::create(16 * kGiB));
  must(write_at(image->fd(), as_bytes("x"), 9 * kGiB + 5));
  Bytes block(kBlockSize, 1);
  must(image->read(0, block));

  EXPECT_EQ(block, Bytes(kBlockSize));
  EXPECT_EQ(image->resident_bytes(), kPageSize);
  EXPECT_EQ(image->next_resident_block(0), 9 * 1024);
  EXPECT_EQ(image->next_resident_block(9 * 1024 + 1), image->block_count());
  EXPECT_EQ(image->next_resident_block(image->block_count() + 1), image->block_count());
}

TEST(Image, CannotBeResizedByWhoeverHoldsIt) {
  const auto image = must(Image::create(kBlockSize));
  EXPECT_NE(::ftruncate(image->fd(), 0), 0);
}

}  // namespace
}  // namespace ccr::image
