#include "witness/log_outlines.h"

#include <gtest/gtest.h>

#include "codec/format.h"

namespace ccr::witness {
namespace {

TEST(LogOutlines, AllOfAProcessShareOneCap) {
  Bytes pages(320 * kKiB);  // four empty streams, and so all else counts as whole pages
  pages.front() = codec::kDeltaVersion;
  const auto entry = protocol::Entry::after({}, 1, true, pages, Bytes(16 * kKiB, 1));
  const Batch mebibyte{
      .state = {.next_serial = 64}, .entries = std::vector(64, entry), .closes_segment = true};
  const auto count_kept = [&](LogOutlines& outlines) {
    int kept = 0;
    for (SegmentNumber segment = 0; segment < 40; ++segment) {
      outlines.note_batch(mebibyte, segment, kFirstBatchOffset);
      kept += outlines.recall(segment) ? 1 : 0;
    }
    return kept;
  };
  auto first = std::make_unique<LogOutlines>();
  LogOutlines second, third;
  EXPECT_EQ(count_kept(*first), 40);
  EXPECT_EQ(count_kept(second), 23);
  first.reset();
  EXPECT_EQ(count_kept(third), 40);
  second.forget_before(40);
  third.forget_before(20);
  EXPECT_EQ(count_kept(second), 40);
}

}  // namespace
}  // namespace ccr::witness
