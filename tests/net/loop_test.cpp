#include <sys/eventfd.h>

#include <thread>

#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

TEST(Loop, RunsTasksFromAnotherThreadInOrder) {
  constexpr int kTasks = 20'000;
  Loop loop;
  int next = 0;
  const std::jthread poster([&] {
    for (int i = 0; i < kTasks; ++i) {
      loop.mailbox().post([&next, number = std::make_unique<int>(i)] { EXPECT_EQ(*number, next++); });
    }
  });
  while (next < kTasks) loop.run_once(Time::max());
}

TEST(Loop, MailboxOutlivesItAndFreesTasks) {
  const auto held = std::make_shared<int>();
  Mailbox mailbox;
  {
    const Loop loop;
    mailbox = loop.mailbox();
    EXPECT_TRUE(mailbox.post([held] {}));
  }
  EXPECT_FALSE(mailbox.post([held] {}));
  EXPECT_EQ(held.use_count(), 1);
}

TEST(Loop, AWatchDroppedByACallbackDoesNotRun) {
  Loop loop;
  const Fd first(::eventfd(1, EFD_CLOEXEC));
  const Fd second(::eventfd(1, EFD_CLOEXEC));
  std::vector<Watch> watches;
  int calls = 0;
  for (const int fd : {first.get(), second.get()}) {
    watches.push_back(loop.watch(fd, EPOLLIN, [&](uint32_t) {
      watches.clear();
      ++calls;
    }));
  }
  loop.run_once(Time::max());
  loop.run_once(Time::min());
  EXPECT_EQ(calls, 1);
}

TEST(Loop, TimersRunInOrderUnlessDropped) {
  Loop loop;
  std::string order;
  const Time start = Clock::now();
  const Timer last = loop.at(start + 3ms, [&] { order += 'c'; });
  Timer dropped = loop.at(start + 2ms, [&] { order += 'b'; });
  Timer first = loop.at(start + 1ms, [&] {
    dropped = {};
    first = {};
    order += 'a';
  });
  while (!order.ends_with('c')) loop.run_once(Time::max());
  EXPECT_EQ(order, "ac");
  EXPECT_GE(Clock::now(), start + 3ms);
}

}  // namespace
}  // namespace ccr::net::test
