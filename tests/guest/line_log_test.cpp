// An instrumented guest whose host lets it log lines. Its "dot" stores by assembly, and so takes faults.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "channel/changed_pages.h"
#include "channel/shared.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

constexpr channel::Pacing kOneEpoch{.max_epoch = 1h, .fixed = true};

class LineLog : public ::testing::Test {
 protected:
  LineLog() {
    host.pin_logs_lines(true);
    host.ask("nothing");
  }

  // Stops the guest from closing epochs of its own.
  std::vector<PageNumber> differences_at_rest() {
    host.guest().set_pacing({.paused = true});
    host.close_epoch();
    std::vector<PageNumber> pages = host.differences();
    host.guest().set_pacing({});
    return pages;
  }

  // Some fill the log, and some are sweeps, which end it.
  std::string random_command() {
    const uint64_t seed = random() % 100'000;
    switch (random() % 16) {
      case 0:
        return fmt::format("scatter {} 1", 1 + seed % (2 * channel::LineLog::kCapacity));
      case 1:
        return fmt::format("scribble {} 2", seed);
      case 2:
      case 3:
        return fmt::format("churn {} 3", seed);
      case 4:
      case 5:
        return fmt::format("flip 0 {}", seed);
      case 6:
        return fmt::format("dot {} 3", seed);
      default:
        return fmt::format("scatter {} {}", 1 + seed % 1000, random() % 2 == 0 ? 1 : UINT64_MAX);
    }
  }

  std::mt19937 random{5};
  TestHost host{{.program = "ccr-probe-guest-instrumented", .arguments = {"guest", "take 400000 1"}}};
};

TEST_F(LineLog, IsUsedOnlyWhileTheHostWantsIt) {
  for (const bool is_wanted : {true, false, true}) {
    host.pin_logs_lines(is_wanted);
    host.close_epoch();
    host.close_epoch();  // it looks after it has published one
    const uint64_t before = host.flat_chunks;
    host.ask("scatter 500 1");
    EXPECT_EQ(host.flat_chunks > before, is_wanted);
    EXPECT_THAT(differences_at_rest(), IsEmpty());
  }
}

TEST_F(LineLog, MixesWithFaultsAndSweeps) {
  for (int round = 0; round < 300; ++round) {
    for (size_t left = 1 + random() % 4; left > 0; --left) host.tell(random_command());
    host.settle();
    ASSERT_THAT(differences_at_rest(), IsEmpty()) << "round " << round;
  }
  EXPECT_GT(host.flat_chunks, 100);
}

TEST_F(LineLog, ASweepGoesAsWholePages) {
  size_t whole = 0;
  host.on_change = [&](const codec::Change& change) { whole += change.kind == codec::Change::Kind::kWhole; };
  host.ask("sweep 1 4096");
  EXPECT_GE(whole, 400000 / kPageSize);
}

// The allocation is far larger than the table of tags, so many lines are in the log twice.
TEST_F(LineLog, IsUndoneToTheFirstCopyOfEachLine) {
  for (const char* then : {"nothing", "dot 1 50", "scatter 20000 1"}) {
    host.close_epoch();
    host.guest().set_pacing(kOneEpoch);
    for (const char* command : {"scatter 6000 1", then, "stripe 20 0", "exit 1"}) host.tell(command);
    host.run_until_crash();
    const std::vector<PageNumber> changed = host.differences();
    ASSERT_THAT(changed, Not(IsEmpty()));
    ASSERT_TRUE(host.guest().roll_back());
    EXPECT_THAT(host.differences(), IsEmpty());
    EXPECT_THAT(host.guest().undone_pages(), ::testing::IsSupersetOf(changed));
    host.restart();
  }
}

TEST_F(LineLog, IsRightWhereverTheGuestIsKilled) {
  const TestImage at_start(host.image().page_count() * kPageSize);
  ASSERT_THAT(differences_at_rest(), IsEmpty());
  at_start.copy_from(host.mirror());
  for (int rolled_back = 0; rolled_back < 60;) {
    if (rolled_back == 30) host.pin_logs_lines(std::nullopt);
    host.close_epoch();
    const uint64_t turns = host.guest().counters().turns + random() % 8;
    for (int step = 0; step < 30; ++step) host.tell(random_command());
    for (; host.guest().counters().turns < turns; host.drain())
      ASSERT_EQ(host.guest().check(Clock::now()).value_or(channel::Crash{}).reason, "");
    host.guest().stop();
    while (!host.guest().stopped()) ::sched_yield();
    while (must(host.guest().peek())) host.drain();
    if (host.guest().roll_back()) {
      ++rolled_back;
      ASSERT_THAT(host.differences(), IsEmpty());
      host.restart();
    } else {
      host.mirror().copy_from(at_start);  // it died between two chunks
      host.fail_over();
    }
  }
}

