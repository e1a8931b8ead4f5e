#include "base/file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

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

int exit_code_of(const std::function<int()>& work) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(work());
  int status = -1;
  ::waitpid(child, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

TEST(ReadFile, ReadsOneThatClaimsToBeEmpty) {
  EXPECT_THAT(as_text(read_file("/proc/version", kKiB).value()), ::testing::StartsWith("Linux"));
  EXPECT_FALSE(read_file("/proc/version", 5));
}

// The setting belongs to a pid namespace, so the test makes one of its own.
TEST(ProgramInMemory, IsExecutableWhereThatIsNotTheDefault) {
  constexpr int kCannotTry = 77;
  const auto check = [] {
    const Fd setting(::open("/proc/sys/vm/memfd_noexec", O_WRONLY | O_CLOEXEC));
    if (::getpid() != 1 || ::write(setting.get(), "1", 1) != 1) return kCannotTry;
    const Result<Fd> program = keep_program_in_memory(as_bytes("program"));
    struct stat file{};
    return program && ::fstat(program->get(), &file) == 0 && (file.st_mode & S_IXUSR) != 0 ? 0 : 1;
  };
  const int code =
      exit_code_of([&] { return ::unshare(CLONE_NEWPID) == 0 ? exit_code_of(check) : kCannotTry; });
  if (code == kCannotTry) GTEST_SKIP() << "it needs root and Linux 6.3";
  EXPECT_EQ(code, 0);
}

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
