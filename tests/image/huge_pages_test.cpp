#include "image/huge_pages.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "base/file.h"
#include "image/page_sizes.h"
#include "image/reservation.h"
#include "image/threads.h"
#include "tests/image/huge_support.h"
#include "tests/image/toy_guest.h"

namespace ccr::image {
namespace {

uint64_t huge_bytes_mapped() {
  std::ifstream totals("/proc/self/smaps_rollup");
  uint64_t kib = 0;
  for (std::string word; totals >> word;) {
    if (word == "ShmemPmdMapped:") totals >> kib;
  }
  return kib * kKiB;
}

BlockRun block_with(BlockNumber block, size_t page_count) {
  Bytes encoded;
  codec::encode_block(Bytes(kBlockSize, 7).data(), ~(codec::PageSet().set() << page_count), encoded);
  return {block, 1, 0, Blob(std::move(encoded))};
}

class HugePagesTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { must(prepare_disposal()); }
  void SetUp() override {
    if (!can_make_huge_pages()) GTEST_SKIP() << "the kernel has none to give";
    ASSERT_EQ(::ftruncate(image_.fd(), static_cast<off_t>(image_.size())), 0);
  }

  // Writes that many huge pages' worth after a gap, as a guest would.
  void grow(size_t gap, size_t count) {
    top_ += gap;
    must(write_at(image_.fd(), Bytes(count * kHugePageSize, 1), top_ * kHugePageSize));
    top_ += count;
    written_ += count * kHugePageSize;
    headroom_.extend(image_);
  }

  uint64_t spare_bytes() const { return image_.resident_bytes() - written_; }

