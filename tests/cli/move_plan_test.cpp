#include "cli/move_plan.h"

#include "tests/control/mock_host.h"

namespace ccr::testing {
namespace {

using cli::Placement;
using protocol::Role;
using ::testing::HasSubstr;

const protocol::Spec kSpec{.name = "book", .heap_bytes = kGiB, .image_bytes = kGiB};
const Placement kStart{"a", "b", "c"};

std::vector<directory::HostInfo> hosts_named(std::string_view letters) {
  std::vector<directory::HostInfo> hosts;
  for (const char letter : letters) hosts.push_back(roomy_host({letter}));
  return hosts;
}

// It plans again after each move, as the command does.
void expect_to_reach(const Placement& wanted) {
  Placement now = kStart;
  for (int moves = 0; !now.satisfies(wanted); ++moves) {
    ASSERT_LT(moves, 7);
    const control::Move move = must(cli::plan_moves(kSpec, now, wanted, hosts_named("abcd"))).at(0);
    if (move.role == Role::kPrimary) {
      ASSERT_EQ(move.target, now.standby);
      std::swap(now.primary, now.standby);
    } else {
      ASSERT_FALSE(now.has(move.target));
      now[move.role] = move.target;
    }
  }
}

TEST(MovePlan, FourHostsReachEveryPlacement) {
  const std::array<std::string, 5> names{"", "a", "b", "c", "d"};
  for (size_t index = 0; index < 125; ++index) {
    const std::array all{names[index % 5], names[index / 5 % 5], names[index / 25]};
    const auto is_repeated = [&](const std::string& name) {
      return !name.empty() && std::ranges::count(all, name) > 1;
    };
    SCOPED_TRACE(fmt::to_string(fmt::join(all, ",")));
    if (std::ranges::none_of(all, is_repeated)) expect_to_reach({all[0], all[1], all[2]});
  }
}

TEST(MovePlan, WhatCannotBeReachedIsRefusedBeforeAnyMove) {
  std::vector<directory::HostInfo> hosts = hosts_named("abc");
  const auto plan = [&](const Placement& wanted) { return cli::plan_moves(kSpec, kStart, wanted, hosts); };
  EXPECT_THAT(error_of(plan({"b", "c", "a"})), HasSubstr("its witness must first leave c"));
  EXPECT_THAT(error_of(plan({"b", "x"})), HasSubstr("x: no such host"));
  hosts[0].memory_used = hosts[1].memory_used = hosts[0].memory_capacity;
  EXPECT_EQ(must(plan({"b", "a"})).size(), 1);
  hosts[1].roles = {Role::kStandby};
  EXPECT_THAT(error_of(plan({"b"})), HasSubstr("b: no primary role"));
}

}  // namespace
}  // namespace ccr::testing
