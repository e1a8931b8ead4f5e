#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <csignal>
#include <set>

#include "channel/shared.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using codec::Change;
using ::testing::IsEmpty;

// Stops the guest from closing epochs of its own, such as those that give memory back.
void hold_still(TestHost& host) {
  host.guest().set_pacing({.paused = true});
  host.close_epoch();
}

std::vector<PageNumber> differences_at_rest(TestHost& host) {
  hold_still(host);
  std::vector<PageNumber> pages = host.differences();
  host.guest().set_pacing({});
  return pages;
}

TEST(Checkpoint, MirrorFollowsPlainDeclaredAndOverlappingStores) {
  TestHost host;
  for (int seed = 0; seed < 150; ++seed) {
    host.ask(fmt::format("scribble {} {}", seed, 1 + seed % 40));
    ASSERT_THAT(host.differences(), IsEmpty()) << "seed " << seed;
  }
}

TEST(Checkpoint, MirrorFollowsTheAllocator) {
  TestHost host;
  for (int seed = 0; seed < 20; ++seed) {
    host.ask(fmt::format("churn {} 1000", seed));
    ASSERT_THAT(differences_at_rest(host), IsEmpty()) << "seed " << seed;
  }
}

TEST(Checkpoint, AFullPoolStreamsTheOpenEpoch) {
  TestHost host;
  const uint64_t epochs_before = host.epochs;
  const uint64_t chunks_before = host.chunks;
  EXPECT_EQ(host.ask(fmt::format("take {} 1", 3 * channel::kPoolPages * kPageSize)), "1");
  EXPECT_EQ(host.epochs, epochs_before + 1);
  EXPECT_GT(host.chunks, chunks_before + 3);
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Checkpoint, ACallbackThatKeepsReturningToItsPagesStopsFaulting) {
  constexpr uint64_t kPages = 3 * channel::kPoolPages;
  TestHost host;
  host.ask(fmt::format("take {} 1", kPages * kPageSize));
  for (int round = 0; round < 2; ++round) {
    const uint64_t before = host.guest().counters().faults;
    host.ask(fmt::format("scatter {} 1", 30 * kPages));
    EXPECT_LT(host.guest().counters().faults - before, 6 * kPages);
    EXPECT_THAT(differences_at_rest(host), IsEmpty());
    host.ask("scatter 5000 1");  // they are tracked again
    EXPECT_THAT(differences_at_rest(host), IsEmpty());
  }
}

TEST(Checkpoint, InstrumentedStoresThatKeepReturningAreNotSentAgainAndAgain) {
  constexpr uint64_t kPages = 3 * channel::kPoolPages;
  TestHost host({.program = "ccr-probe-guest-instrumented"});
  host.ask(fmt::format("take {} 1", kPages * kPageSize));
  uint64_t changes = 0;
  host.on_change = [&](const Change&) { ++changes; };
  host.ask(fmt::format("scatter {} 1", 30 * kPages));
  EXPECT_LT(changes, 10 * kPages);
  EXPECT_THAT(differences_at_rest(host), IsEmpty());

  const uint64_t faults = host.guest().counters().faults;
  host.ask("scatter 5000 1");
  EXPECT_LT(host.guest().counters().faults - faults, 100);
  EXPECT_THAT(differences_at_rest(host), IsEmpty());
}

TEST(Checkpoint, ThePoolCanFillInsideTheAllocator) {
  TestHost host;
  host.ask("churn 1 30000");
  EXPECT_THAT(differences_at_rest(host), IsEmpty());
}

TEST(Checkpoint, FreedMemoryGoesBackOnBothSidesAndIsTrackedAgain) {
  TestHost host;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(host.ask("take 1000 60000"), "60000");
    EXPECT_GT(host.image().resident_pages().size(), 14000);
    EXPECT_THAT(host.differences(), IsEmpty());
    host.ask("release");
    host.run_until([&] { return host.image().resident_pages().size() < 2500; });
    EXPECT_THAT(differences_at_rest(host), IsEmpty());
    EXPECT_LT(host.mirror().resident_pages().size(), 2500);
  }
}