  // Not from Image::create, whose thread would tend it too.
  Image image_{Fd(::memfd_create("image", MFD_CLOEXEC)), 4 * kGiB / kPageSize};
  Headroom headroom_;
  size_t top_ = 0;
  uint64_t written_ = 0;
};

TEST_F(HugePagesTest, AFillGivesThemToDenseBlocksAndSwellsNoOthers) {
  const auto image = must(Image::create(13 * kBlockSize));
  const auto mirror = must(Mirror::to_fill(image, always_room));
  must(mirror->seed({}));
  const uint64_t before = huge_bytes_mapped();
  const std::pair<BlockNumber, size_t> arrivals[] = {{1, 256}, {0, 230}, {2, 256},  {3, 9},   {4, 9},
                                                     {5, 256}, {6, 256}, {11, 256}, {12, 256}};
  uint64_t pages = kPagesPerBlock - 230;
  for (const auto& [block, count] : arrivals) {
    must(mirror->put(block_with(block, count)));
    pages += count;
  }
  must(mirror->put({7, 4}));
  must(mirror->finish());

  EXPECT_EQ(huge_bytes_mapped() - before, kHugePageSize);
  EXPECT_EQ(image->resident_bytes(), pages * kPageSize);
  Bytes wanted(image->size());
  for (const auto& [block, count] : arrivals) std::fill_n(&wanted[block * kBlockSize], count * kPageSize, 7);
  EXPECT_TRUE(contents_of(*image) == wanted);
}

TEST_F(HugePagesTest, AFillGivesBackThoseThatItGuessedWrong) {
  const auto image = must(Image::create(64 * kBlockSize));
  const auto mirror = must(Mirror::to_fill(image, always_room));
  must(mirror->seed({}));
  for (BlockNumber block = 0; block < 24; ++block) must(mirror->put(block_with(block, kPagesPerBlock)));
  must(mirror->put(block_with(24, 3)));
  must(mirror->put({25, 39}));
  EXPECT_EQ(image->resident_bytes(), 24 * kBlockSize + 3 * kPageSize);
}

TEST_F(HugePagesTest, AFillUsesThoseThatWereReservedAndGivesBackTheRest) {
  const auto image = must(Image::create(21 * kBlockSize));
  const auto mirror = must(Mirror::to_fill(image, always_room));
  mirror->reserve({1, 1000});
  EXPECT_EQ(image->resident_bytes(), 9 * kHugePageSize);
  must(mirror->seed({}));
  EXPECT_FALSE(mirror->has_old_pages());
  must(mirror->put({0, 2}));
  for (BlockNumber block = 2; block < 6; ++block) must(mirror->put(block_with(block, kPagesPerBlock)));
  must(mirror->put(block_with(6, 3)));
  must(mirror->put({7, 14}));
  EXPECT_EQ(image->resident_bytes(), 4 * kBlockSize + 3 * kPageSize);
}

TEST_F(HugePagesTest, AnOldCopyIsNotTakenForAReservation) {
  const auto image = must(Image::create(8 * kBlockSize));
  must(write_at(image->fd(), Bytes(1, 1), 0));
  const auto mirror = must(Mirror::to_fill(image, always_room));
  mirror->reserve({0, 4});
  must(mirror->seed({}));
  EXPECT_TRUE(mirror->has_old_pages());
}

TEST_F(HugePagesTest, AReservationKeepsOnlyWhatWasWritten) {
  const auto image = must(Image::create(32 * kBlockSize));
  Reservation reservation(must(MappedImage::map(image, always_room)), {2, 10});
  reservation.make();
  EXPECT_EQ(image->resident_bytes(), 10 * kHugePageSize);
  Bytes wanted(image->size());
  std::fill_n(&wanted[2 * kHugePageSize], 3 * kBlockSize + kPageSize, 7);
  wanted[9 * kHugePageSize - 1] = 1;
  const size_t start = 2 * kHugePageSize;
  must(write_at(image->fd(), ByteView(wanted).subspan(start, 10 * kHugePageSize), start));
  must(reservation.trim());
  EXPECT_EQ(image->resident_bytes(), 3 * kBlockSize + 2 * kPageSize);
  EXPECT_TRUE(contents_of(*image) == wanted);
}

TEST_F(HugePagesTest, AnImageThatGrowsFindsThemReady) {
  grow(0, 31);
  EXPECT_EQ(spare_bytes(), 0);
  for (int step = 0; step < 8; ++step) {
    grow(0, 1);
    EXPECT_EQ(spare_bytes(), Headroom::kMinPages * kHugePageSize);
  }
  EXPECT_FALSE(headroom_.extend(image_));

  const Mapping mapping = must(Mapping::map(image_.fd(), top_ * kHugePageSize));
  const uint64_t before = huge_bytes_mapped();
  ASSERT_EQ(::madvise(mapping.data(), mapping.size(), MADV_POPULATE_READ), 0);
  EXPECT_EQ(huge_bytes_mapped() - before, 7 * kHugePageSize);
}

TEST_F(HugePagesTest, TablesAboveTheHeapDoNotHideItsGrowth) {
  must(
      write_at(image_.fd(), Bytes(kPageSize, 1), image_.size() - image_.size() / 61 / kPageSize * kPageSize));
  written_ = kPageSize;
  grow(0, 31);
  grow(0, 1);
  EXPECT_EQ(spare_bytes(), Headroom::kMinPages * kHugePageSize);
}

TEST_F(HugePagesTest, AnImageThatLeapsWastesASixteenthAtMost) {
  for (int step = 0; step < 30; ++step) {
    grow(40, 2);
    ASSERT_LE(spare_bytes(), image_.resident_bytes() / 16);
  }
  EXPECT_GT(spare_bytes(), 0);
}

// A page that is mapped while it is punched loses a guest's write protection.
TEST(HugePageTest, ItsFirstPageIsAllocatedWithoutBeingMapped) {
  const auto image = must(Image::create(kHugePageSize));
  const Mapping mapping = must(Mapping::map(image->fd(), kHugePageSize));
  ::madvise(mapping.data(), kHugePageSize, MADV_NOHUGEPAGE);  // so that no collapse follows
  allocate_huge_pages(*image, 0, 1, mapping.data());
  EXPECT_EQ(image->resident_bytes(), kPageSize);

  std::array<uint8_t, sizeof(uint64_t)> entry{};
  const Fd page_map = must(open_file("/proc/self/pagemap", O_RDONLY));
  must(
      read_at(page_map.get(), entry, reinterpret_cast<uintptr_t>(mapping.data()) / kPageSize * entry.size()));
  EXPECT_EQ(entry.back() >> 7, 0);  // the bit that says "present"
}

// The first huge page is slow to come, and those that are guessed at do not come at all.
TEST(PageSizesTest, AFillTakesSmallPagesRatherThanWaitAgain) {
  const auto target = must(MappedImage::map(must(Image::create(kGiB)), always_room));
  std::promise<void> release;
  std::promise<void> guessed;
  const auto once = std::make_shared<std::once_flag>();
  PageSizes sizes(*target, [&guessed, once, first = target->address(0),
                            released = release.get_future().share()](const uint8_t* address, size_t) {
    if (address == first) return std::this_thread::sleep_for(200ms);
    std::call_once(*once, [&] { guessed.set_value(); });
    released.wait();
  });
  for (int block = 0; block < 8; ++block) EXPECT_TRUE(sizes.choose(0, true));
  guessed.get_future().wait();
  EXPECT_FALSE(sizes.choose(kBlocksPerHugePage, true));
  release.set_value();
}

}  // namespace
}  // namespace ccr::image
