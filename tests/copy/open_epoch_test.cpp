#include "copy/open_epoch.h"

#include <gmock/gmock.h>

#include <thread>

#include "image/threads.h"
#include "tests/guest/test_host.h"

namespace ccr::copy {
namespace {

using testing::must;
using testing::TestHost;

constexpr EpochLimits kLimits{.passed_bytes = 64 * kKiB, .own_bytes = 512 * kKiB, .output_beyond_image = 0};
constexpr uint64_t kTableBytes = 48 * kMiB;  // more than a guest can undo

class OpenEpochTest : public ::testing::Test {
 protected:
  OpenEpochTest() {
    must(image::prepare_disposal());
    host.ask(fmt::format("take {} 1", kTableBytes));
    host.close_epoch();
    host.guest().set_pacing({});
    consumed = host.events_consumed;
  }

  // As a GuestDriver does. Returns early if the guest has crashed, and nothing is left of its chunks.
  std::optional<channel::Crash> run_until(const std::function<bool()>& done) {
    const auto take = [this](const OpenEpoch::Piece& piece) {
      bytes += piece.chunk.delta.size();
      merged |= piece.is_merged;
      is_at_epoch_end = piece.chunk.ends_epoch;
      host.apply_encoded(piece.chunk);
    };
    while (!done()) {
      const std::optional<channel::Crash> crash = host.guest().check(Clock::now());
      const bool has_ended = crash && host.guest().stopped();
      if (must(epoch.advance({codec::Effort::kLight, codec::Checks::kSent, take}))) {
        ++steps;
      } else {
        if (has_ended) return crash;
        std::this_thread::sleep_for(100us);
      }
      if (!pauses && host.guest().counters().in_callback) continue;
      host.guest().set_pacing({.paused = epoch.needs_pause()});
      if (epoch.needs_pause()) epoch.on_paused();
    }
    return std::nullopt;
  }
  std::optional<channel::Crash> run_to_crash() {
    return run_until([] { return false; });
  }
  void obey(std::string_view command) {
    host.tell(command);
    ++consumed;
    ASSERT_FALSE(run_until([&] { return host.events_consumed == consumed; }));
  }
  void expect_same_images() {
    ASSERT_FALSE(run_until([this, number = host.guest().request_epoch()] { return host.request >= number; }));
    EXPECT_THAT(host.differences(), ::testing::IsEmpty());
  }
  void leave_to_lend(uint64_t spare) { taken = memory.book(MemoryBudget::kOwnBytes + 2 * (kGiB - spare)); }

