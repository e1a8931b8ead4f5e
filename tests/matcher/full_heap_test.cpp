// When memory is short, new orders are refused and all else works.
#include <fmt/format.h>

#include <list>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

std::string buy(size_t name, size_t symbol = 0, size_t price = 5) {
  return fmt::format("35=D|11=r{}|55=S{}|54=1|38=10|40=2|44={}", name, symbol, price);
}

std::string cancel(size_t name) { return fmt::format("35=F|11=x|41=r{}|55=S0|54=1", name); }

class FullHeap : public ::testing::Test {
 protected:
  FullHeap() { runaway.log_on("108=0"); }

  // Returns how many orders the runaway has.
  size_t fill_heap(size_t chunks) {
    chunks_left = chunks;
    size_t accepted = 0;
    while (has_fields(runaway.request(buy(accepted)).at(0), "150=0")) ++accepted;
    for (size_t more = accepted, number = 0; more > matcher::Market::kOrdinaryCount; ++number) {
      Trader next(venue, fmt::format("RUNAWAY{}", number));  // it takes what the last had to leave
      next.log_on("108=0");
      for (more = 0; has_fields(next.request(buy(more)).at(0), "150=0");) ++more;
      next.disconnect();
    }
    return accepted;
  }

  Venue venue;
  Trader runaway{venue, "RUNAWAY"};
};

TEST_F(FullHeap, EveryTraderWithAnOrderCanLogOnAndCancel) {
  std::list<Trader> traders;
  for (int number = 0; number < 1000; ++number) {
    Trader& trader = traders.emplace_back(venue, fmt::format("T{}", number));
    trader.log_on();
    trader.request(buy(0));
    trader.disconnect();
  }
  fill_heap(40);
  for (Trader& trader : traders) {
    trader.reconnect();
    ASSERT_THAT(trader.log_on(), Are("35=A"));
    ASSERT_THAT(trader.request(cancel(0)), Are("150=4"));
  }
  EXPECT_THAT(Trader(venue, "NEW").log_on(), Are("35=A"));
}

TEST_F(FullHeap, ConnectionsThatHaveClosedLeaveTheReserveWhole) {
  fill_heap(2);
  std::list<Trader> idle;
  while (!idle.emplace_back(venue, "IDLE").closed()) continue;
  for (Trader& trader : idle) trader.disconnect();
  chunks_left += 1;  // which orders get only once the reserve is whole
  EXPECT_THAT(runaway.request(buy(1'000'000)), Are("150=0"));
}

TEST_F(FullHeap, WhatCanceledOrdersHeldServesEveryKindOfOrder) {
  const size_t accepted = fill_heap(10);
  for (size_t order = 0; order < accepted; ++order) runaway.request(cancel(order));
  Trader other(venue, "OTHER");
  other.log_on();
  for (size_t symbol = 0; symbol < 1000; ++symbol) {
    ASSERT_THAT(other.request(fmt::format("50=desk|{}|1=A{}", buy(symbol, symbol), symbol)), Are("150=0"));
    ASSERT_THAT(other.request(buy(1000 + symbol, 0, 10 + symbol)), Are("150=0"));
  }
  EXPECT_THAT(other.request("35=D|11=s|55=S0|54=2|38=15|40=1"),
              Are("150=0", "31=1009", "11=r1999", "31=1008", "11=r1998"));
}

// The first book has pages for its levels, and most others came when only slots were left.
TEST_F(FullHeap, AnUpgradeNeedsNoMoreOfIt) {
  for (size_t price = 10; price < 200; ++price) runaway.request(buy(1'000'000 + price, 0, price));
  fill_heap(10);
  for (size_t order = 0; order < 3010; ++order) runaway.request(cancel(order));
  for (size_t symbol = 0; symbol < 1000; ++symbol)
    ASSERT_THAT(runaway.request(buy(2'000'000 + symbol, symbol)), Are("150=0"));
  const auto count_logons = [&] {
    std::list<Trader> traders;
    while (!traders.emplace_back(venue, fmt::format("T{}", traders.size())).closed() &&
           traders.back().log_on("108=0|141=Y").size() == 1) {
    }
    for (Trader& trader : traders) trader.disconnect();
    return traders.size();
  };
  const size_t before = count_logons();
  venue.upgrade();
  EXPECT_GE(count_logons(), before);
  EXPECT_THAT(Trader(venue, "LAST").log_on(), Are("35=A"));
  EXPECT_THAT(runaway.request("35=H|11=r2000999|55=S999|54=1"), Are("150=I|39=0"));
}

