#include "host/steal.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

namespace ccr::host {
namespace {

class StealTest : public testing::Test {
 protected:
  StealTest() { run(1s, 0); }

  void run(Duration time, int percent) {
    for (const Time end = now_ + time; now_ < end;) {
      stolen_ += percent;
      worked_ += 100 - percent;
      std::istringstream text(fmt::format("cpu  {} 0 7 900 0 0 3 {} 55 0\ncpu0 1 2 3\n", worked_, stolen_));
      steal.measure(text, now_ += 1s);
    }
  }

  Steal steal;

 private:
  Time now_{1000s};
  int stolen_ = 500'000;  // long ago
  int worked_ = 0;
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
  std::istringstream text("cpu 1 2");
  steal.measure(text, Time(2000s));
  EXPECT_TRUE(steal.is_heavy());
}

}  // namespace
}  // namespace ccr::host
