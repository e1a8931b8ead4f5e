// A host's notes of progress on its disk.
#include "witness/notes_file.h"

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"

namespace ccr::witness {
namespace {

using testing::ElementsAre;
using Notes = StoreTest;

Note book(uint64_t progress) { return {0x1122334455667788, 0x99aabbccddeeff00, "book", {1, 7, progress}}; }
Note cache() { return {2, 3, "cache", {0, 1, uint64_t{1} << 40}}; }

TEST_F(Notes, OfVersion1OpenWhole) {
  const NotesFile::Loaded loaded = NotesFile(Path(CCR_SAMPLES) / "progress-v1").load();
  EXPECT_THAT(loaded.notes, ElementsAre(book(698), cache()));
  EXPECT_TRUE(loaded.errors.empty());
}

TEST_F(Notes, TheLastWriteWinsAcrossRestarts) {
  for (uint64_t progress = 0; progress < 5; ++progress) {
    NotesFile file(scratch_);
    const NotesFile::Loaded loaded = file.load();
    EXPECT_EQ(loaded.notes, progress == 0 ? std::vector<Note>() : std::vector{book(progress)});
    EXPECT_TRUE(loaded.errors.empty());
    ASSERT_OK(file.save({book(progress + 1)}));
  }
}

TEST_F(Notes, ADamagedFileGivesTheOtherAndNeverAWrongNote) {
  std::filesystem::create_directory(directory_);
  NotesFile file(directory_);
  ASSERT_OK(file.save({book(547)}));
  ASSERT_OK(file.save({book(698), cache()}));
  FileContents files = read_files(directory_);
  for (size_t offset = 0; offset < 80; ++offset) {
    files["progress-0"][offset] ^= 16;
    write_files(directory_, files);
    files["progress-0"][offset] ^= 16;
    const NotesFile::Loaded loaded = NotesFile(directory_).load();
    EXPECT_THAT(loaded.notes, ElementsAre(book(547))) << offset;
    EXPECT_EQ(loaded.errors.size(), 1U);
  }
}

// Writes tests/samples/progress-new.
TEST_F(Notes, DISABLED_Write) {
  const Path sample = Path(CCR_SAMPLES) / "progress-new";
  std::filesystem::create_directory(sample);
  NotesFile file(sample);
  ASSERT_OK(file.save({book(547)}));
  ASSERT_OK(file.save({book(698), cache()}));
}

}  // namespace
}  // namespace ccr::witness