  TestHost host{{.heap_bytes = 64 * kMiB}};
  image::Image image{Fd(::dup(host.image().fd())), host.image().page_count()};
  MemoryBudget memory{2 * kGiB, false};
  MemoryBudget::Booking taken;
  Spill spill{std::make_shared<witness::DiskBudget>("/absent"), memory};
  OpenEpoch epoch{host.guest(), image, spill, kLimits};
  uint64_t consumed = 0;
  uint64_t steps = 0;
  uint64_t bytes = 0;
  bool merged = false;
  bool is_at_epoch_end = true;  // of what was passed on
  bool pauses = true;
};

TEST_F(OpenEpochTest, SmallChangesWaitAndStaySmall) {
  obey("sweep 2 64");
  expect_same_images();
  EXPECT_LT(bytes, kTableBytes / 10);
}

TEST_F(OpenEpochTest, WithoutRoomToWaitPagesGoWhole) {
  leave_to_lend(0);
  obey("sweep 2 64");
  obey("scribble 1 100");
  expect_same_images();
  EXPECT_FALSE(merged);
}

TEST_F(OpenEpochTest, PagesThatAreRewrittenGoOnce) {
  obey("sweep 4 4096");
  expect_same_images();
  EXPECT_LT(bytes, kTableBytes + 2 * kMiB);
}

TEST_F(OpenEpochTest, CallbacksThatRanBeforeThePauseJoinTheEpoch) {
  leave_to_lend(0);
  pauses = false;
  host.guest().set_pacing({.one_event_per_epoch = true});
  for (const char* command : {"sweep 1 64", "send 5", "scribble 1 100"}) host.tell(command);
  consumed += 3;
  obey("send 3");
  expect_same_images();
  EXPECT_EQ(host.received[TestHost::kClient], "abcdeabc");
}

// Its image is that of an epoch end which no replica has. Only the log tells a node not to keep such a copy.
TEST_F(OpenEpochTest, AGuestKilledBetweenTwoEndsOfPagesThatGoWholeLeavesTheLogInMidEpoch) {
  leave_to_lend(0);
  host.tell("sweep 1 4096");
  const auto take = [this](const OpenEpoch::Piece& piece) { is_at_epoch_end = piece.chunk.ends_epoch; };
  for (bool has_ended = false; !has_ended;) {  // with no pause, so that the end is not one that was asked for
    const std::optional<channel::Chunk> chunk = must(host.guest().peek());
    if (!chunk) continue;
    has_ended = chunk->ends_epoch && chunk->events_consumed > consumed;
    must(epoch.advance({codec::Effort::kLight, codec::Checks::kSent, take}));
  }
  host.guest().condemn("was in the way");
  while (!host.guest().check(Clock::now()) || !host.guest().stopped()) std::this_thread::yield();
  run_to_crash();
  EXPECT_TRUE(host.guest().roll_back());
  EXPECT_FALSE(is_at_epoch_end);
}

TEST_F(OpenEpochTest, AnEndlessWriterPassesNoMoreThanTheLimit) {
  host.tell("sweep 1000000000 4096");
  ASSERT_FALSE(run_until([&] { return steps > 1000; }));  // well into its second pass
  EXPECT_LT(bytes, kLimits.passed_bytes + 256 * kKiB);
  EXPECT_TRUE(epoch.needs_pause());
}

TEST_F(OpenEpochTest, ALargeReplyArrivesInOrder) {
  obey("send 3000000");
  const std::string& reply = host.received[TestHost::kClient];
  ASSERT_EQ(reply.size(), 3000000);
  for (size_t index = 0; index < reply.size(); ++index) ASSERT_EQ(reply[index], 'a' + index % 23);
}

TEST_F(OpenEpochTest, AnEpochThatHasOnlySentLeavesNoTraceAndIsUndone) {
  const uint64_t chunks = host.chunks;
  host.tell("send-and-abort 3000000");
  run_to_crash();
  EXPECT_EQ(host.chunks, chunks);
  ASSERT_TRUE(host.guest().roll_back());
  EXPECT_THAT(host.differences(), ::testing::IsEmpty());
}

TEST_F(OpenEpochTest, AnEpochWhoseChangesWerePublishedIsNotUndone) {
  host.tell("sweep 1000000000 8");
  run_until([&] { return bytes > 0; });
  host.guest().condemn("was in the way");
  run_to_crash();
  EXPECT_FALSE(host.guest().roll_back());
}

TEST_F(OpenEpochTest, AnEndlessSenderIsEndedAtTheLimitOrWithoutRoom) {
  for (const uint64_t spare : {kGiB, kMiB}) {
    leave_to_lend(spare);
    TestHost sender{{.heap_bytes = 16 * kMiB}};
    const image::Image small{Fd(::dup(sender.image().fd())), sender.image().page_count()};
    OpenEpoch open{sender.guest(), small, spill, kLimits};
    sender.tell("send-for-ever");
    std::optional<channel::Crash> crash;
    while (!(crash = sender.guest().check(Clock::now())))
      must(open.advance({codec::Effort::kLight, codec::Checks::kSent, [](const auto&) { ADD_FAILURE(); }}));
    EXPECT_THAT(crash->reason, ::testing::HasSubstr(spare == kGiB ? "may send more" : "no memory to spare"));
    EXPECT_EQ(crash->event, EventKind::kData);
  }
}

TEST_F(OpenEpochTest, WhatTheWitnessesDisksCannotTakeIsUndone) {
  const uint64_t chunks = host.chunks;
  epoch.set_most_output(kMiB);
  host.tell("send-for-ever");
  const std::optional<channel::Crash> crash = run_until([&] { return host.chunks > chunks; });
  EXPECT_THAT(crash.value_or(channel::Crash()).reason, ::testing::HasSubstr("has room for only 1MiB"));
  EXPECT_EQ(host.chunks, chunks);
}

Duration own_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The copy's thread must record the crash before a replica takes its silence for a death.
TEST_F(OpenEpochTest, WhatAnEndlessSenderLeftIsFreedOnAnotherThread) {
  Spill on_disk{std::make_shared<witness::DiskBudget>(::testing::TempDir()), memory};
  std::optional<OpenEpoch> open;
  open.emplace(host.guest(), image, on_disk,
               EpochLimits{.own_bytes = kMiB, .output_beyond_image = 256 * kMiB});
  host.tell("send-for-ever");
  const Time began(own_cpu_time());
  while (!host.guest().check(Clock::now())) {
    if (!must(open->advance({codec::Effort::kLight, codec::Checks::kSent, [](const auto&) {}})))
      std::this_thread::sleep_for(100us);
  }
  const Time filled(own_cpu_time());
  open.reset();
  EXPECT_LT(50 * (Time(own_cpu_time()) - filled).count(), (filled - began).count());
}

}  // namespace
}  // namespace ccr::copy
