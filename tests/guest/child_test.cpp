#include "channel/child.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <future>

#include "base/hash.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

// Each start briefly holds every descriptor of this process, among them those of programs being stored.
TEST(Child, StartsFromAFileThatWasJustWrittenBesideOtherStarts) {
  const Bytes program = must(read_file("/bin/true", kMiB));
  const TestImage image(kMiB);
  const Path folder = Path(::testing::TempDir()) / fmt::format("ccr-child-{:x}", random_id());
  std::filesystem::create_directory(folder);
  const auto store_and_start = [&](int thread) -> Result<> {
    for (int round = 0; round < 50; ++round) {
      const Path path = folder / fmt::format("{}-{}", thread, round);
      CCR_TRY(open_file(path, O_WRONLY | O_CREAT, S_IRWXU).and_then([&](const Fd& file) {
        return write_at(file.get(), program, 0);
      }));
      CCR_TRY(channel::Child::spawn({.program = path, .image_fd = image.fd(), .heap_bytes = kMiB}, false,
                                    {"true"}));
    }
    return {};
  };
  std::array<std::future<Result<>>, 8> threads;
  int number = 0;
  for (auto& thread : threads) thread = std::async(std::launch::async, store_and_start, ++number);
  for (auto& thread : threads) {
    const Result<> outcome = thread.get();
    EXPECT_TRUE(outcome) << outcome.error().message;
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace ccr::testing
