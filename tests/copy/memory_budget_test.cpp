#include "copy/memory_budget.h"

#include <gtest/gtest.h>

#include <thread>

namespace ccr::copy {
namespace {

protocol::Spec spec_of(uint64_t bytes) { return {.heap_bytes = bytes, .image_bytes = bytes}; }

TEST(MemoryBudget, ImagesFillItExactlyBesideSmallPrograms) {
  MemoryBudget budget(256 * kMiB, false);
  const MemoryBudget::Booking program = budget.book(8 * kMiB);
  EXPECT_TRUE(budget.create_image(spec_of(256 * kMiB)));
}

TEST(MemoryBudget, ALargeProgramKeepsOutNewImagesButNoRestore) {
  MemoryBudget budget(256 * kMiB, false);
  {
    const MemoryBudget::Booking program = budget.book(MemoryBudget::kOwnBytes + kMiB);
    EXPECT_EQ(budget.used(), kMiB);
    EXPECT_FALSE(budget.create_image(spec_of(256 * kMiB)));
    const auto restored = budget.overdraw_image(spec_of(256 * kMiB)).value();
    EXPECT_EQ(budget.overdraft(), 0);
    const auto another = budget.overdraw_image(spec_of(16 * kMiB)).value();
    EXPECT_EQ(budget.overdraft(), 16 * kMiB);
  }
  // The thread that keeps an image's headroom may hold it a moment longer.
  for (const Time limit = Clock::now() + 1min; budget.used() != 0 && Clock::now() < limit;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(budget.used(), 0);
}

TEST(MemoryBudget, ClientsOutputGetsWhatImagesAndOtherWorkloadsLeave) {
  MemoryBudget budget(1008 * kMiB, false);
  EXPECT_EQ(budget.room_for_output(1), 200 * kMiB);
  {
    const MemoryBudget::Booking output = budget.book_output(1, 300 * kMiB);
    EXPECT_EQ(budget.room_for_output(1), 200 * kMiB);
    EXPECT_EQ(budget.room_for_output(2), 150 * kMiB);
    const auto image = budget.create_image(spec_of(1008 * kMiB)).value();
    EXPECT_EQ(budget.room_for_output(1), 32 * kMiB);
    EXPECT_EQ(budget.room_for_output(2), 8 * kMiB);
  }
  EXPECT_GE(budget.room_for_output(2), 32 * kMiB);
}

TEST(MemoryBudget, RestoresShareWhatIsFree) {
  MemoryBudget budget(256 * kMiB, false);
  const auto image = budget.create_image(spec_of(128 * kMiB)).value();
  std::vector<MemoryBudget::Booking> buffers(20);
  uint64_t total = 0;
  for (MemoryBudget::Booking& one : buffers) total += (one = budget.book_buffers(kMiB, 100 * kMiB)).bytes();
  EXPECT_EQ(buffers.front().bytes(), 100 * kMiB);
  EXPECT_EQ(buffers.back().bytes(), kMiB);
  EXPECT_LE(total, 128 * kMiB + MemoryBudget::kOwnBytes + 20 * kMiB);
}

TEST(MemoryBudget, LoansShareHalfOfWhatIsFree) {
  MemoryBudget budget(64 * kMiB, false);
  const auto image = budget.create_image(spec_of(32 * kMiB)).value();
  const MemoryBudget::Booking programs = budget.book(MemoryBudget::kOwnBytes);
  MemoryBudget::Booking first;
  {
    MemoryBudget::Booking second;
    EXPECT_TRUE(budget.lend(second, 16 * kMiB));
    EXPECT_FALSE(budget.lend(first, kMiB));
    EXPECT_TRUE(budget.lend(second, 15 * kMiB));
    EXPECT_TRUE(budget.lend(first, kMiB));
    EXPECT_FALSE(budget.lend(first, 2 * kMiB));
    EXPECT_EQ(first.bytes(), kMiB);
  }
  EXPECT_TRUE(budget.lend(first, 16 * kMiB));
}

TEST(MemoryBudget, AHostWhoseImagesFillItStillLends) {
  MemoryBudget budget(64 * kMiB, false);
  const auto image = budget.create_image(spec_of(64 * kMiB)).value();
  MemoryBudget::Booking loan;
  EXPECT_TRUE(budget.lend(loan, MemoryBudget::kOwnBytes / 2));
  EXPECT_FALSE(budget.lend(loan, MemoryBudget::kOwnBytes / 2 + 1));
  EXPECT_EQ(budget.used(), 64 * kMiB);
}

}  // namespace
}  // namespace ccr::copy
