// Seeded trading by engines whose connections break, on a small history and a heap that fills. Each engine
// follows FIX, and must end up with every fill of every order, and with no order twice.
#include <fmt/format.h>

#include <deque>
#include <random>

#include "tests/matcher/engine.h"

namespace ccr::testing {
namespace {

void act(Engine& engine, std::mt19937_64& random) {
  std::vector<std::string>& orders = engine.firm.orders;
  const size_t name = orders.size();
  const size_t earlier = name - 1 - random() % std::clamp<size_t>(name, 1, 300);
  const uint64_t choice = name == 0 ? 9 : random() % 10;
  if (choice == 0) return engine.request(fmt::format("97=Y|{}|35=D|11={}", orders[earlier], earlier));
  if (choice == 1) {
    orders.push_back(orders[earlier]);
    return engine.request(fmt::format("{}|35=G|11={}|41={}", orders[name], name, earlier));
  }
  if (choice == 2) {
    return engine.request(fmt::format("35=F|11=x|41={}|55=S0|54={}", earlier, 1 + random() % 2));
  }
  const std::string route = random() % 4 == 0 ? "50=" + std::string(1 + random() % 250, 'd') + "|" : "";
  const uint64_t side = 1 + random() % 2;
  const std::array<uint64_t, 3> draws{random() % 500, 1 + random() % 9, 100 + 100 * side + random() % 300};
  orders.push_back(
      fmt::format("{}1=A{}|55=S0|54={}|38={}|40=2|44={}", route, draws[0], side, draws[1], draws[2]));
  engine.request(fmt::format("{}|35=D|11={}", orders[name], name));
}

void trade_through_outages(uint64_t seed, bool heap_is_small) {
  SCOPED_TRACE(seed);
  std::mt19937_64 random(seed);
  Venue venue({.history_bytes = 64 << 10});
  std::deque<Firm> firms;
  std::deque<Engine> engines;
  while (engines.size() < 4)
    engines.emplace_back(venue, firms.emplace_back(fmt::format("T{}", engines.size()))).log_on(false);
  if (heap_is_small) chunks_left = 3;

  for (int step = 1; step <= 12'000; ++step) {
    Engine& engine = engines[random() % engines.size()];
    if (!engine.is_up) {
      if (random() % 100 == 0) engine.log_on(random() % 3 == 0);
    } else if (random() % 200 == 0) {
      engine.drop();
    } else if (random() % 2000 == 0) {
      engine.log_out();
    } else {
      act(engine, random);
      engine.read(random() % 12);
    }
    venue.run_for(1ms);
    if (!heap_is_small && step % 997 == 0) venue.upgrade();
  }

  for (int round = 0; round < 300; ++round) {
    for (Engine& engine : engines) engine.is_up ? engine.read(SIZE_MAX) : engine.log_on(false);
    venue.run_for(200ms);
  }
  int64_t net_shares = 0;
  size_t refusals = 0;
  for (const Engine& engine : engines) {
    EXPECT_GT(engine.firm.fills.size(), 200);
    EXPECT_EQ(engine.session_faults, 0);
    net_shares += engine.firm.net_shares();
    refusals += engine.firm.refusals;
  }
  EXPECT_EQ(net_shares, 0);
  EXPECT_EQ(refusals > 0, heap_is_small);
}

TEST(Outages, LoseNoFillAndRepeatNoOrder) {
  for (uint64_t seed = 0; seed < 6; ++seed) trade_through_outages(seed, seed % 2 == 1);
}

// A firm with a main engine and a spare one, each with numbers of its own.
struct Desk {
  Desk(Venue& venue, const std::string& name) : firm(name), engines{{{venue, firm}, {venue, firm}}} {
    engine().log_on(false);
  }
  Engine& engine() { return engines[in_use]; }