TEST(Checkpoint, ARequestedEpochFreesNothing) {
  TestHost host({.arguments = {"guest", "take 1000000 50"}});
  bool freed = false;
  host.on_change = [&](const Change& change) { freed |= change.kind == Change::Kind::kZero; };
  host.guest().set_pacing({.max_epoch = 1h, .fixed = true});
  host.tell("release");
  for (const uint64_t before = host.events_consumed; host.events_consumed == before;) host.close_epoch();
  host.close_epoch();
  EXPECT_FALSE(freed);
  host.guest().set_pacing({});
  host.run_until([&] { return freed; });
}

TEST(Checkpoint, AFullHeapReturnsNullAndRecovers) {
  TestHost host({.heap_bytes = 32 * kMiB});
  EXPECT_EQ(host.ask("take 40000000 1"), "0");
  EXPECT_EQ(host.ask("take 18446744073709551615 1"), "0");
  const int taken = std::stoi(host.ask("take 2048 20000"));
  EXPECT_GT(taken, 14000);
  EXPECT_LT(taken, 16384);
  host.ask("release");
  EXPECT_EQ(host.ask("take 25000000 1"), "1");
}

TEST(Checkpoint, OutputOfAnySizeArrivesInOrder) {
  TestHost host;
  const std::string text = host.ask("send 9000000");
  ASSERT_EQ(text.size(), 9000000);
  for (size_t index = 0; index < text.size(); ++index) ASSERT_EQ(text[index], 'a' + index % 23);
}

TEST(Checkpoint, RandomBytesReachProtectedMemory) {
  TestHost host;
  EXPECT_EQ(host.ask("random 10000"), "10000");
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Checkpoint, TheKernelsAnswersReachProtectedMemory) {
  TestHost host;
  EXPECT_EQ(host.ask("ask-kernel"), "Linux");
  EXPECT_THAT(host.differences(), IsEmpty());
}

TEST(Checkpoint, TheKernelsOtherAnswersReachProtectedMemory) {
  TestHost host;
  EXPECT_EQ(host.ask("ask-kernel-more"), "failed:");
  EXPECT_THAT(host.differences(), IsEmpty());
}

// The kernel writes the remainder when the process is stopped.
TEST(Checkpoint, ASleepWithItsRemainderInProtectedMemoryOutlastsAStop) {
  for (const int call : {SYS_nanosleep, SYS_clock_nanosleep}) {
    TestHost host;
    host.tell(fmt::format("sleep {}", call));
    for (const int signal : {SIGSTOP, SIGCONT}) {
      host.run_for(50ms);
      ::kill(host.guest().pid(), signal);
    }
    host.settle();
    EXPECT_EQ(host.received[TestHost::kClient], "0");
    EXPECT_THAT(host.differences(), IsEmpty());
  }
}

TEST(Checkpoint, BothKindsOfStoreCountAsDirty) {
  for (const bool declared : {false, true}) {
    TestHost host;
    host.run_for(30ms);
    const channel::GuestCounters before = host.guest().counters();
    host.ask(fmt::format("stripe 200 {:d}", declared));
    host.close_epoch();
    const channel::GuestCounters after = host.guest().counters();
    EXPECT_NEAR(after.dirty_bytes - before.dirty_bytes, 210 * kPageSize, 10 * kPageSize);
    EXPECT_NEAR(after.faults - before.faults, declared ? 10 : 210, 10);
  }
}

TEST(Checkpoint, LoneStoresAreExactAndKeepTheRegisters) {
  TestHost host;
  for (int seed = 0; seed < 100; ++seed) host.ask(fmt::format("dot {} {}", seed, seed % 10 == 9 ? 1000 : 20));
  EXPECT_THAT(differences_at_rest(host), IsEmpty());
}

TEST(Checkpoint, HotPagesStayOpenUntilTheyCool) {
  TestHost host;
  const auto faults_in = [&](std::string_view command) {
    const uint64_t before = host.guest().counters().faults;
    host.ask(command);
    return host.guest().counters().faults - before;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_GE(faults_in("stripe 50"), 50);
    int epochs = 0;
    while (faults_in("stripe 50") >= 50) ASSERT_LT(++epochs, 1000);
    EXPECT_THAT(host.differences(), IsEmpty());
    for (int epoch = 0; epoch < 100; ++epoch) host.close_epoch();
  }
}

TEST(Checkpoint, ChecksVisitResidentPagesAndAllocateNone) {
  TestHost host;
  host.ask("nothing");
  const std::vector<PageNumber> resident = host.image().resident_pages();
  std::set<PageNumber> checked;
  host.on_change = [&](const Change& change) {
    if (change.kind == Change::Kind::kCheck) checked.insert(change.page);
  };
  host.run_until([&] { return host.guest().request_epoch(), checked.size() >= resident.size(); });
  EXPECT_THAT(checked, ::testing::ElementsAreArray(resident));
  EXPECT_EQ(host.image().resident_pages(), resident);
}

