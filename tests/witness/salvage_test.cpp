#include "witness/salvage.h"

#include <gmock/gmock.h>

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/direct_file.h"
#include "witness/frame.h"

namespace ccr::witness {
namespace {

TEST_F(StoreTest, ASalvageEndsJustBeforeTheDamagedBatchAndChangesNothing) {
  constexpr size_t kEpochs = 12;
  store_ = create_filled(directory_, history_, {}).value();
  ASSERT_OK(append_epochs(*store_, history_, kEpochs));
  close();
  const Path source = scratch_ / "damaged";
  FileContents files = read_files(directory_);
  std::set<protocol::Index> reached;
  for (auto& [name, contents] : files) {
    for (size_t offset = 0; name.starts_with("log") && offset < contents.size(); offset += kSectorSize) {
      if (!frame_size(kBatchFrame, ByteView(contents).subspan(offset))) continue;
      SCOPED_TRACE(fmt::format("{} at {}", name, offset));
      contents[offset + kFrameHeaderSize] ^= 1;
      write_files(source, files);
      ASSERT_OK(Store::destroy(directory_));
      const Result<Salvaged> salvaged = salvage(source, directory_, {7, protocol::Role::kWitness});
      ASSERT_OK(salvaged);
      EXPECT_TRUE(read_files(source) == files);
      contents[offset + kFrameHeaderSize] ^= 1;

      const protocol::Index index = salvaged->position.index;
      EXPECT_TRUE(reached.empty() || index >= *reached.rbegin());
      reached.insert(index);
      ASSERT_OK(reopen());
      ASSERT_OK(check_snapshot(*store_, history_, index));
      close();
    }
  }
  EXPECT_GE(reached.size(), kEpochs);
}

TEST_F(StoreTest, ACopyThatFailsAPagesCheckStaysClosedAndIsSalvagedWhole) {
  store_ = create_filled(directory_, history_, {}).value();
  const Bytes check = encode_delta([](codec::DeltaWriter& writer) { writer.check(700, 1); }, History::kPages);
  const auto entry = protocol::Entry::after(history_.at(History::kFirst).entry.position, 1, true, check, {});
  ASSERT_OK(wait_for(*store_, store_->append(entry)));
  close();
  const Path source = scratch_ / "differs";
  write_files(source, read_files(directory_));
  EXPECT_THAT(error_of(Store::open(source, {.check_at_once = true})),
              ::testing::HasSubstr("page 700 differs"));

  ASSERT_OK(Store::destroy(directory_));
  const Result<Salvaged> salvaged = salvage(source, directory_, {7, protocol::Role::kWitness});
  ASSERT_OK(salvaged);
  EXPECT_EQ(salvaged->position, entry.position);
  ASSERT_OK(Store::open(directory_, {.check_at_once = true}));
}

}  // namespace
}  // namespace ccr::witness
