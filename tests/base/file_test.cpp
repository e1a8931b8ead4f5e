#include "base/file.h"

#include <gmock/gmock.h>

#include "tests/directory/test_etcd.h"

namespace {
std::vector<ccr::Path> synced;
}

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names
extern "C" int __real_fsync(int fd);
extern "C" int __wrap_fsync(int fd) {
  synced.push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)));
  return __real_fsync(fd);
}
// NOLINTEND(bugprone-reserved-identifier)

namespace ccr::testing {
namespace {

TEST(PrivateDirectory, EveryNewLevelIsSyncedIntoItsParent) {
  const Folder folder;
  const Path root = std::filesystem::canonical(folder.path);
  synced.clear();
  must(make_private_directory(root / "a/b/c/"));
  must(make_private_directory(root / "a/b/c"));
  EXPECT_THAT(synced, ::testing::ElementsAre(root, root / "a", root / "a/b"));
  EXPECT_EQ(std::filesystem::status(root / "a/b/c").permissions(), std::filesystem::perms::owner_all);
}

TEST(PrivateDirectory, AFileInTheWayIsNamed) {
  const Folder folder;
  EXPECT_THAT(error_of(make_private_directory(folder.write("file", "") / "below")),
              ::testing::EndsWith("file is not a folder"));
}

}  // namespace
}  // namespace ccr::testing
