#include "host/steal.h"

#include <gtest/gtest.h>

namespace ccr::host {
namespace {

class StealTest : public testing::Test {
 protected:
  StealTest() { run(1s, 0); }

  // Both are in percent of all four cores.
  void run(Duration time, double stolen, double idle = 0) {
    for (const Time end = now_ + time; now_ < end;) {
      total_ = {4, total_.all + 400, total_.idle + 4 * idle, total_.stolen + 4 * stolen};
      steal.measure(now_ += 1s, total_);
    }
  }

  Steal steal;

 private:
  Time now_{1000s};
  CoreTicks total_{.all = 600'000, .stolen = 500'000};  // long ago
};

TEST_F(StealTest, ALittleIsHarmless) {
  run(10min, 1);
  run(1s, 6);
  EXPECT_FALSE(steal.is_heavy());
}

TEST_F(StealTest, MoreShowsInSecondsAndIsForgottenWithinAMinute) {
  run(3s, 4);
  EXPECT_TRUE(steal.is_heavy());
  run(10min, 20);
  run(30s, 0);
  EXPECT_TRUE(steal.is_heavy());
  run(30s, 0);
  EXPECT_FALSE(steal.is_heavy());
}

TEST_F(StealTest, AFileThatCannotBeReadChangesNothing) {
  run(5s, 10);
  steal.measure(Time(2000s), {});
  EXPECT_TRUE(steal.is_heavy());
}

TEST_F(StealTest, IdleCoresDoNotHideWhatBusyOnesLose) {
  run(20s, 20, 50);
  EXPECT_NEAR(steal.lately().idle, 2, 0.01);
  EXPECT_NEAR(steal.lately().stolen_share, 0.4, 0.01);
  run(20s, 0.5, 99);
  EXPECT_NEAR(steal.lately().stolen_share, 0.02, 0.01);
}

TEST(CoreTicks, AreThoseOfTheUsableCores) {
  const CoreTicks ticks = read_core_ticks();
  EXPECT_EQ(ticks.cores, count_usable_cores());
  EXPECT_GT(ticks.all, ticks.idle + ticks.stolen);
}

}  // namespace
}  // namespace ccr::host
