// What a program with a `main` cannot do as a guest, and how it ends.
#include <gmock/gmock.h>

#include <csignal>

#include "channel/post_mortem.h"
#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::MatchesRegex;

TEST(Refusals, EachFailsAndIsToldOnce) {
  ServerHost host;
  EXPECT_THAT(host.refusals(), IsEmpty());
  EXPECT_THAT(host.play("refusals"),
              MatchesRegex(".*ENOSYS.*ENOSYS.*EPROTONOSUPPORT.*ECONNREFUSED.*ENOPROTOOPT.*EACCES\n"));
  EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr("cannot start a program"), HasSubstr("inotify_init"),
                                           HasSubstr("family 1 and type 2"), HasSubstr("connect to port 9"),
                                           HasSubstr("setsockopt with 0x1000a"), HasSubstr("mprotect")));
  host.play("refusals");
  EXPECT_THAT(host.refusals(), IsEmpty());
}

TEST(Refusals, TheHostsFilesAreNotThere) {
  EXPECT_THAT(ServerHost().play("own_program"), HasSubstr("ENOENT"));
}

TEST(Refusals, AModuleIsToldOfThoughNoCallFails) {
  ServerHost host;
  EXPECT_THAT(host.play("module"), HasSubstr("= 0"));
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("dlopen")));
}

TEST(Refusals, SoIsACharacterSetThatNeedsOne) {
  ServerHost host;
  EXPECT_THAT(host.play("character_set"), HasSubstr("EINVAL"));
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("iconv_open")));
}

TEST(Files, TcpIsKnownByName) { EXPECT_THAT(ServerHost().play("protocols"), HasSubstr("= 6")); }

TEST(Limits, FilesMeetAFullDiskAndLeaveTheHeap) {
  ServerHost host({kServer, 32 * kMiB});
  EXPECT_THAT(host.play("full_disk"), MatchesRegex(".*ENOSPC\n.*= 1048576\n.*= 0\n.*= 1\n"));
  EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr("half of --memory")));
}

TEST(Limits, CallsFailOnAFullHeap) {
  EXPECT_THAT(ServerHost({kServer, 32 * kMiB}).play("full_heap"), MatchesRegex("ENOMEM\n.*= 1\n"));
}

TEST(Limits, AProgramCannotTakeTheMemoryThatItsCallsNeed) {
  EXPECT_EQ(ServerHost({kServer, 32 * kMiB}).play("careful_on_a_full_heap"), "passed = 43\n");
}

TEST(Refusals, WhatCannotBeAnsweredRightlyIsTold) {
  ServerHost host;
  EXPECT_THAT(host.play("views_that_would_differ"), MatchesRegex(".*ENODEV.*ENOENT\n"));
  EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr("mmap"), HasSubstr("readlink")));
}

TEST(Endings, AFaultOrAFailureIsACrashThatIsUndone) {
  for (const auto& [name, reason] :
       std::map<std::string, std::string>{{"overflow", "SIGSEGV|SIGBUS"},
                                          {"overflow_of_reused_stack", "SIGSEGV|SIGBUS"},
                                          {"exit_with_3", "exit.3"},
                                          {"exit_at_once_with_3", "exit.3"},
                                          {"raise_sigalrm", "SIGALRM"},
                                          {"abort", "SIGABRT"}}) {
    ServerHost host;
    host.tell(name + "\n");
    const channel::Crash crash = host.run_until_crash();
    EXPECT_THAT(crash.reason, ::testing::ContainsRegex(reason));
    EXPECT_THAT(backtrace(*crash.remains->stack, GuestFile(kServer).chosen_in({}).program),
                Contains(HasSubstr("cases::")));
    while (!host.guest().stopped()) ::sched_yield();
    host.drain();
    EXPECT_TRUE(host.guest().roll_back()) << name;
    EXPECT_THAT(host.differences(), IsEmpty()) << name;
  }
}

