#include "guest/sort_pages.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ccr::guest {
namespace {

TEST(SortPages, AgreesWithTheStandardSort) {
  std::mt19937_64 random(1);
  for (size_t round = 0; round < 600; ++round) {
    const size_t count = round % 100 == 99 ? 10240 : round % 150;
    const uint64_t range = std::min(count + (uint64_t{1} << random() % 33), uint64_t{1} << 32);
    std::set<uint64_t> pages;
    std::vector<uint64_t> entries;
    while (entries.size() < count) {
      const uint64_t page = random() % range;
      if (pages.insert(page).second) entries.push_back(page << 32 | entries.size());
    }
    std::vector<uint64_t> expected = entries;
    std::ranges::sort(expected);
    std::vector<uint64_t> scratch(count);
    sort_pages(entries, scratch.data());
    ASSERT_EQ(entries, expected) << "round " << round;
  }
}

}  // namespace
}  // namespace ccr::guest
