#include "host/chores.h"

#include <gtest/gtest.h>

#include "base/stop.h"

namespace ccr::host {
namespace {

class ChoresTest : public testing::Test {
 protected:
  static void await(const std::atomic<int>& count, int wanted) {
    while (count < wanted) std::this_thread::sleep_for(5ms);
  }

  copy::Workers workers_;
  Chores chores_{workers_};
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (sleep_unless_stopped(Chores::kTick, stop)) chores_.tick(Clock::now());
  }};
};

TEST_F(ChoresTest, AStepThatHangsDelaysNoOtherAndEndsWithItsHandle) {
  std::atomic<int> begun = 0;
  std::atomic<int> ended = 0;
  std::atomic<int> others = 0;
  Chores::Handle hanging = chores_.add({.step = [&](const std::stop_token& stop) {
    ++begun;
    sleep_unless_stopped(1h, stop);
    ++ended;
  }});
  const Chores::Handle other = chores_.add({.step = [&](const auto&) { ++others; }});
  await(begun, 1);
  await(others, others + 3);
  hanging.reset();
  EXPECT_EQ(ended, 1);
  await(others, others + 3);
  EXPECT_EQ(begun, 1);
}

TEST_F(ChoresTest, AStepRunsOnlyIfWantedAndRested) {
  std::atomic<bool> is_wanted = false;
  std::atomic<int> steps = 0;
  std::atomic<int> ticks = 0;
  const auto count = [&](const auto&) { ++steps; };
  const Chores::Handle clock =
      chores_.add({.step = [&](const auto&) { ++ticks; }, .thread = Chores::Thread::kNone});
  const Chores::Handle rare = chores_.add({1h, count});
  const Chores::Handle unwanted = chores_.add({.step = count, .is_wanted = [&] { return is_wanted.load(); }});
  await(steps, 1);
  await(ticks, ticks + 4);
  EXPECT_EQ(steps, 1);
  is_wanted = true;
  await(steps, 3);
}

}  // namespace
}  // namespace ccr::host
