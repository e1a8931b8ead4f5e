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
  const LoadedNotes loaded = load_notes(Path(CCR_SAMPLES) / "progress-v1");
  EXPECT_THAT(loaded.notes, ElementsAre(book(698), cache()));
  EXPECT_TRUE(loaded.errors.empty());
}

TEST_F(Notes, TheLaterFileWinsUnderEitherName) {
  FileContents files = read_files(Path(CCR_SAMPLES) / "progress-v1");
  std::swap(files["progress-0"], files["progress-1"]);
  write_files(directory_, files);
  EXPECT_THAT(load_notes(directory_).notes, ElementsAre(book(698), cache()));
}

TEST_F(Notes, ADamagedFileGivesTheOtherAndNeverAWrongNote) {
  FileContents files = read_files(Path(CCR_SAMPLES) / "progress-v1");
  for (size_t offset = 0; offset < 80; ++offset) {
    files["progress-0"][offset] ^= 16;
    write_files(directory_, files);
    files["progress-0"][offset] ^= 16;
    const LoadedNotes loaded = load_notes(directory_);
    EXPECT_THAT(loaded.notes, ElementsAre(book(547))) << offset;
    EXPECT_EQ(loaded.errors.size(), 1U);
  }
}

}  // namespace
}  // namespace ccr::witness
