// An epoch does not end in the midst of a request, so a server that is dying is not committed.
#include <gmock/gmock.h>

#include <csignal>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr ConnectionId kCulprit = 2;

TestOptions lone_server(Duration hang_limit = 60s) {
  return {kServer, 64 * kMiB, {"", "lone_server"}, hang_limit};
}

void send_as_culprit(ServerHost& host, std::string_view lines) {
  host.push(EventKind::kOpen, kCulprit);
  host.settle();
  host.push(EventKind::kData, kCulprit, lines);
}

void undo(ServerHost& host) {
  while (!host.guest().stopped()) ::sched_yield();
  host.drain();
  ASSERT_TRUE(host.guest().roll_back());
  EXPECT_THAT(host.differences(), IsEmpty());
}

void expect_blame(const channel::Crash& crash) {
  EXPECT_EQ(crash.event, EventKind::kData);
  EXPECT_EQ(crash.connection, kCulprit);
}

void begin_job(ServerHost& host, const std::string& job) {
  host.tell("later " + job + "\n");
  host.run_until([&] { return host.received[TestHost::kClient].ends_with("busy\n"); });
  host.received.clear();
}

TEST(Requests, ALongCrashReportIsUndoneWithItsRequestAndItsOutput) {
  ServerHost host(lone_server());
  EXPECT_EQ(host.ask("put\n"), "1\n");
  send_as_culprit(host, "put\nbad\n");
  expect_blame(host.run_until_crash());
  undo(host);
  host.restart();
  EXPECT_EQ(host.ask("put\n"), "2\n");
  EXPECT_EQ(host.received[kCulprit], "");
}

TEST(Requests, SoIsOneAmongOtherThreadsOrBehindALock) {
  for (const char* request : {"report_and_abort\n", "abort_under_the_lock\n"}) {
    ServerHost host;
    host.play("hold_a_lock_mostly");
    send_as_culprit(host, request);
    expect_blame(host.run_until_crash());
  }
}

TEST(Requests, SoIsOneAfterALoopThatCountsInFloatingPoint) {
  ServerHost host;
  host.push(EventKind::kOpen, kCulprit);
  host.give_credit(kCulprit, kMiB);
  host.push(EventKind::kData, kCulprit, "answer_integrate_and_abort\n");
  expect_blame(host.run_until_crash());
  EXPECT_THAT(host.received[kCulprit], ::testing::Not(HasSubstr(".")));
}

TEST(Requests, SoIsALoneThreadsNapOrItsExitOnAFullHeap) {
  for (const char* request : {"drowsy\n", "quit_when_full\n"}) {
    ServerHost host(lone_server());
    send_as_culprit(host, request);
    expect_blame(host.run_until_crash());
  }
}

TEST(Requests, SoIsACrashAfterAWaitOrAHandOff) {
  for (const std::string request :
       {"sleep_and_abort", "answer_sleep_and_abort", "await_a_condition_and_abort",
        "await_a_semaphore_and_abort", "abort_at_the_next_tick"}) {
    SCOPED_TRACE(request);
    ServerHost host;
    host.play("start_ticking");
    send_as_culprit(host, request + "\n");
    expect_blame(host.run_until_crash());
    undo(host);
    host.restart();
    host.run_for(100ms);
    EXPECT_THAT(host.play("constructors"), HasSubstr("42"));
    EXPECT_EQ(host.received[kCulprit], "");
  }
}

// The rest of a long request comes only after this epoch's release. Now and then the tick is quicker.
TEST(Requests, NoEpochAwaitsTheAnswerToAPart) {
  for (int tries_left = 50;; --tries_left) {
    ASSERT_GT(tries_left, 0);
    ServerHost host;
    host.play("start_ticking");
    send_as_culprit(host, "abort_at_the_next_tick\n");
    const uint64_t before = host.events_consumed;
    host.give_credit(kCulprit, 0);
    host.run_until_crash();
    undo(host);
    if (host.events_consumed > before) break;
  }
}

TEST(Requests, AThreadThatSleepsAgainAndAgainHoldsNoAnswerForGood) {
  EXPECT_EQ(ServerHost().ask("answer_and_tick_for_ever\n"), "ok");
}

TEST(Requests, ASleeperHoldsNoAnswerUntilItsClientIsTimedOut) {
  for (const char* request : {"time_out_in_poll\n", "time_out_asleep\n"}) {
    ServerHost host;
    host.tell(request);
    host.run_until_crash();
    undo(host);
    EXPECT_EQ(host.received[TestHost::kClient], "ok") << request;
  }
}

