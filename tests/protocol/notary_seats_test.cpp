// Which hosts get a workload's five seats (N5). Names begin with their rack, and those with an "s" take no
// primaries.
#include "protocol/record/notary_seats.h"

#include <gmock/gmock.h>

namespace ccr::protocol {
namespace {

using testing::UnorderedElementsAre;

std::vector<Site> sites(std::initializer_list<std::string> names) {
  std::vector<Site> all;
  for (const std::string& name : names) all.push_back({name, name.substr(0, 1), name.find('s') == name.npos});
  return all;
}

std::vector<std::string> seated(std::initializer_list<std::string> ranked) {
  std::vector<std::string> names;
  for (const Site& site : choose_seats(sites(ranked), "a")) names.push_back(site.host);
  return names;
}

TEST(NotarySeats, OfThreeRacksNoneHoldsOverTwo) {
  EXPECT_THAT(seated({"a1", "a2", "a3", "a4", "b1", "b2", "b3", "cs"}),
              UnorderedElementsAre("a1", "a2", "b1", "b2", "cs"));
}

TEST(NotarySeats, WithFewerRacksHostsThatRunNoPrimaryGoFirst) {
  EXPECT_THAT(seated({"a1", "a2", "a3", "a4", "a5", "as", "as2", "bs"}),
              UnorderedElementsAre("a1", "a2", "as", "as2", "bs"));
}

TEST(NotarySeats, AnotherRackGetsAQuorumOnlyIfNothingElseWillDo) {
  EXPECT_THAT(seated({"bs", "bs2", "bs3", "a1", "a2", "a3"}),
              UnorderedElementsAre("bs", "bs2", "a1", "a2", "a3"));
  EXPECT_THAT(seated({"a1", "b1", "b2", "b3", "b4"}), testing::SizeIs(5));
  EXPECT_THAT(seated({"a1", "a2", "a3"}), testing::SizeIs(3));
}

TEST(NotarySeats, EachBetterChoiceIsLessCrowded) {
  const auto crowding = [](std::initializer_list<std::string> names) {
    return crowding_of(sites(names), "a");
  };
  EXPECT_EQ(crowding({"a1", "a2", "b1", "b2", "c1"}), Crowding());
  EXPECT_LT(crowding({"a1", "a2", "b1", "b2", "c1"}), crowding({"a1", "a2", "as", "bs", "bs2"}));
  EXPECT_LT(crowding({"a1", "a2", "as", "bs", "bs2"}), crowding({"a1", "a2", "a3", "a4", "as"}));
  EXPECT_LT(crowding({"a1", "a2", "a3", "a4", "a5"}), crowding({"a1", "a2", "bs", "bs2", "bs3"}));
}

}  // namespace
}  // namespace ccr::protocol