TEST(Checkpoint, ACheckCatchesAMissedWrite) {
  TestHost host;
  host.mirror().page(host.image().resident_pages().back())[kPageSize - 1] ^= 1;
  EXPECT_THAT([&] { host.run_until([&] { return host.guest().request_epoch() == 0; }); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("page")));
}

TEST(CopyWindow, ATouchedPageGoesWholeOnceForEachCopy) {
  TestHost host;
  std::multiset<PageNumber> whole;
  host.on_change = [&](const Change& change) {
    if (change.kind == Change::Kind::kWhole) whole.insert(change.page);
  };
  const auto touch = [&](std::string_view command) {
    whole.clear();
    host.ask(command);
    return whole.size();
  };
  touch("there-and-back");  // first use fills pages, which the encoder too may send whole
  EXPECT_EQ(touch("there-and-back"), 0);
  for (int copy = 0; copy < 2; ++copy) {
    for (int epoch = 0; epoch < 100; ++epoch) host.close_epoch();  // a hot page stays open for a while
    host.guest().begin_copy();
    host.guest().set_copy_window(0, host.image().page_count());
    EXPECT_GT(touch("nothing"), 0);
    EXPECT_EQ(host.window_end, host.image().page_count());
    EXPECT_EQ(touch("there-and-back"), 1);
    EXPECT_EQ(touch("there-and-back"), 0);
  }
}

TEST(CopyWindow, ADirtyPageGoesWholeThoughTheWindowHasPassedIt) {
  for (const bool emptied : {false, true}) {
    TestHost host;
    const PageNumber end = host.image().page_count();
    host.ask("there-and-back");
    host.guest().set_pacing({.max_epoch = 1h, .fixed = true});
    for (int epoch = 0; epoch < 100; ++epoch) host.close_epoch();
    host.guest().begin_copy();
    host.guest().set_copy_window(0, end);
    host.close_epoch();

    const uint64_t faults = host.guest().counters().faults;
    host.tell("there-and-back");
    host.run_until([&] { return host.guest().counters().faults > faults; });
    host.guest().set_copy_window(emptied ? 0 : end - 1, emptied ? 0 : end);
    size_t whole = 0;
    host.on_change = [&](const Change& change) { whole += change.kind == Change::Kind::kWhole ? 1 : 0; };
    host.close_epoch();
    EXPECT_GT(whole, 0);
  }
}

TEST(CopyWindow, AChunkFromAnEarlierCopyHonoursNoWindow) {
  TestHost host;
  host.guest().begin_copy();
  host.guest().set_copy_window(0, 100);
  host.guest().request_epoch();
  while (!must(host.guest().peek())) ::sched_yield();
  host.guest().begin_copy();
  EXPECT_EQ(must(host.guest().peek())->window_end, 0);
}

TEST(Digest, DescribesOneEpochWhileTheGuestRunsOn) {
  TestHost host;
  for (int round = 0; round < 2; ++round) {
    host.ask("take 100000 200");
    host.ask("scribble 1 100");
    hold_still(host);
    const channel::DigestRequest digest = must(host.guest().request_digest());
    EXPECT_FALSE(host.guest().request_digest());
    host.run_until([&] { return host.request >= digest.request; });
    const TestImage expected(host.image().page_count() * kPageSize);
    expected.copy_from(host.mirror());

    host.guest().set_pacing({});
    for (const char* command : {"scribble 2 100", "release", "churn 3 300", "scribble 4 100"})
      host.tell(command);
    host.run_for(20ms);
    for (const PageNumber page : expected.resident_pages()) {
      uint64_t empty = 0;
      const uint64_t live = codec::hash_page(host.image().read(page).data());
      std::atomic_ref(digest.table.hashes[page]).compare_exchange_strong(empty, live);
    }
    host.close_epoch();
    for (const PageNumber page : expected.resident_pages()) {
      ASSERT_EQ(std::atomic_ref(digest.table.hashes[page]).load(), codec::hash_page(expected.page(page)));
    }
    host.settle();
    host.guest().end_digest();
  }
}

}  // namespace
}  // namespace ccr::testing
