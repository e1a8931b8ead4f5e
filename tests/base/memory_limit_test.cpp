#include "base/memory_limit.h"

#include <gtest/gtest.h>

#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

uint64_t limit_with(std::string_view groups, const std::map<std::string, std::string>& files) {
  const Folder root;
  std::filesystem::create_directories(root.path / "proc/self");
  root.write("proc/self/cgroup", groups);
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.path / "sys/fs/cgroup" / name).parent_path());
    root.write("sys/fs/cgroup/" + name, text);
  }
  return read_memory_limit(root.path);
}

TEST(MemoryLimit, IsTheLeastOfAServiceAndItsSlices) {
  EXPECT_EQ(limit_with("0::/a/b/c\n", {{"a/memory.max", "2000\n"},
                                       {"a/b/memory.max", "3000\n"},
                                       {"a/b/c/memory.max", "max\n"},
                                       {"a/other/memory.max", "1000\n"}}),
            2000);
}

TEST(MemoryLimit, IsFoundInAContainerOfEitherVersion) {
  EXPECT_EQ(limit_with("0::/\n", {{"memory.max", "1000\n"}}), 1000);
  EXPECT_EQ(
      limit_with("5:cpu,cpuacct:/\n4:memory:/docker/1\n0::/\n", {{"memory/memory.limit_in_bytes", "1000\n"}}),
      1000);
}

TEST(MemoryLimit, MayBeAbsent) {
  EXPECT_EQ(limit_with("", {}), UINT64_MAX);
  EXPECT_EQ(limit_with("0::/a\n", {{"a/memory.max", "max\n"}}), UINT64_MAX);
}

}  // namespace
}  // namespace ccr::testing
