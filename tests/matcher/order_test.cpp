// Order entry at its edges. Matching itself is compared with a reference in random_test.cpp.
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

std::string resting_buy(size_t number) {
  return "35=D|55=S1|54=1|38=1|40=2|44=20|11=" + std::to_string(number);
}

class Orders : public ::testing::Test {
 protected:
  Orders() { trader.log_on(); }

  Venue venue;
  Trader trader{venue, "A"};
};

TEST_F(Orders, AFillCarriesEveryRequiredTag) {
  trader.request("35=D|11=a|55=S7|54=2|38=1|40=2|44=20.0001");
  trader.request("35=D|11=b|55=S7|54=2|38=2.0|40=2|44=21");
  EXPECT_THAT(trader.request("35=D|11=c|1=X|55=S7|54=1|38=5|40=1"),
              Are("35=8|37=3|17=3|11=c|1=X|150=0|39=0|55=S7|54=1|38=5|44=|151=5|14=0|6=0",
                  "37=3|17=4|150=F|39=1|32=1|31=20.0001|151=4|14=1|6=20.0001", "37=1|11=a|150=F|39=2|151=0",
                  "11=c|32=2|31=21|14=3|6=20.6667", "11=b|39=2", "11=c|150=4|39=4|151=0|14=3"));
}

TEST_F(Orders, BadTermsAreRejectedWithAReason) {
  const std::map<std::string, std::string> cases{{"55=S1000|54=1|38=1|40=1", "1"},
                                                 {"55=S01|54=1|38=1|40=1", "1"},
                                                 {"55=S1|54=5|38=1|40=1", "11"},
                                                 {"55=S1|54=1|38=1|40=3", "11"},
                                                 {"55=S1|54=1|38=1|40=1|59=1", "11"},
                                                 {"55=S1|54=1|38=0|40=1", "13"},
                                                 {"55=S1|54=1|38=1.5|40=1", "13"},
                                                 {"55=S1|54=1|38=4294967297|40=1", "13"},
                                                 {"55=S1|54=1|38=1|40=2|44=0", "99"},
                                                 {"55=S1|54=1|38=1|40=2|44=-1", "99"},
                                                 {"55=S1|54=1|38=1|40=2|44=1.00001", "99"},
                                                 {"55=S1|54=1|38=1|40=1|1=" + std::string(65, 'x'), "99"}};
  for (const auto& [terms, reason] : cases) {
    EXPECT_THAT(trader.request("35=D|11=a|" + terms), Are("35=8|11=a|150=8|39=8|151=0|103=" + reason))
        << terms;
  }
}

TEST_F(Orders, ALimitWithoutAPriceGetsABusinessMessageReject) {
  trader.request(resting_buy(1));
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=1|38=1|40=2"), Are("35=j|372=D|379=a|380=5"));
  EXPECT_THAT(trader.request("35=G|11=a|41=1|55=S1|54=1|38=1|40=2"), Are("35=j|372=G|379=a|380=5"));
  EXPECT_THAT(trader.request("35=H|11=1|55=S1|54=1"), Are("150=I|39=0"));
}

TEST_F(Orders, AConditionIsRefusedAndNeverIgnored) {
  trader.request(resting_buy(1));
  for (const std::string& condition : std::vector<std::string>{
           "18=G", "110=5", "111=1", "168=" + timestamp(1h), "210=1", "211=1", "388=0"}) {
    EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=2|38=9|40=2|44=20|" + condition), Are("150=8|103=11"))
        << condition;
    EXPECT_THAT(trader.request("35=G|11=a|41=1|55=S1|54=1|38=9|40=2|44=20|" + condition), Are("35=9"))
        << condition;
  }
}

TEST_F(Orders, OnlyADayOrdersReportsLackTimeInForce) {
  EXPECT_THAT(trader.request(resting_buy(1)), Are("150=0|59="));
  EXPECT_THAT(trader.request(resting_buy(2) + "|59=3"), Are("150=0|59=3", "150=4|59=3"));
  EXPECT_THAT(trader.request(resting_buy(3) + "|59=1"), Are("150=8|59=1|44=20"));
}

TEST_F(Orders, TheLargestOrdersDoNotOverflow) {
  const std::string terms = "|55=S1|38=1000000000|40=2|44=1000000000";
  trader.request("35=D|54=1|11=" + std::string(64, 'a') + terms);
  EXPECT_THAT(trader.request("35=D|54=2|11=b" + terms),
              Are("150=0", "6=1000000000", "11=" + std::string(64, 'a')));
}

