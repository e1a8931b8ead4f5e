// ccr-kv on the real runtime, whose allocator decides how much room a transaction needs.
#include <gmock/gmock.h>

#include <random>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;

constexpr std::string_view kRefused = "-OOM out of memory\r\n<closed>";

class FullStore : public ::testing::Test {
 protected:
  // Each time on a new connection, which stays open.
  std::string ask(std::string_view commands) {
    host_.push(EventKind::kOpen, ++client_);
    for (size_t done = 0; done < commands.size(); done += kMaxEventData)
      host_.push(EventKind::kData, client_, commands.substr(done, kMaxEventData));
    host_.settle();
    return host_.received[client_];
  }

  // Until not even a short item fits.
  void fill() {
    for (const size_t size : {40'000, 4'000, 1}) {
      const std::string key = size == 40'000 ? "ballast" : "crumbs";
      std::string commands;
      while (commands.size() < 100'000) commands += "RPUSH " + key + " " + std::string(size, 'x') + "\n";
      while (!ask(commands).ends_with(kRefused)) continue;
    }
  }

 private:
  TestHost host_{{.program = "ccr-kv", .heap_bytes = 16 * kMiB}};
  ConnectionId client_ = TestHost::kClient;
};

std::string draw_write(std::mt19937& random) {
  constexpr std::array kStarts{"SET k", "APPEND a", "RPUSH l", "LPUSH l", "SADD s", "HSET h", "ZADD z"};
  const std::string_view start = kStarts[random() % kStarts.size()];
  const size_t limit = size_t{2} << random() % 15;
  const size_t key = random() % 4;
  return fmt::format("{}{}{} {}\n", start, key, start[0] == 'H' || start[0] == 'Z' ? " 1" : "",
                     std::string(1 + random() % limit, 'v'));
}

class AnyTransaction : public FullStore, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(FullStore, AnyTransaction, ::testing::Range(0, 10));

// Room is freed a little at a time, so it runs with the least that it is granted.
TEST_P(AnyTransaction, RunsWholeOrNotAtAll) {
  std::mt19937 random(GetParam());
  for (int piece = 0; piece < 8; ++piece) ask("APPEND a0 " + std::string(60'000, 'a') + "\n");
  std::string transaction = "MULTI\nINCR first\n";
  for (int count = 0; count < GetParam() * GetParam(); ++count) transaction += draw_write(random);
  if (GetParam() % 2 == 0) transaction += "APPEND a0 x\n";
  transaction += "INCR last\nEXEC\n";
  fill();
  int refusals = 0;
  for (; ask(transaction).ends_with(kRefused); ++refusals) {
    ASSERT_EQ(ask("EXISTS first last\n"), ":0\r\n");
    ASSERT_GT(ask("RPOP ballast\nRPOP ballast\n").size(), 100);
  }
  EXPECT_GT(refusals, 0);
  EXPECT_EQ(ask("MGET first last\n"), "*2\r\n$1\r\n1\r\n$1\r\n1\r\n");
}

TEST_F(FullStore, ATransactionNeedsRoomForEachListOfOneName) {
  for (const bool flushes : {false, true}) {
    std::string transaction = "MULTI\n";
    for (int database = 0; database < 16; ++database) {
      transaction += flushes ? "FLUSHDB\n" : fmt::format("SELECT {}\n", database);
      for (int key = 0; key < 850; ++key) transaction += fmt::format("LPUSH {} x\n", key);
    }
    EXPECT_TRUE(ask(transaction + "EXEC\n").ends_with(kRefused));
    EXPECT_EQ(ask("DBSIZE\n"), ":0\r\n");
  }
}

TEST_F(FullStore, OpenTransactionsLeaveRoomToReadAndRemove) {
  fill();
  std::string endless = "MULTI\n";
  for (int count = 0; count < 2000; ++count) endless += "GET k\n";
  for (int client = 0; client < 4; ++client) ask(endless);
  EXPECT_THAT(ask(endless), EndsWith(std::string(kRefused)));
  EXPECT_EQ(ask("DEL ballast\n"), ":1\r\n");
}

TEST_F(FullStore, ATransactionThatOnlyReadsAndRemovesNeedsNoRoom) {
  fill();
  EXPECT_THAT(ask("MULTI\nEXISTS ballast\nDEL ballast\nEXEC\n"), HasSubstr("*2\r\n:1\r\n:1\r\n"));
}

}  // namespace
}  // namespace ccr::testing