// Another client's input does not keep a wait from ending.
TEST(Requests, ALongOneTimesOutNoClientWhoseInputItHoldsBack) {
  for (const auto& [speaker, outcome] :
       {std::pair(kCulprit, "timed out\n"), {TestHost::kClient, "in time\n"}}) {
    ServerHost host;
    EXPECT_EQ(host.ask("wait_beside_a_long_request\n"), "ready");
    host.guest().set_pacing({.paused = true});
    host.close_epoch();
    host.push(EventKind::kOpen, kCulprit);
    host.push(EventKind::kData, kCulprit, "compute_for_long\n");
    host.push(EventKind::kData, speaker, speaker == kCulprit ? "constructors\n" : "in time\n");
    host.guest().set_pacing({});
    EXPECT_EQ(host.await_notes(TestHost::kClient), outcome);
  }
}

TEST(Requests, ALateCrashOnAFullHeapBlamesNoConnection) {
  ServerHost host;
  host.push(EventKind::kRoute, ConnectionId{1} << kSlotShift);
  host.tell("run_out_of_memory_later\n");
  const channel::Crash crash = host.run_until_crash();
  EXPECT_THAT(crash.reason, HasSubstr("more were refused"));
  EXPECT_NE(crash.event, EventKind::kData);
}

TEST(Requests, TheWaitForALockDoesNotUseUpItsTime) {
  ServerHost host;
  EXPECT_EQ(host.ask("hold_a_lock_for_long\n"), "locked");
  host.run_until([&] { return host.guest().counters().busy > 100ms; });
  send_as_culprit(host, "abort_under_the_lock\n");
  expect_blame(host.run_until_crash());
}

TEST(Requests, OneGoesOnThroughTheWaitForAReadWriteLock) {
  ServerHost host;
  EXPECT_EQ(host.ask("keep_reading_under_a_lock\n"), "locked");
  host.run_until([&] { return host.guest().counters().busy > 100ms; });  // so its holder is awake
  send_as_culprit(host, "abort_as_a_writer\n");
  expect_blame(host.run_until_crash());
}

TEST(Requests, AThreadThatWasRefusedMemoryIsNotCommitted) {
  for (const char* request : {"put\n", "later put\n"}) {
    TestOptions options = lone_server();
    options.heap_bytes = 16 * kMiB;
    ServerHost host(options);
    const auto fill = [&] {
      for (;;) {
        host.tell(request);
        host.run_until(
            [&] { return host.received[TestHost::kClient].ends_with(*request == 'l' ? "busy\n" : "\n"); });
        host.received.clear();
      }
    };
    EXPECT_THROW(fill(), std::runtime_error);
    EXPECT_TRUE(host.run_until_crash().heap_full) << request;
  }
}

TEST(Requests, InputThatWasCommittedUnreadIsBlamedAndThenDropped) {
  ServerHost host(lone_server());
  host.push(EventKind::kOpen, kCulprit);
  begin_job(host, "spin");
  host.push(EventKind::kData, kCulprit, "bad\n");
  host.settle();
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGUSR1)));
  expect_blame(host.run_until_crash());

  ServerHost next(lone_server());
  next.push(EventKind::kOpen, kCulprit);
  begin_job(next, "spin");
  next.push(EventKind::kData, kCulprit, "bad\n");
  next.push(EventKind::kAbort, kCulprit);
  next.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGUSR1)));
  for (const char* reply : {"1\n", "1\n2\n"}) {
    next.tell("put\n");
    next.run_until([&] { return next.received[TestHost::kClient] == reply; });
  }
}

TEST(Requests, AnEndlessOneIsAHangOnlyOnceAClientWaits) {
  ServerHost host(lone_server(500ms));
  send_as_culprit(host, "spin\n");
  host.run_for(1s);
  host.tell("put\n");
  const channel::Crash crash = host.run_until_crash();
  EXPECT_THAT(crash.reason, HasSubstr("hung"));
  expect_blame(crash);
}