TEST_F(Orders, AChangeMustNameTheOrderAndLeaveItResting) {
  trader.request(resting_buy(1));
  EXPECT_THAT(trader.request("35=F|11=x|41=2|55=S1|54=1"), Are("35=9|37=NONE|11=x|41=2|39=8|434=1|102=1"));
  EXPECT_THAT(trader.request("35=F|11=x|41=1|55=S2|54=1"), Are("35=9|37=1|39=0|102=99"));
  EXPECT_THAT(trader.request("35=G|11=x|41=1|55=S1|54=2|38=1|40=2|44=20"), Are("35=9|434=2|102=99"));
  EXPECT_THAT(trader.request("35=G|11=x|41=1|55=S1|54=1|38=1|40=1"), Are("35=9|102=99"));
  EXPECT_THAT(trader.request("35=G|11=x|41=1|55=S1|54=1|38=0|40=2|44=20"), Are("35=9|102=99"));
  EXPECT_THAT(trader.request("35=F|11=x|41=1|55=S1|54=1"), Are("35=8|11=x|41=1|150=4"));
}

TEST_F(Orders, AStatusShowsTheAccountsPosition) {
  for (int symbol = 1; symbol <= 9; ++symbol) {
    const std::string terms =
        "|55=S" + std::to_string(symbol) + "|38=" + std::to_string(symbol * 10) + "|40=2|44=20";
    trader.request("35=D|11=a|1=X|54=1" + terms);
    trader.request("35=D|11=b|1=Y|54=2" + terms);
  }
  trader.request("35=D|11=a|1=Y|55=S8|54=1|38=5|40=2|44=20");
  EXPECT_THAT(trader.request("35=H|11=a|55=S8|54=1|790=q"),
              Are("150=I|17=0|790=q|58=position=-80 other=-10"));
}

TEST_F(Orders, MemoryStaysFlatAndTheLatestDoneOrdersAreKept) {
  constexpr size_t kKept = matcher::OrderTable::kMinDoneOrders;
  const auto place_and_expire = [&](size_t number) {
    return trader.request(resting_buy(number) + "|59=3|1=" + std::to_string(number));
  };
  for (size_t number = 0; number <= kKept; ++number) place_and_expire(number);
  const size_t chunks_before = chunks_left;
  for (size_t number = 1; number <= 5000; ++number) place_and_expire(kKept + number);
  EXPECT_EQ(chunks_left, chunks_before);
  EXPECT_THAT(trader.request("35=H|55=S1|54=1|11=4999"), Are("150=I|39=8"));
  EXPECT_THAT(trader.request("35=H|55=S1|54=1|11=5001"), Are("150=I|39=4"));
}

TEST_F(Orders, AFullHeapRejectsOrdersUntilOneIsCanceled) {
  chunks_left = 3;
  size_t accepted = 0;
  while (has_fields(trader.request(resting_buy(accepted)).at(0), "150=0")) ++accepted;
  EXPECT_GT(accepted, 2000);
  trader.reconnect();
  EXPECT_THAT(trader.log_on(), Are("35=A"));
  EXPECT_THAT(trader.request(resting_buy(accepted)), Are("150=8|58=Out of memory"));
  EXPECT_THAT(trader.request("35=F|11=x|41=7|55=S1|54=1"), Are("150=4"));
  EXPECT_THAT(trader.request(resting_buy(accepted)), Are("150=0"));
}

TEST(Prefill, RestsOutsideTheTradingRange) {
  Venue venue({.symbols = 2, .prefill_bytes = 4 << 20, .history_bytes = 256 << 10});
  Trader trader(venue, "A");
  trader.log_on();
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=1|38=1|40=2|44=999.9999|59=3"), Are("150=0", "150=4"));
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=2|38=1|40=2|44=10.0001|59=3"), Are("150=0", "150=4"));
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=1|38=1|40=1"), Are("150=0", "150=F|31=1000"));
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=2|38=100000|40=2|44=9|59=4").back(), Has("39=2"));
}

matcher::Options parse(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "ccr-matcher");
  std::vector<char*> pointers(arguments.size());
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  return matcher::parse_options(static_cast<int>(pointers.size()), pointers.data());
}

TEST(Options, TakeSizesAndNameWhatIsWrong) {
  EXPECT_EQ(parse({"--prefill", "15GiB"}).prefill_bytes, size_t{15} << 30);
  EXPECT_EQ(parse({"--prefill", "1G"}).history_bytes, 64 << 20);
  EXPECT_EQ(parse({"--prefill", "512MiB", "--history", "1MiB"}).history_bytes, 1 << 20);
  EXPECT_EQ(parse({"--stores", "plain"}).stores, matcher::StoreMode::kPlain);
  EXPECT_EXIT(parse({"--prefill", "lots"}), ::testing::ExitedWithCode(2), "--prefill");
  EXPECT_EXIT(parse({"--symbols", "0"}), ::testing::ExitedWithCode(2), "--symbols");
}

}  // namespace
}  // namespace ccr::testing
