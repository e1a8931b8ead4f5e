#include "bench/load/cadence.h"

#include <gtest/gtest.h>

namespace ccr::load {
namespace {

Settings for_servers(size_t count) { return {.ports = std::vector<uint16_t>(count)}; }

TEST(Cadence, SpinsOnlyWithCoresToSpare) {
  EXPECT_TRUE(Cadence(for_servers(4), 32).spins());
  EXPECT_TRUE(Cadence(for_servers(6), 32).spins());
  EXPECT_FALSE(Cadence(for_servers(7), 32).spins());
  EXPECT_FALSE(Cadence(for_servers(10), 32).spins());
  EXPECT_FALSE(Cadence(for_servers(20), 32).spins());
  EXPECT_FALSE(Cadence(for_servers(1), 2).spins());
}

TEST(Cadence, DoesAsItIsTold) {
  Settings settings = for_servers(20);
  settings.spin = true;
  settings.threads = 3;
  EXPECT_TRUE(Cadence(settings, 2).spins());
  EXPECT_EQ(Cadence(settings, 2).threads(), 3);
}

TEST(Cadence, StretchesItsIntervalOnlyDuringABurst) {
  Settings settings = for_servers(20);
  settings.burst_at_seconds = {2, 7};
  const Cadence cadence(settings, 32);
  for (const Duration steady : {-1000ms, 1999ms, 2201ms, 7201ms}) EXPECT_EQ(cadence.interval(steady), 200us);
  for (const Duration burst : {2000ms, 2199ms, 7100ms}) EXPECT_EQ(cadence.interval(burst), 800us);
}

TEST(Cadence, AClosedLoopWaitsOnItsSockets) {
  Settings settings = for_servers(1);
  settings.closed_loop = 100;
  EXPECT_FALSE(Cadence(settings, 32).spins());
  EXPECT_EQ(Cadence(settings, 32).interval(1s), 0ns);
}

}  // namespace
}  // namespace ccr::load
