#include "base/priority.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <future>

namespace ccr {
namespace {

int niceness() { return ::getpriority(PRIO_PROCESS, 0); }

// On a thread of its own, which has the usual priority whatever the test was started with.
bool run_if_privileged(const auto& body) {
  const auto run = [&] {
    const sched_param none{};
    if (::setpriority(PRIO_PROCESS, 0, -3) != 0 || ::sched_setscheduler(0, SCHED_OTHER, &none) != 0)
      return false;
    ::setpriority(PRIO_PROCESS, 0, 0);
    body();
    return true;
  };
  return std::async(std::launch::async, run).get();
}

TEST(Boost, IsNotInheritedAndEnds) {
  const bool has_run = run_if_privileged([] {
    Boost boost;
    boost.set(3);
    EXPECT_EQ(niceness(), -3);
    EXPECT_EQ(std::async(std::launch::async, niceness).get(), 0);
    boost.set(0);
    EXPECT_EQ(niceness(), 0);
    Boost().set(2);
    EXPECT_EQ(niceness(), -2);
  });
  if (!has_run) GTEST_SKIP() << "it needs CAP_SYS_NICE";
}

TEST(Boost, LeavesAnOperatorsChoiceAlone) {
  const bool has_run = run_if_privileged([] {
    ::setpriority(PRIO_PROCESS, 0, 4);
    Boost().set(3);
    EXPECT_EQ(niceness(), 4);
  });
  if (!has_run) GTEST_SKIP() << "it needs CAP_SYS_NICE";
}

}  // namespace
}  // namespace ccr
