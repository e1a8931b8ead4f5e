// What the matcher cannot honour is refused, once, and the session goes on.
#include <fmt/format.h>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

const std::string kTerms = "|55=S1|54=1|38=10|40=2|44=20";

class Terms : public ::testing::Test {
 protected:
  Terms() {
    trader.log_on();
    trader.request("35=D|11=a|1=HOUSE" + kTerms);
  }

  // An order of so many bytes, as it is first sent.
  std::string order_of(size_t bytes) {
    const std::string fields = "35=D|11=long" + kTerms + "|60=" + timestamp() + "|58=";
    return fields +
           std::string(1000 + bytes - trader.encode("34=3|" + fields + std::string(1000, 'x')).size(), 'x');
  }

  Venue venue;
  Trader trader{venue, "A"};
};

TEST_F(Terms, OneThatWouldNotBeHonouredIsRefusedByItsTag) {
  for (const std::string& term :
       std::vector<std::string>{"126=" + timestamp(2s), "432=20270115", "99=90", "423=3", "15=JPY", "854=1",
                                "152=500", "78=1|79=X", "65=WI", "849=0.1", "100=XNYS", "207=XLON",
                                "75=19990101", "48=S2", "167=OPT", "461=OCASPS", "77=C"}) {
    const std::string fields = fmt::format("{}|{}", kTerms, term);
    const std::string text = "|58=The term in tag " + term.substr(0, term.find('=')) + " is not supported";
    EXPECT_THAT(trader.request("35=D|11=b" + fields), Are("150=8|103=11" + text));
    EXPECT_THAT(trader.request("35=G|11=b|41=a" + fields), Are("35=9" + text));
  }
  for (const std::string type : {"35=F|11=b|41=a|55=S1|54=1", "35=G|11=b|41=a|55=S1|54=1|38=10|40=2|44=20"})
    EXPECT_THAT(trader.request(type + "|586=" + timestamp()),
                Are("35=9|58=The term in tag 586 is not supported"));
  EXPECT_THAT(trader.request("35=D|11=b|55=S1|54=2|38=1|40=1|44=30"), Are("150=8|103=11"));
}

TEST_F(Terms, DescriptionsAndDefaultsAreTaken) {
  EXPECT_THAT(
      trader.request(
          "35=D|11=b" + kTerms +
          "|21=1|58=x|528=A|167=CS|453=1|448=p|423=2|854=0|63=0|48=S1|22=8|100=TIDEWATER|461=ESVUFR|75=" +
          timestamp().substr(0, 8)),
      Are("150=0"));
  EXPECT_THAT(trader.request("35=D|11=c|55=S2|54=2|38=1|40=1|44=0"), Are("150=0", "150=4"));
}

TEST_F(Terms, AReplaceCannotChangeTheAccount) {
  trader.request("35=D|11=plain" + kTerms);
  EXPECT_THAT(trader.request("35=G|11=b|41=plain|1=CLIENT" + kTerms), Are("35=9|39=0|434=2"));
  EXPECT_THAT(trader.request("35=G|11=b|41=a|1=CLIENT" + kTerms), Are("35=9|58=Account must be the order's"));
  EXPECT_THAT(trader.request("35=G|11=b|41=a|1=HOUSE" + kTerms), Are("150=5|1=HOUSE"));
  EXPECT_THAT(trader.request("35=G|11=c|41=b" + kTerms), Are("150=5|1=HOUSE"));
}

TEST_F(Terms, TheLongestMessageMayBeResent) {
  EXPECT_THAT(trader.send("43=Y|122=" + timestamp() + "|" + order_of(4096)), Are("150=0"));
}

TEST_F(Terms, ALongerMessageIsRejectedAndSkippedHoweverItIsSplit) {
  for (const size_t bytes : {4097, 4500, 9000}) {
    for (const size_t piece : {1, 1000, 20'000}) {
      const std::string sequence = std::to_string(trader.next_sequence);
      std::string input = trader.encode(order_of(bytes));
      input += trader.encode("35=1|112=next");
      Replies replies;
      for (size_t start = 0; start < input.size(); start += piece) {
        std::ranges::move(trader.send_bytes(input.substr(start, piece)), std::back_inserter(replies));
        if (piece == 1000) venue.upgrade();
      }
      EXPECT_THAT(replies, Are("35=3|58=Message is longer than 4096 bytes|45=" + sequence, "35=0|112=next"));
    }
  }
}

}  // namespace
}  // namespace ccr::testing