TEST_F(FullHeap, AnUpgradeGivesTheIndexesOnlyTheRoomThatTheyHad) {
  constexpr size_t kBytes = 4096;
  const auto enter = [&](size_t name) { return runaway.request(fmt::format("{}|1=A{}", buy(name), name)); };
  malloc_limit = kBytes;
  for (size_t name = 0; name < 3000; ++name) ASSERT_THAT(enter(name), Are("150=0"));
  malloc_limit = SIZE_MAX;
  largest_malloc = 0;
  venue.upgrade();
  EXPECT_EQ(largest_malloc, kBytes);
  EXPECT_THAT(enter(3000), Are("150=0"));
  EXPECT_GT(largest_malloc, kBytes);
  for (size_t name = 0; name <= 3000; ++name) ASSERT_THAT(runaway.request(cancel(name)), Are("150=4"));
}

TEST_F(FullHeap, AnOrderIsRefusedWholeIfItsFillsCouldNotBeKept) {
  fill_heap(2);
  for (size_t order = 0; order < 20; ++order) runaway.request(cancel(order));
  EXPECT_THAT(runaway.request("35=D|11=s|55=S0|54=2|38=1000|40=1"), Are("150=8|58=Out of memory"));
  EXPECT_THAT(runaway.request("35=D|11=s|55=S0|54=2|38=10|40=1"), Are("150=0", "150=F", "150=F|11=r20"));
}

TEST_F(FullHeap, AnOrderCanBeMadeSmaller) {
  fill_heap(2);
  EXPECT_THAT(runaway.request("35=G|11=less|41=r7|55=S0|54=1|38=5|40=2|44=5"), Are("150=5"));
  runaway.request(cancel(8));
  EXPECT_THAT(runaway.request("97=Y|" + buy(7)), Are("35=j"));
}

TEST_F(FullHeap, APossibleResendIsNotEnteredAgain) {
  fill_heap(2);
  for (size_t order = 0; order < 10; ++order) runaway.request(cancel(order));
  Trader trader(venue, "A");
  trader.log_on();
  EXPECT_THAT(trader.request(buy(1) + "|59=3"), Are("150=0", "150=4"));
  for (size_t order = 0; order < 20; ++order) runaway.request(buy(order + 100'000) + "|59=3");
  EXPECT_THAT(trader.request("97=Y|" + buy(1)), Are("35=j"));
}

TEST_F(FullHeap, ARefusedOrderLeavesItsDoneNamesakeKnown) {
  runaway.request("35=D|11=a|55=S0|54=1|38=1|40=2|44=5");
  runaway.request("35=D|11=b|55=S0|54=2|38=1|40=1");
  fill_heap(2);
  EXPECT_THAT(runaway.request("50=desk|35=D|11=a|55=S0|54=1|38=1|40=2|44=5"), Are("150=8"));
  EXPECT_THAT(runaway.request("35=H|11=a|55=S0|54=1"), Are("150=I|39=2"));
}

TEST_F(FullHeap, AResendDrawsOnTheReserve) {
  const size_t accepted = fill_heap(2);
  const std::string requests = runaway.encode("35=2|7=2|16=0");
  const std::string behind = runaway.encode("35=1|112=last");
  Replies replies;
  for (const std::string* input : {&requests, &behind}) {
    failing_news = 2;
    std::ranges::move(runaway.send_bytes(*input), std::back_inserter(replies));
  }
  EXPECT_EQ(runaway.and_the_rest(replies).size(), accepted + 2);
}

}  // namespace
}  // namespace ccr::testing
