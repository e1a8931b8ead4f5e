// Where fork differs from Linux's. LikeLinux has the rest.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(Fork, WhatAChildCannotHaveIsRefusedAndTold) {
  ServerHost host;
  EXPECT_EQ(host.play("fork_refusals"),
            fmt::format("child = EAGAIN\nexit {}\nchild = ENOSYS\nchild = ENOMEM\nexit 0\n", ENOSYS));
  EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr("one child at a time"), HasSubstr("socket in a child"),
                                           HasSubstr("clone in a child"), HasSubstr("shared mapping"),
                                           HasSubstr("ccr resize")));
}

TEST(Fork, AChildThatDoesNotRepeatItselfIsKilled) {
  ServerHost host;
  EXPECT_EQ(host.play("unrepeatable_child"), "KILL\n");
  EXPECT_THAT(host.refusals(), ElementsAre(HasSubstr("did not repeat itself")));
}

TEST(Fork, TheChildGivesWayWhenTheHeapIsFull) {
  ServerHost host({kServer, 96 * kMiB});
  host.tell("outgrown_snapshot\n");
  host.run_until([&] { return host.received[TestHost::kClient] == "waiting\n"; });
  host.close_epoch();
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("nearly full")));
  EXPECT_EQ(host.await_notes(TestHost::kClient), "KILL\nstd::ranges::count(words, 2) = 1048576\n");
}

TEST(Fork, AChildMayReadMoreThanTheHeapHolds) {
  EXPECT_EQ(ServerHost({kServer, 64 * kMiB}).play("child_that_reads_much"), "status = 0\n");
}

TEST(Fork, AChildOutlivesItsParentsCrash) {
  ServerHost host;
  EXPECT_EQ(host.ask("waiting_child\n"), "waiting\n");
  host.push(EventKind::kOpen, 2);
  host.push(EventKind::kData, 2, "abort\n");
  host.run_until_crash();
  while (!host.guest().stopped()) ::sched_yield();
  host.drain();
  ASSERT_TRUE(host.guest().roll_back());
  host.restart();
  EXPECT_EQ(host.play(""), "exit 7\n");
}

// A child that has been killed may still be copying. A thread of the test stands in for it.
TEST(Fork, PagesStayTrackedThoughAnotherProcessReadsThemAsTheyAreFreed) {
  ServerHost host({kServer, 64 * kMiB});
  const std::jthread reader([&image = host.image()](const std::stop_token& stop) {
    for (PageNumber page = 0; !stop.stop_requested(); page = (page + 97) % image.page_count()) {
      ::madvise(image.page(page), kPageSize, MADV_POPULATE_READ);
    }
  });
  for (int round = 0; round < 20; ++round) {
    host.play("refill");
    host.guest().set_pacing({.paused = true});
    host.close_epoch();
    ASSERT_THAT(host.differences(), ::testing::IsEmpty());
    host.guest().set_pacing({});
  }
}

int child_of(int process) {
  int child = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/children", process)) >> child;
  return child;
}

TEST(Fork, AChildIsInTheSandboxAndALostSpawnerRestartsTheGuest) {
  ServerHost host;
  EXPECT_EQ(host.ask("waiting_child\n"), "waiting\n");
  const int spawner = child_of(host.guest().pid());
  ASSERT_GT(spawner, 0);
  const auto filters_of = [](int process) {
    std::ifstream status(fmt::format("/proc/{}/status", process));
    std::string line;
    while (std::getline(status, line) && !line.starts_with("Seccomp_filters")) continue;
    return line;
  };
  ASSERT_NE(filters_of(host.guest().pid()), "");
  host.run_until([&] { return filters_of(child_of(spawner)) == filters_of(host.guest().pid()); });

  ::kill(spawner, SIGKILL);
  while (child_of(spawner) != 0) ::sched_yield();  // not run_until, since the guest may notice first
  host.tell("\n");
  EXPECT_THAT(host.run_until_crash().reason, HasSubstr("starts its children"));
}

TEST(Fork, ADaemonIsToldToStayInTheForeground) {
  ServerHost starting({.program = kServer, .arguments = {"", "daemon"}});
  starting.run_until_crash();
  EXPECT_THAT(starting.refusals(), ElementsAre(HasSubstr("foreground")));

  ServerHost started;
  started.tell("daemon\n");
  EXPECT_THAT(started.run_until_crash().reason, HasSubstr("would have ended unasked"));
  EXPECT_THAT(started.refusals(), ElementsAre(HasSubstr("foreground")));
}

}  // namespace
}  // namespace ccr::testing
