#include "copy/host_stops.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

const Time kStart(100s);

TEST(HostStops, OneLongStopOrManyShortOnesProveNothing) {
  HostStops stops;
  stops.on_run(kStart, kStart + 10s);
  for (Time now = kStart + 10s; now < kStart + 20s; now += 300ms) {
    EXPECT_FALSE(stops.keeps_stopping(now));
    stops.on_run(now, now + 300ms);
  }
  stops.on_run(kStart + 21s, kStart + 22s);
  EXPECT_FALSE(stops.keeps_stopping(kStart + 22s));
}

TEST(HostStops, ASecondLongStopCountsForSeconds) {
  HostStops stops;
  stops.on_run(kStart, kStart + 400ms);
  stops.on_run(kStart + 2s, kStart + 2400ms);
  EXPECT_TRUE(stops.keeps_stopping(kStart + 5s));
  EXPECT_FALSE(stops.keeps_stopping(kStart + 6s));
}

}  // namespace
}  // namespace ccr::copy
