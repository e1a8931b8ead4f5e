#include "copy/spill.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/hash.h"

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
  const Blob bytes{Bytes(kMiB, 'x')};
};

TEST_F(SpillTest, BytesThatTheDiskHasLostAreNotGivenBack) {
  Spill spill(folder, [] { return 0; });
  const protocol::Kept kept = spill.keep(bytes).value();
  EXPECT_TRUE(std::ranges::equal(kept.read().value().view(), bytes.view()));

  const Fd file = reopen_file();
  ASSERT_TRUE(write_at(file.get(), Bytes(4096), 8192));
  EXPECT_FALSE(kept.read());
  ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  EXPECT_FALSE(kept.read());
}

TEST_F(SpillTest, WithoutADiskItTakesWhatMemoryIsSpare) {
  Spill spill(folder / "absent", [] { return kMiB; });
  {
    const protocol::Kept kept = spill.keep(bytes).value();
    EXPECT_TRUE(std::ranges::equal(kept.read().value().view(), bytes.view()));
    EXPECT_FALSE(spill.keep(bytes));
  }
  EXPECT_TRUE(spill.keep(bytes));
}

}  // namespace
}  // namespace ccr::copy
