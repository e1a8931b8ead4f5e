// No order trades twice, and an answer about a ClOrdID gives the state of the order that has it.
#include <fmt/format.h>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

std::string buy(const std::string& name) { return "35=D|55=S1|54=1|38=100|40=2|44=20|11=" + name; }

std::string replace(const std::string& name, const std::string& by) {
  return fmt::format("35=G|55=S1|54=1|38=100|40=2|44=21|41={}|11={}", name, by);
}

class Once : public ::testing::Test {
 protected:
  Once() {
    trader.log_on("108=0");
    other.log_on("108=0");
  }

  Venue venue;
  Trader trader{venue, "A"};
  Trader other{venue, "B"};
};

TEST_F(Once, APossibleResendUnderAnyFormerNameGetsTheStatus) {
  trader.request(buy("first"));
  trader.request(replace("first", "second"));
  trader.request(replace("second", "third"));
  venue.upgrade();
  EXPECT_THAT(trader.request("97=Y|" + buy("first")), Are("150=I|37=1|39=0|11=third|41=first"));
  EXPECT_THAT(trader.request("97=Y|" + replace("first", "second")), Are("150=I|37=1|11=third|41=second"));
  EXPECT_THAT(other.request("35=D|11=s|55=S1|54=2|38=1000|40=1").back(), Has("150=4|14=100"));
}

TEST_F(Once, APossibleResendThatMayHaveBeenForgottenIsRefused) {
  trader.request(buy("id7") + "|59=3");
  for (size_t order = 0; order <= matcher::OrderTable::kMinDoneOrders; ++order)
    other.request(buy("x") + "|59=3");
  venue.upgrade();
  EXPECT_THAT(trader.request("97=Y|" + buy("id7")), Are("35=j|372=D|379=id7|380=0"));
  EXPECT_THAT(trader.request("35=H|55=S1|54=1|11=id7"),
              Are("150=I|58=Unknown order: it never came, or is done and forgotten"));
  EXPECT_THAT(trader.request("97=Y|" + buy("id8")), Are("150=0"));
}

TEST_F(Once, OlderOrdersWhoseFillsAreFreedDoNotPushOutALaterOne) {
  constexpr size_t kKept = matcher::OrderTable::kMinDoneOrders;
  other.request("35=D|11=s|55=S1|54=2|38=1000000|40=2|44=20");
  for (size_t order = 0; order < kKept + 100; ++order)
    other.request(fmt::format("35=D|11={}|55=S1|54=1|38=1|40=1", order));
  const std::string done_at_once = "35=D|55=S2|54=1|38=1|40=1|11=";
  trader.request(done_at_once + "latest");
  venue.run_for(1500ms);
  other.send("35=0|112=" + other.replies().at(0).at(112));
  venue.upgrade();
  for (size_t order = 1; order < kKept; ++order) trader.request(done_at_once + "x");
  trader.request(buy("rests"));
  EXPECT_THAT(trader.request("35=H|55=S2|54=1|11=latest"), Are("150=I|39=4"));
  for (int order = 0; order < 2; ++order) trader.request(done_at_once + "x");
  EXPECT_THAT(trader.request("35=H|55=S2|54=1|11=latest"), Are("150=I|39=8"));
}

TEST_F(Once, FormerNamesAreNotPushedOutByDoneOrders) {
  trader.request(buy("first"));
  trader.request(replace("first", "second"));
  other.request(buy("a"));
  other.request(replace("a", "b"));
  other.request("35=F|11=c|41=b|55=S1|54=1");
  for (size_t order = 0; order < matcher::OrderTable::kMinDoneOrders + 10; ++order)
    other.request(buy("x") + "|59=3");
  venue.upgrade();
  EXPECT_THAT(trader.request("97=Y|" + buy("first")), Are("150=I|39=0|11=second"));
  EXPECT_THAT(other.request("97=Y|" + buy("a")), Are("150=I|39=4|11=b"));
}

TEST_F(Once, FormerNamesAreBoundedAndNeverEnteredAgain) {
  constexpr size_t kKept = matcher::OrderTable::kMinDoneOrders;
  auto go_on_to = [&, name = size_t{0}](size_t last) mutable {
    for (; name < last; ++name) trader.request(replace(std::to_string(name), std::to_string(name + 1)));
  };
  trader.request(buy("0"));
  go_on_to(kKept + 1);
  const size_t chunks_before = chunks_left;
  go_on_to(kKept + 3000);
  EXPECT_EQ(chunks_left, chunks_before);
  EXPECT_THAT(trader.request("97=Y|" + buy("0")), Are("35=j"));
  EXPECT_THAT(trader.request("97=Y|" + buy("3001")), Are("150=I|37=1"));
}

TEST_F(Once, ADuplicateIsRefusedWithTheStateOfTheLiveOrder) {
  trader.request(buy("a"));
  other.request("35=D|11=s|55=S1|54=2|38=10|40=1");
  EXPECT_THAT(trader.request(buy("a")).back(), Has("150=8|103=6|37=1|39=1|14=10|151=90"));
}

TEST_F(Once, AnEngineWithTheNumbersFromBeforeAResetRepeatsNoOrder) {
  const std::string first_sent = timestamp(60s);  // its clock is ahead of the spare engine's
  const std::string last_sent = timestamp(61s);
  trader.request("52=" + first_sent + "|" + buy("a") + "|59=3");
  trader.request("52=" + last_sent + "|" + buy("b") + "|59=3");
  for (int resets = 0; resets < 2; ++resets) {
    venue.stall_for(5s);
    trader.reconnect();
    trader.next_sequence = 1;
    trader.log_on("108=0|141=Y");
  }
  venue.upgrade();
  venue.stall_for(1min);
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=5|108=0"), Are("35=A", "35=2|7=2"));
  EXPECT_THAT(trader.request("43=Y|122=" + first_sent + "|" + buy("a")), Are("35=j|379=a"));
  EXPECT_THAT(trader.request("43=Y|122=" + last_sent + "|" + buy("b")), Are("150=I|39=4"));
  EXPECT_THAT(trader.request("43=Y|122=" + timestamp() + "|" + buy("a")), Are("150=0"));
}

TEST_F(Once, AnOrderThatItsPossibleResendHasOvertakenIsNotEnteredAgain) {
  const std::string sent = timestamp();  // as number 4, into a dead gateway
  trader.reconnect();
  venue.stall_for(5s);
  trader.log_on("108=0");  // the spare engine
  EXPECT_THAT(trader.request("97=Y|" + buy("a") + "|59=3"), Are("150=0", "150=4"));
  venue.upgrade();
  trader.reconnect();
  EXPECT_THAT(trader.log_on("34=9|108=0"), Are("35=A", "35=2|7=4"));
  EXPECT_THAT(trader.request("43=Y|122=" + sent + "|" + buy("a")), Are("150=I|39=4"));
}

TEST_F(Once, ADoneOrderKeepsItsAccount) {
  trader.request(buy("a") + "|1=HOUSE|59=3");
  venue.upgrade();
  EXPECT_THAT(trader.request("35=H|11=a|55=S1|54=1"), Are("150=I|39=4|1=HOUSE|58="));
}

}  // namespace
}  // namespace ccr::testing
