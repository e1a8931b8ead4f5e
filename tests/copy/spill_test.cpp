#include "copy/spill.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <future>

#include "base/hash.h"
#include "image/threads.h"

namespace ccr::copy {
namespace {

class SpillTest : public testing::Test {
 protected:
  SpillTest() { std::filesystem::create_directory(folder); }
  ~SpillTest() override { std::filesystem::remove_all(folder); }

  // It has no name, but this process has it open.
  Fd reopen_file() const {
    for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code closed;
      if (std::filesystem::read_symlink(descriptor, closed).parent_path() == folder)
        return open_file(descriptor, O_WRONLY).value();
    }
    return {};
  }

  const Path folder = std::filesystem::canonical(testing::TempDir()) / fmt::format("ccr-{:x}", random_id());
  MemoryBudget memory{kGiB, false};
  const Blob bytes{Bytes(kMiB, 'x')};
};

TEST_F(SpillTest, ClaimsForLaggardsShareOneLimitAndEndWithTheirCopy) {
  Spill first(std::make_shared<witness::DiskBudget>(folder), memory, 3 * kMiB);
  {
    Spill second(std::make_shared<witness::DiskBudget>(folder), memory, 3 * kMiB);
    EXPECT_TRUE(second.claim(3 * kMiB));
    EXPECT_FALSE(first.lend(bytes));
    EXPECT_TRUE(second.claim(2 * kMiB));
    EXPECT_TRUE(first.claim(kMiB));
    EXPECT_FALSE(first.claim(2 * kMiB));
  }
  EXPECT_TRUE(first.claim(3 * kMiB));
}

TEST_F(SpillTest, BytesThatTheDiskHasLostAreNotGivenBack) {
  Spill spill(std::make_shared<witness::DiskBudget>(folder), memory, 0);
  const protocol::Kept kept = spill.keep(bytes).value();
  EXPECT_TRUE(std::ranges::equal(kept.read().value().view(), bytes.view()));

  const Fd file = reopen_file();
  ASSERT_TRUE(write_at(file.get(), Bytes(4096), 8192));
  EXPECT_FALSE(kept.read());
  ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  EXPECT_FALSE(kept.read());
}

// A gateway may confirm gigabytes at once, and closing their files takes longer than a primary may be silent.
TEST_F(SpillTest, AFileIsClosedOnAnotherThread) {
  ASSERT_TRUE(image::prepare_disposal());
  std::promise<void> go_on;
  image::dispose(
      std::shared_ptr<const void>(this, [held = go_on.get_future().share()](auto) { held.wait(); }));
  EXPECT_TRUE(Spill(std::make_shared<witness::DiskBudget>(folder), memory, 0).keep(bytes));
  EXPECT_GE(reopen_file().get(), 0);
  go_on.set_value();
}

TEST_F(SpillTest, WithoutADiskItTakesWhatMemoryIsSpare) {
  Spill spill(std::make_shared<witness::DiskBudget>(folder / "absent"), memory, kMiB);
  {
    const protocol::Kept kept = spill.keep(bytes).value();
    EXPECT_TRUE(std::ranges::equal(kept.read().value().view(), bytes.view()));
    EXPECT_FALSE(spill.keep(bytes));
  }
  EXPECT_TRUE(spill.keep(bytes));
}

}  // namespace
}  // namespace ccr::copy
