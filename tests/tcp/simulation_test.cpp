// Random peers, faults and networks, and then a time of healing. CCR_TCP_SEEDS=FIRST:END runs other seeds.
#include <gtest/gtest.h>

#include "tests/tcp/world.h"

namespace ccr::protocol::tcp {
namespace {

template <typename T>
T one_of(World& world, std::initializer_list<T> values) {
  return values.begin()[world.random(values.size())];
}

void add_peer(World& world) {
  ModelPeer::Habits habits{.total = one_of<uint64_t>(world, {0, 1, kShortBytes, 5000, 5000, 20'000, 60'000}),
                           .message = one_of<size_t>(world, {100, 1000, 30'000}),
                           .interval = 1ms * one_of(world, {0, 2, 20})};
  if (world.random(12) == 0) habits = {.total = 3 * kWindow, .message = kWindow};
  if (world.random(5) == 0) habits.reads_from = world.now() + 1ms * world.random(3000);
  if (world.random(3) == 0) habits.shuts_down_from = world.now() + 1ms * world.random(2000);
  habits.traits = {.mss = one_of<uint16_t>(world, {536, 1460, 9000}),
                   .scale = one_of<std::optional<uint8_t>>(world, {std::nullopt, 0, 2, 7}),
                   .receive_buffer = one_of<size_t>(world, {8000, 60'000, 300'000}),
                   .delays_acks = world.random(2) == 0};
  if (world.random(6) == 0) return void(world.await_dial(habits));
  const auto port = static_cast<uint16_t>(kEchoPort + world.random(kClosedPort - kEchoPort + 1));
  habits.traits.keeps_alive = port == kResetPort;  // its reset may be lost
  world.connect(port, habits);
}

Result<> run_seed(uint64_t seed, uint64_t standing_bytes) {
  World world(seed);
  world.conditions = {.loss_percent = one_of(world, {0, 0, 1, 8}),
                      .late_percent = one_of(world, {0, 2, 10}),
                      .astray_percent = 20,
                      .longest_commit = 1ms * one_of(world, {1, 10, 40}),
                      .most_connections = 80,
                      .gathers = standing_bytes == 0 && seed % 3 == 0,
                      .standing_bytes = standing_bytes};
  const bool is_flooded = world.random(5) == 0;
  for (int i = 0; i < 40; ++i) {
    if (world.random(3) == 0) add_peer(world);
    if (world.random(8) == 0)
      world.fail_over(static_cast<World::Fault>(world.random(4)), 1ms * one_of(world, {1, 15, 120, 1500}));
    if (world.random(60) == 0) world.stall_commits(1ms * world.random(2500));
    if (world.random(10) == 0) world.set_asleep(world.random(2) == 0);
    for (int syn = 0; is_flooded && syn < 3; ++syn) {
      const Tuple tuple{Ip::parse("10.9.9.9").value(), static_cast<uint16_t>(1 + 3 * i + syn), kEchoPort};
      world.send_from_nowhere(
          {tuple, {.seq = static_cast<uint32_t>(world.random(UINT32_MAX)), .flags = kSyn}});
    }
    world.run_for(1ms * one_of(world, {1, 5, 30, 200}));
  }
  world.run_for(1s);
  world.conditions.loss_percent = world.conditions.late_percent = 0;
  return world.finish();
}

using Simulation = testing::TestWithParam<int>;
constexpr int kShares = 4;
INSTANTIATE_TEST_SUITE_P(Shares, Simulation, testing::Range(0, kShares));

TEST_P(Simulation, NothingLeavesBeforeItsCommitAndEveryByteArrivesOnce) {
  uint64_t first = 0;
  uint64_t end = 1000;
  if (const char* seeds = std::getenv("CCR_TCP_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%lu:%lu", &first, &end), 2);
  }
  for (uint64_t seed = first + GetParam(); seed < end; seed += kShares) {
    for (const uint64_t standing_bytes : {kStandingBytes, uint64_t{0}}) {
      const Result<> verdict = run_seed(seed, standing_bytes);
      ASSERT_TRUE(verdict) << "seed " << seed << " failed, with standing windows of " << standing_bytes
                           << ", " << verdict.error().message;
    }
  }
}

}  // namespace
}  // namespace ccr::protocol::tcp