TEST_F(LineLog, ALongEpochEndsBetweenCallbacksInOneChunk) {
  host.guest().set_pacing({.busy_epoch = 1h, .max_epoch = 1h, .paused = true});
  host.close_epoch();
  for (int step = 0; step < 40; ++step) host.tell(fmt::format("scatter {} 1", 500 + step));
  const uint64_t epochs = host.epochs, chunks = host.chunks, flat_chunks = host.flat_chunks;
  host.guest().set_pacing({.busy_epoch = 1h, .max_epoch = 1h});
  host.settle();
  EXPECT_GT(host.epochs - epochs, 3);
  EXPECT_EQ(host.chunks - chunks, host.epochs - epochs);
  EXPECT_GT(host.flat_chunks - flat_chunks, 3);
}

TEST_F(LineLog, ItsPagesGoWholeInACopysWindow) {
  host.guest().begin_copy();
  host.guest().set_copy_window(0, host.image().page_count());
  std::set<PageNumber> whole, changed;
  host.on_change = [&](const codec::Change& change) {
    if (change.kind == codec::Change::Kind::kWhole) whole.insert(change.page);
  };
  host.on_chunk = [&](const channel::Chunk& chunk) {
    const auto note = [&](PageNumber page, uint32_t) { changed.insert(page); };
    EXPECT_TRUE(channel::visit_changed_pages(chunk.delta, host.image().page_count(), note));
  };
  const uint64_t flat_chunks = host.flat_chunks;
  host.ask("scatter 2000 1");
  EXPECT_GT(host.flat_chunks, flat_chunks);
  EXPECT_GT(changed.size(), 90);
  EXPECT_EQ(whole, changed);
}

TEST_F(LineLog, RestsWhileADigestIsTaken) {
  const channel::DigestRequest digest = must(host.guest().request_digest());
  host.run_until([&] { return host.request >= digest.request; });
  const TestImage expected(host.image().page_count() * kPageSize);
  expected.copy_from(host.mirror());
  host.ask("scatter 2000 1");
  for (const PageNumber page : expected.differences(host.mirror()))
    ASSERT_EQ(std::atomic_ref(digest.table.hashes[page]).load(), codec::hash_page(expected.page(page)));
}

class Cork : public LineLog {
 protected:
  // The guest gets a backlog of that many chunks and one more command, and hangs at its end. Returns how many
  // epochs the host can take by then.
  uint64_t work_off(int chunks, const char* then = "nothing") {
    host.guest().set_pacing({.paused = true});
    host.close_epoch();
    host.close_epoch();
    epochs_before = host.epochs;
    for (int step = 0; step < chunks; ++step) host.tell("scatter 5000 1");
    for (const char* command : {then, "print 7", "hang"}) host.tell(command);
    host.guest().set_pacing({.busy_epoch = 1h, .max_epoch = 1h});
    std::string log;
    host.run_until([&] { return (log += host.read_log()).ends_with("7\n"); });
    host.drain();
    return host.epochs - epochs_before;
  }

  uint64_t epochs_before = 0;
};

TEST_F(Cork, LetsTheHostSleepUntilEightEpochsAreThere) {
  host.guest().arm();  // the first call reports that the guest is ready, and a quick start needs none
  EXPECT_EQ(work_off(11), 8);
  EXPECT_TRUE(host.guest().arm());
}

TEST_F(Cork, HidesNoEpochOfAGuestThatHasDied) {
  ASSERT_EQ(work_off(3), 0);
  host.guest().condemn("on purpose");
  host.run_until_crash();
  while (!host.guest().stopped()) ::sched_yield();
  host.drain();
  EXPECT_EQ(host.epochs - epochs_before, 3);
  ASSERT_TRUE(host.guest().roll_back());
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST_F(Cork, ComesOutForACallbackThatSendsMoreThanTheRingHolds) { EXPECT_EQ(work_off(3, "send 9000000"), 3); }

}  // namespace
}  // namespace ccr::testing
