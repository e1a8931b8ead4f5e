#include <gtest/gtest.h>

#include <future>

#include "base/time.h"
#include "tests/image/toy_guest.h"

namespace ccr::image {
namespace {

constexpr BlockNumber kBlocks = 24;

Digest digest_of_bytes(Bytes contents) {
  ToySnapshot snapshot(std::move(contents));
  return must(digest_of(snapshot));
}

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.wait_for(0s) == std::future_status::ready;
}

TEST(Digest, SeesEveryByteAndItsPlaceButNotTheSize) {
  Bytes contents(kBlockSize);
  contents[5] = 1;
  const Digest digest = digest_of_bytes(contents);

  contents.resize(2 * kBlockSize);
  EXPECT_EQ(digest_of_bytes(contents), digest);
  std::swap(contents[5], contents[kPageSize + 5]);
  EXPECT_NE(digest_of_bytes(contents), digest);
  contents[5] = 1;
  EXPECT_NE(digest_of_bytes(contents), digest);
}

TEST(Digest, OfALiveGuestIsThatOfTheEpochWhenItBegan) {
  ToyGuest guest(2, kBlocks);
  const Digest expected = digest_of_bytes(contents_of(*guest.image()));
  auto table = std::make_shared<std::vector<uint64_t>>(guest.image()->page_count());
  guest.begin_digest(*table);
  DigestScan digest(guest.image(), *table, table);

  for (int epoch = 0; epoch < 20; ++epoch) guest.run_epoch();
  auto scan = std::async(std::launch::async, [&] { return digest.scan(); });
  while (!is_ready(scan)) guest.run_epoch();
  must(scan.get());
  EXPECT_EQ(must(digest.sum()), expected);
}

TEST(Digest, OfAMirrorIsThatOfTheEntryWhenItBegan) {
  ToyGuest guest(3, kBlocks);
  const auto mirror = mirror_of(copy_of(*guest.image()));
  for (int round = 0; round < 3; ++round) {
    const Digest expected = digest_of_bytes(contents_of(*guest.image()));
    const auto digest = must(mirror->begin_digest());

    for (int epoch = 0; epoch < 20; ++epoch) must(apply_whole(*mirror, guest.run_epoch()));
    auto finish = std::async(std::launch::async, [&] { return digest->finish(); });
    while (!is_ready(finish)) must(apply_whole(*mirror, guest.run_epoch()));
    EXPECT_EQ(must(finish.get()), expected);
  }
}

TEST(Digest, FailsOnceNoMirrorPreservesPagesForIt) {
  auto mirror = mirror_of(must(Image::create(kBlockSize)));
  const auto first = must(mirror->begin_digest());
  const auto second = must(mirror->begin_digest());
  EXPECT_FALSE(first->finish());
  mirror.reset();
  EXPECT_FALSE(second->finish());
}

TEST(Digest, IsRefusedDuringAFill) {
  EXPECT_FALSE(must(Mirror::to_fill(must(Image::create(kBlockSize)), always_room))->begin_digest());
}

}  // namespace
}  // namespace ccr::image
