#include <gmock/gmock.h>

#include <fstream>

#include "base/huge_page.h"
#include "tests/guest/test_host.h"
#include "tests/image/huge_support.h"

namespace ccr::testing {
namespace {

using ::testing::IsEmpty;

constexpr uint64_t kFilled = 32 * kMiB;

TestOptions filled_at_start() { return {.arguments = {"guest", fmt::format("take {} 1", kFilled)}}; }

// The sum of one line of /proc/PID/smaps, over the mappings of the image that have those permissions.
uint64_t image_bytes(const channel::GuestProcess& guest, std::string_view field, std::string_view rights) {
  std::ifstream maps(fmt::format("/proc/{}/smaps", guest.pid()));
  uint64_t total = 0;
  bool counts = false;
  for (std::string line; std::getline(maps, line);) {
    if (line.find('-') < line.find(' '))
      counts = line.find(rights) != line.npos && line.find("image") != line.npos;
    if (counts && line.starts_with(field)) total += std::stoull(line.substr(field.size())) * kKiB;
  }
  return total;
}

uint64_t huge_bytes(const channel::GuestProcess& guest, std::string_view rights) {
  return image_bytes(guest, "ShmemPmdMapped:", rights);
}

TEST(HugePages, BothViewsOfADenseHeapHaveThemAndAPlainStoreCostsOnlyOne) {
  if (!can_make_huge_pages()) GTEST_SKIP() << "the kernel has none to give";
  TestHost host(filled_at_start());
  EXPECT_GE(huge_bytes(host.guest(), "rw-s"), kFilled - 2 * kHugePageSize);
  const uint64_t before = huge_bytes(host.guest(), "r--s");
  EXPECT_GE(before, kFilled - 2 * kHugePageSize);

  for (uint64_t page = 0; page < 8; ++page) {
    host.ask(fmt::format("flip 0 {}", kFilled / 2 + page % 4 * kPageSize));
    ASSERT_THAT(host.differences(), IsEmpty());
  }
  EXPECT_EQ(huge_bytes(host.guest(), "r--s"), before - kHugePageSize);
}

TEST(HugePages, NoPlainStoreToThemIsMissed) {
  TestHost host(filled_at_start());
  for (int round = 0; round < 3; ++round) {
    for (uint64_t offset = 7; offset < kFilled; offset += kHugePageSize / 3)
      host.tell(fmt::format("flip 0 {}", offset));
    host.settle();
    ASSERT_THAT(host.differences(), IsEmpty());
  }
}

TEST(HugePages, DoNotSwellASparseGuest) {
  const TestHost host({.arguments = {"guest", "stripe 256 0"}});
  const TestHost idle;
  EXPECT_LE(host.image().resident_pages().size(), idle.image().resident_pages().size() + 256 + 16);
}

TEST(HugePages, AreGivenBackWhenFreed) {
  TestHost host(filled_at_start());
  const size_t wanted = host.image().resident_pages().size() - kFilled * 3 / 4 / kPageSize;
  host.ask("release");
  host.run_until([&] { return host.image().resident_pages().size() <= wanted; });
}

TEST(HugePages, AParkedGuestSplitsWhatThePrimaryHasSplit) {
  TestHost host(filled_at_start());
  auto standby = host.park(host.mirror());
  host.run_until([&] { return standby->ready(); });
  const auto split_bytes = [](const auto& guest) { return image_bytes(guest, "Size:", "rw-s"); };
  const uint64_t before = split_bytes(*standby);

  for (int round = 0; round < 8; ++round) host.ask(fmt::format("flip 0 {}", kFilled / 2));
  EXPECT_GT(split_bytes(host.guest()), before);
  host.run_until([&] { return split_bytes(*standby) == split_bytes(host.guest()); });

  host.fail_over(std::move(standby));
  for (const uint64_t offset : {kFilled / 4, kFilled / 2}) host.ask(fmt::format("flip 0 {}", offset));
  EXPECT_THAT(host.differences(), IsEmpty());
}

}  // namespace
}  // namespace ccr::testing