TEST(Endings, AnExitClosesTheConnectionsAndKeepsTheFiles) {
  ServerHost host;
  EXPECT_EQ(host.ask("exit\n"), "bye\n<closed>");
  for (const ConnectionId next : {2, 3}) {
    host.push(EventKind::kOpen, next);
    EXPECT_EQ(host.query(EventKind::kReadFile, "farewell"), "written at exit");
    EXPECT_EQ(host.received[next], "<reset><closed>");
    EXPECT_THAT(host.refusals(), ElementsAre("its program has exited with status 0"));
    host.fail_over_at_rest();
  }
  EXPECT_EQ(host.query(EventKind::kSignal, as_text(data_of(SIGHUP))), "<closed>its program has ended");
}

TEST(Endings, ASignalRunsItsHandlerOrEndsTheProgram) {
  for (const auto& [before, signal, ending] :
       {std::tuple("save_on_sigterm\n7", SIGTERM, "status 0"), std::tuple("nap", SIGTERM, "SIGTERM"),
        std::tuple("fail_on_sigterm", SIGTERM, "status 143"),
        std::tuple("ignore_sigterm", SIGKILL, "SIGKILL")}) {
    ServerHost host;
    host.play(before);
    EXPECT_EQ(host.query(EventKind::kSignal, as_text(data_of(SIGWINCH))), "");
    EXPECT_THAT(host.refusals(), IsEmpty());
    EXPECT_EQ(host.query(EventKind::kSignal, as_text(data_of(signal))), "");
    host.run_until([&] { return host.received[TestHost::kClient] == "<closed>"; });
    EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr(ending)));
  }
}

TEST(Endings, AFailureLongAfterADeclinedRequestToEndIsACrash) {
  ServerHost host;
  host.play("decline_sigterm");
  EXPECT_EQ(host.query(EventKind::kSignal, as_text(data_of(SIGTERM))), "");
  host.guest().set_unix_offset(std::chrono::system_clock::now().time_since_epoch() + 1h);
  host.tell("exit_with_3\n");
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("exit(3)"));
}

TEST(Endings, ASignalToReloadEndsNoProgram) {
  ServerHost host;
  EXPECT_THAT(host.query(EventKind::kSignal, as_text(data_of(SIGHUP))), HasSubstr("no handler"));
  host.play("fail_on_sighup");
  host.push(EventKind::kSignal, kNoConnection, as_text(data_of(SIGHUP)));
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("exit(1)"));
}

TEST(Files, AnOperatorIsToldWhyOneCannotBeRead) {
  ServerHost host;
  EXPECT_EQ(host.query(EventKind::kReadFile, "absent"), "<closed>No such file or directory");
  EXPECT_EQ(host.query(EventKind::kReadFile, "/var"),
            "<closed>it is a folder, which holds lib/ log/ run/ tmp/");
  EXPECT_EQ(host.query(EventKind::kReadFile, "/dev/zero"), "<closed>it is not a regular file");
}

// As `ccr recover` does after the timer has crashed.
TEST(Endings, SleepersWakeThoughTheHostCancelledTheTimer) {
  ServerHost host;
  host.tell("nap\n");
  host.settle();
  host.guest().set_pacing({.paused = true});
  host.close_epoch();
  const Bytes file = must(read_file(program_path(kServer), kGiB));
  const channel::ImageLayout layout(must(channel::find_guest(file).and_then(channel::inspect_program)),
                                    TestOptions().heap_bytes);
  must(write_at(host.mirror().fd(), Bytes(sizeof(Duration)), layout.runtime + channel::kTimerOffset));
  host.fail_over();
  host.push(EventKind::kOpen, TestHost::kClient + 1);
  EXPECT_THAT(host.await_notes(TestHost::kClient), HasSubstr("= 0"));
}

TEST(Endings, AStackThatOverflowsAsItStartsIsCaught) {
  ServerHost host({.program = kServer, .arguments = {"", "overflow"}});
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("SIGSEGV"));
}

}  // namespace
}  // namespace ccr::testing
