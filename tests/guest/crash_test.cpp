#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using ::testing::HasSubstr;

struct Case {
  const char* command;
  const char* reason;
};

TEST(Crash, TheReasonAndTheInputAreNamed) {
  const Case cases[] = {
      {"write-file", "system call openat"},
      {"socket", "system call socket"},
      {"fork", "system call clone"},
      {"thread", "threads"},
      {"mmap", "system call mmap"},
      {"discard", "system call madvise"},
      {"unprotect", "system call mprotect"},
      {"exit 3", "called exit(3)"},
      {"_exit 4", "called exit(4)"},
      {"throw", "SIGABRT"},
      {"assert 2", "assertion `value == 1` at "},
      {"poke 16", "SIGSEGV (Segmentation fault) at address 0x10"},
      {"recurse", "SIGSEGV"},
      {"free-twice", "freed memory twice"},
  };
  for (const Case& test : cases) {
    SCOPED_TRACE(test.command);
    TestHost host;
    host.tell(test.command);
    const channel::Crash crash = host.run_until_crash();
    EXPECT_THAT(crash.reason, HasSubstr(test.reason));
    EXPECT_EQ(crash.event, EventKind::kData);
    EXPECT_EQ(crash.connection, TestHost::kClient);
    EXPECT_FALSE(crash.in_timer);
    EXPECT_TRUE(host.guest().roll_back());
  }
}

TEST(Crash, InATimer) {
  TestHost host;
  host.tell("after 0 exit 1");
  const channel::Crash crash = host.run_until_crash();
  EXPECT_TRUE(crash.in_timer);
  EXPECT_EQ(crash.event, std::nullopt);
}

TEST(Crash, AtTheStart) {
  TestHost host({.arguments = {"guest", "socket"}});
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("system call socket"));
  EXPECT_FALSE(host.guest().ready());
  EXPECT_FALSE(host.guest().roll_back());
}

TEST(Crash, ReadingAFileFailsAndIsLogged) {
  TestHost host;
  EXPECT_EQ(host.ask("read-file"), "-1");
  EXPECT_THAT(host.read_log(), HasSubstr("openat, because files cannot be replicated: /dev/null"));
}

TEST(Crash, PerrorIsNone) {
  TestHost host;
  EXPECT_EQ(host.ask("perror"), "done");
  EXPECT_THAT(host.read_log(), HasSubstr("config: Operation not permitted"));
}

TEST(Crash, AKillFromOutsideIsSeen) {
  TestHost host;
  ::kill(host.guest().pid(), SIGKILL);
  const channel::Crash crash = host.run_until_crash();
  EXPECT_THAT(crash.reason, HasSubstr("was killed"));
  EXPECT_EQ(crash.event, std::nullopt);
}

// Bug 16700: waitid takes a lock that every process of the machine shares.
TEST(Crash, ALookAtALiveGuestCallsNoWaitid) {
  TestHost host;
  std::atomic<bool> has_looked = false;
  std::jthread([&] {
    std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_waitid, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_THREAD),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{rules.size(), rules.data()};
    ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L), 0);
    ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    EXPECT_FALSE(host.guest().check(Clock::now() + 1s));
    has_looked = true;
  }).join();
  EXPECT_TRUE(has_looked);
}

TEST(Crash, AHungCallbackIsKilled) {
  TestHost host({.hang_limit = 1s});
  host.tell("hang");
  const channel::Crash crash = host.run_until_crash();
  EXPECT_THAT(crash.reason, HasSubstr("hung for more than 1 s"));
  EXPECT_EQ(crash.event, EventKind::kData);
  while (!host.guest().stopped()) ::sched_yield();
  EXPECT_TRUE(host.guest().roll_back());
}

TEST(Crash, AThrottledGuestIsNotHung) {
  TestHost host({.hang_limit = 1s});
  host.tell("send 9000000");
  for (const Time end = Clock::now() + 1500ms; Clock::now() < end; std::this_thread::sleep_for(5ms)) {
    ASSERT_FALSE(host.guest().check(Clock::now()));
  }
  host.settle();
  EXPECT_GT(host.guest().counters().blocked, 0ns);
}

TEST(Process, InheritsNothingAndStaysInTheGroup) {
  const Fd inheritable(::dup(STDERR_FILENO));
  ::setenv("CCR_TEST_SECRET", "hidden", 1);
  TestHost host;
  const Path folder = fmt::format("/proc/{}", host.guest().pid());
  std::vector<std::string> open;
  for (const auto& entry : std::filesystem::directory_iterator(folder / "fd"))
    open.push_back(entry.path().filename());
  EXPECT_THAT(open, ::testing::UnorderedElementsAre("0", "1", "2", "3", "4", "5"));
  EXPECT_EQ(std::filesystem::read_symlink(folder / "fd/5"), "anon_inode:[userfaultfd]");
  std::string environment;
  std::getline(std::ifstream(folder / "environ"), environment);
  EXPECT_THAT(environment, ::testing::Not(HasSubstr("hidden")));
  EXPECT_EQ(::getpgid(host.guest().pid()), ::getpgrp());
}

TEST(Process, DiesWithTheThreadThatMadeIt) {
  std::unique_ptr<TestHost> host;
  std::thread([&] { host = std::make_unique<TestHost>(); }).join();
  EXPECT_THAT(host->run_until_crash().reason, HasSubstr("was killed"));
}

TEST(Process, BadOptionsAreRefused) {
  const TestImage image(kBlockSize);
  const auto start = [&](const Path& program, uint64_t heap_bytes, const std::string& argument) {
    return channel::GuestProcess::start({program, image.fd(), heap_bytes}, {argument});
  };
  const Path probe = program_path("ccr-probe-guest");
  EXPECT_THAT(start(program_path("missing"), kMiB, "guest").error().message, HasSubstr("No such file"));
  EXPECT_THAT(start(probe, 0, "guest").error().message, HasSubstr("memory must be"));
  EXPECT_THAT(start(probe, kMiB, std::string(kMiB, 'x')).error().message, HasSubstr("arguments exceed"));

  const auto guest = must(start(probe, kMiB, "guest"));
  while (!guest->check(Clock::now())) ::sched_yield();
  EXPECT_THAT(guest->check(Clock::now())->reason, HasSubstr("image that does not fit"));
}

}  // namespace
}  // namespace ccr::testing
