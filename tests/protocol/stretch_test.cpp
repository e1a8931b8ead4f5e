#include "protocol/replication/stretch.h"

#include <gmock/gmock.h>

#include "protocol/recovery/chain.h"

namespace ccr::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Stretch stretch(Mark after, Mark last) { return {.after = after, .last = last}; }

// Entries 11 to 20, of term 1.
History held() { return {{{1, 10}}, 20}; }

TEST(Chain, BeginsWhereTheLogEnds) {
  for (const Index after : {0, 10, 15, 20})
    EXPECT_THAT(furthest_chain(held(), {stretch({1, after}, {1, 30})}),
                ElementsAre(stretch({1, 20}, {1, 30})));
}

TEST(Chain, IsEmptyUnlessItGoesFurtherWithoutAGap) {
  EXPECT_THAT(furthest_chain(held(), {}), IsEmpty());
  EXPECT_THAT(furthest_chain(held(), {stretch({1, 12}, {1, 20})}), IsEmpty());
  EXPECT_THAT(furthest_chain(held(), {stretch({1, 21}, {1, 30})}), IsEmpty());
  EXPECT_THAT(furthest_chain(held(), {stretch({2, 15}, {2, 30})}), IsEmpty());
  EXPECT_THAT(furthest_chain(held(), {stretch({1, 5}, {2, 30})}), IsEmpty());  // it parted before the base
}

TEST(Chain, LeavesEntriesThatALaterTermDropped) {
  EXPECT_THAT(furthest_chain(held(), {stretch({1, 15}, {2, 16})}), ElementsAre(stretch({1, 15}, {2, 16})));
  EXPECT_THAT(furthest_chain(held(), {stretch({3, 27}, {3, 40}), stretch({1, 25}, {3, 28}),
                                      stretch({1, 26}, {2, 90}), stretch({1, 18}, {1, 50})}),
              ElementsAre(stretch({1, 20}, {1, 25}), stretch({1, 25}, {3, 27}), stretch({3, 27}, {3, 40})));
}

TEST(Chain, PartsFromNoEntryThatTheWitnessMustKeep) {
  Log log({.term = 1, .index = 10});
  while (log.last().index < 20) log.append(Entry::after(log.last(), 1, true, {}, {}));
  const std::vector<Stretch> all{stretch({1, 15}, {2, 30}), stretch({1, 12}, {1, 25})};
  EXPECT_THAT(recovery::find_chain(log, 15, all).stretches, ElementsAre(all[0]));
  EXPECT_THAT(recovery::find_chain(log, 16, all).stretches, ElementsAre(stretch({1, 20}, {1, 25})));
}

TEST(Chain, NeverTakesALogBackToAnEarlierTerm) {
  EXPECT_THAT(furthest_chain({{{1, 10}, {2, 15}}, 20}, {stretch({1, 12}, {1, 50})}), IsEmpty());
}

}  // namespace
}  // namespace ccr::protocol