  Firm firm;
  std::array<Engine, 2> engines;
  size_t in_use = 0;
  int late_until = 0;  // the step before which it reads nothing
};

void come_back(Desk& desk, std::mt19937_64& random) {
  if (random() % 3 == 0) desk.in_use = 1 - desk.in_use;
  random() % 3 == 0 ? desk.engine().log_on(true) : desk.engine().insist();
}

void misbehave(Desk& desk, int step, std::mt19937_64& random) {
  Engine& engine = desk.engine();
  switch (random() % 400) {
    case 0:
      return engine.drop();
    case 1:
      return engine.log_out();
    case 2:
      engine.is_cut_off = true;
      return;
    case 3:
      return engine.start_numbers_again();
    case 4:
    case 5:
      desk.late_until = step + static_cast<int>(random() % 1500);
      return;
    default:
      act(engine, random);
  }
  if (step >= desk.late_until) engine.read(random() % 20 == 0 ? 3000 : random() % 12);
  if (engine.is_cut_off && random() % 50 == 0) engine.drop();
}

// The first two firms get more fills than one receipt is asked for, and the second runs far ahead of its
// reading.
void build_a_backlog(Venue& venue, std::deque<Desk>& desks) {
  desks[0].engine().request("35=D|11=offer|55=S1|54=2|38=100000|40=2|44=20");
  for (int order = 0; order < 10'000; ++order)
    desks[1].engine().request(fmt::format("35=D|11=take{}|55=S1|54=1|38=1|40=1", order));
  venue.run_for(1500ms);
  for (int count = 0; count < 70'000; ++count) desks[1].engine().send("35=0");
  venue.run_for(300ms);
}

void trade_with_unruly_engines(uint64_t seed) {
  SCOPED_TRACE(seed);
  std::mt19937_64 random(seed);
  Venue venue({.history_bytes = 64 << 10, .reset_at = 8h + 4min});
  std::deque<Desk> desks;
  while (desks.size() < 3) desks.emplace_back(venue, fmt::format("T{}", desks.size()));
  if (seed % 8 == 0) build_a_backlog(venue, desks);
  const bool heap_is_small = seed % 8 == 1;
  if (heap_is_small) chunks_left = 1;

  for (int step = 1; step <= 6000; ++step) {
    Desk& desk = desks[random() % desks.size()];
    if (desk.engine().is_up) {
      misbehave(desk, step, random);
    } else if (random() % 30 == 0) {
      come_back(desk, random);
    }
    venue.run_for(3ms);
    if (random() % 3000 == 0) venue.stall_for(3min);  // what is unread becomes too old
    if (!heap_is_small && step % 997 == 0) venue.upgrade();
  }

  // No reset comes to their help now.
  for (int round = 0; round < 100; ++round) {
    for (Desk& desk : desks) {
      if (desk.engine().is_cut_off) desk.engine().drop();
      desk.engine().is_up ? desk.engine().read(SIZE_MAX) : desk.engine().insist();
    }
    venue.run_for(200ms);
  }
  int64_t net_shares = 0;
  for (Desk& desk : desks) {
    EXPECT_GT(desk.firm.fills.size(), heap_is_small ? 10 : 100);
    net_shares += desk.firm.net_shares();
    EXPECT_EQ(desk.firm.fills.size(), desk.firm.fills_on_the_wire.size());
    desk.firm.fills_on_the_wire.clear();
    desk.engine().log_on(true);
    venue.run_for(100ms);
    desk.engine().read(SIZE_MAX);
    EXPECT_EQ(desk.firm.fills_on_the_wire.size(), 0) << "are still kept";
  }
  EXPECT_EQ(net_shares, 0);
}

// The matcher lets go of no fill that its firm has not booked, and in the end of every other.
TEST(Outages, AFillGoesOnlyOnceItHasBeenRead) {
  for (uint64_t seed = 0; seed < 16; ++seed) trade_with_unruly_engines(seed);
}

}  // namespace
}  // namespace ccr::testing