TEST(Requests, ALoopOrADeadlockIsCommittedForNobodysSake) {
  for (const char* request : {"spin\n", "deadlock\n", "put\nspin\n"}) {
    SCOPED_TRACE(request);
    ServerHost host(lone_server(200ms));
    send_as_culprit(host, request);
    if (*request != 'd') {
      const auto await_turns = [&] {
        host.run_until([&, goal = host.guest().counters().turns + 1000] {
          return host.guest().counters().turns > goal;
        });
      };
      await_turns();
      host.give_credit(TestHost::kClient, 1);
      host.guest().request_epoch();
      await_turns();  // which take longer than the limit
      host.tell("put\n");
    }
    const channel::Crash crash = host.run_until_crash();
    EXPECT_THAT(crash.reason, HasSubstr("hung"));
    expect_blame(crash);
  }
}

TEST(Requests, OneThatWaitsForASleepersLockIsNoDeadlock) {
  ServerHost host(lone_server(200ms));
  EXPECT_EQ(host.ask("wait_for_a_sleeper\n"), "0\n");
}

TEST(Requests, AThreadThatWasGivenUpHoldsNoLaterEpoch) {
  ServerHost host;
  host.play("leave_a_thread_waiting");
  host.guest().take_refusals();
  host.fail_over_at_rest();
  for (int count = 0; count < 20; ++count) host.play("constructors");
  EXPECT_THAT(host.guest().take_refusals(), IsEmpty());
}

TEST(Requests, ATimeoutOfAWaitForClientsEndsNoDeadline) {
  ServerHost host;
  host.play("poll_a_listener");
  host.push(EventKind::kOpen, kCulprit);
  host.give_credit(kCulprit, kMiB);
  host.push(EventKind::kData, kCulprit, "answer_sleep_and_abort\n");
  expect_blame(host.run_until_crash());
}

TEST(Requests, ThreadsThatTakeTurnsAtAWaitForClientsNeglectNobody) {
  ServerHost host({.program = kServer, .hang_limit = 1s});
  host.play("poll_a_listener");
  host.tell("pass_the_lock\n");
  host.run_for(1500ms);
  EXPECT_FALSE(host.guest().counters().neglects_clients);
}

TEST(Requests, OneThatKeepsALockFromAllIsReportedUntilSomebodyIsAnswered) {
  ServerHost host({.program = kServer, .hang_limit = 2s});
  host.push(EventKind::kOpen, kCulprit);
  host.give_credit(kCulprit, kMiB);
  host.push(EventKind::kData, kCulprit, "spin_under_the_lock\n");
  host.run_until([&] { return host.received[kCulprit] == "locked"; });
  EXPECT_THAT(host.guest().take_refusals(),
              ::testing::ElementsAre(channel::Refusal{channel::Refusal::Reason::kRequestOverdue}));
  host.tell("pass_the_lock\n");
  host.run_until([&] { return host.guest().counters().neglects_clients; });

  constexpr ConnectionId kOther = 3;
  host.push(EventKind::kOpen, kOther);
  host.give_credit(kOther, kMiB);
  host.push(EventKind::kData, kOther, "constructors\n");
  host.run_until([&] { return !host.guest().counters().neglects_clients; });
}

TEST(Requests, AServerWhosePollIsNeverEmptyStartsAndServes) {
  ServerHost host({.program = kServer, .arguments = {"", "restless_server"}, .hang_limit = 1h});
  for (const char* letter : {"a", "b"}) {
    host.tell(letter);
    host.run_until([&] { return host.received[TestHost::kClient].ends_with(letter); });
  }
}

TEST(Requests, AnEndlessOneStarvesNoOtherThreadsClient) {
  ServerHost host;
  send_as_culprit(host, "spin\n");
  for (int count = 0; count < 200; ++count) EXPECT_THAT(host.play("constructors"), HasSubstr("42"));
}

TEST(Requests, NorDoesAThreadThatIsMostlyInCalloc) {
  ServerHost host({.program = kServer, .hang_limit = 5s});
  host.play("calloc_for_ever");
  for (int count = 0; count < 200; ++count) EXPECT_THAT(host.play("constructors"), HasSubstr("42"));
  host.run_until(
      [&, goal = host.guest().counters().turns + 100] { return host.guest().counters().turns > goal; });
}

TEST(Requests, AJobThatKeepsClientsWaitingIsReportedUntilItEnds) {
  ServerHost host(lone_server(2s));
  begin_job(host, "spin");
  host.tell("put\n");
  host.run_until([&] { return host.guest().counters().neglects_clients; });
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGUSR1)));
  host.run_until([&] { return host.received[TestHost::kClient] == "1\n"; });
  EXPECT_FALSE(host.guest().counters().neglects_clients);
}

}  // namespace
}  // namespace ccr::testing
