#include "witness/image_file.h"

#include "image/threads.h"
#include "tests/witness/fixture.h"

namespace ccr::witness {
namespace {

TEST_F(StoreTest, AnImageGrowsAheadOfItsWritersAndKeepsOnlyWhatTheyUsed) {
  const Folder folder{scratch_};
  std::filesystem::create_directories(folder.path);
  const std::shared_ptr<ImageFile> file = ImageFile::create(folder).value();
  const auto contents_of = [](BlockNumber block) {
    return Bytes(100'000 + block, static_cast<uint8_t>(block));
  };
  std::vector<Extent> extents(200);
  std::atomic<BlockNumber> next = 0;
  const auto write_next = [&]() -> Result<bool> {
    const BlockNumber block = next++;
    if (block >= extents.size()) return false;
    extents[block] = CCR_TRY(file->write(block, 0, contents_of(block), Pace::full_speed()));
    return true;
  };
  ASSERT_OK(image::repeat_in_parallel(image::Priority::kNormal, write_next, 8));
  EXPECT_GT(std::filesystem::file_size(folder.image()), file->size());
  ASSERT_OK(file->sync());
  EXPECT_EQ(std::filesystem::file_size(folder.image()), file->size());
  AlignedBuffer buffer;
  for (BlockNumber block = 0; block < extents.size(); ++block) {
    const ByteView stored = file->read(block, extents[block], buffer, Pace::full_speed()).value();
    ASSERT_TRUE(std::ranges::equal(stored, contents_of(block))) << block;
  }
}

}  // namespace
}  // namespace ccr::witness
