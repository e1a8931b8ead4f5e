// What FIX engines in the field send, and expect back.
#include <fmt/format.h>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

const std::string kBuy = "35=D|11=a|55=S1|54=1|38=10|40=2|44=20";
const std::string kSell = "35=D|11=b|55=S1|54=2|38=10|40=2|44=20";

TEST(Timestamps, HaveOneToTwelveDigitsOfASecond) {
  Venue venue;
  Trader trader(venue, "A");
  trader.log_on();
  const std::string second = timestamp().substr(0, 18);
  for (size_t digits = 0; digits <= 13; ++digits) {
    const std::string time = second + std::string(digits, '7');
    EXPECT_THAT(trader.send(fmt::format("{0}|59=3|52={1}|60={1}", kBuy, time)).at(0),
                Has(digits >= 1 && digits <= 12 ? "35=8|150=0" : "35=3|373=6"))
        << time;
  }
}

TEST(Rejects, MayNameTheTypeOfWhatTheyReject) {
  Venue venue;
  Trader trader(venue, "A");
  EXPECT_THAT(trader.log_on("108=30|384=1|372=D|385=S"), Are("35=A"));
  EXPECT_THAT(trader.send("35=3|45=1|371=52|372=A|373=5|58=why"), Are());
}

TEST(UserTags, AreIgnoredWhereverTheyStandIfAllowed) {
  Venue venue({.allow_user_tags = true});
  Trader trader(venue, "A");
  EXPECT_THAT(trader.log_on("108=30|9999=x"), Are("35=A"));
  EXPECT_THAT(trader.request("5000=x|50=desk|" + kBuy + "|453=2|448=p|20001=y|447=D|448=q|20001=z"),
              Are("35=8|150=0|5000="));
  EXPECT_THAT(trader.send("35=0|4999=x"), Are("35=3|371=4999|373=0"));
}

TEST(Routing, EveryFieldComesBackAsItsOpposite) {
  Venue venue;
  Trader trader(venue, "A");
  trader.log_on();
  const std::string there = "50=a|57=b|142=c|143=d|115=e|128=f|116=g|129=h|144=i|145=j|";
  const std::string back = "57=a|50=b|143=c|142=d|128=e|115=f|129=g|116=h|145=i|144=j|";
  const std::map<std::string, std::string> answers{{kBuy, "150=0"},
                                                   {kBuy + "|59=1", "150=8"},
                                                   {"35=F|11=c|41=a|55=S1|54=1", "150=4"},
                                                   {"35=F|11=d|41=x|55=S1|54=1", "35=9"},
                                                   {"35=F|11=e", "35=3"},
                                                   {"35=V", "35=j"}};
  for (const auto& [request, answer] : answers)
    EXPECT_THAT(trader.request(there + request), Are(back + answer));
  EXPECT_THAT(trader.send(there + "35=H|11=a|55=S1|54=1"), Are(back + "150=I"));
  EXPECT_THAT(trader.send(there + "35=1|112=x"), Are(back + "35=0"));
  EXPECT_THAT(trader.send("35=1|112=x"), Are("35=0|50=|57=|128="));
}

TEST(Routing, AFillMadeWhileAwayTakesThatOfTheLogon) {
  Venue venue;
  Trader trader(venue, "A");
  Trader other(venue, "B");
  const std::string logon = "35=A|50=desk|98=0|108=30";
  trader.send(logon);
  other.log_on();
  trader.request(kBuy);
  trader.reconnect();
  other.request(kSell);
  trader.send(logon);
  EXPECT_THAT(trader.send("35=2|7=2|16=3"), Are("150=0|57=desk", "150=F|57=desk"));
}

TEST(Routing, AFillGoesToWhoeverEnteredTheOrderAlsoInAResend) {
  Venue venue;
  Trader hub(venue, "HUB");
  hub.log_on();
  hub.request("115=ONE|" + kBuy);
  EXPECT_THAT(hub.request("115=TWO|" + kSell),
              Are("11=b|150=0|128=TWO", "11=b|150=F|128=TWO", "11=a|150=F|128=ONE"));
  EXPECT_THAT(hub.send("35=2|7=5|16=5"), Are("11=a|43=Y|128=ONE"));
  hub.request(kBuy);
  EXPECT_THAT(hub.request("115=TWO|" + kSell).back(), Has("11=a|150=F|128="));
}

TEST(Routing, TheLogonsServesForAllThatHasNoneOfItsOwn) {
  Venue venue;
  Trader trader(venue, "A");
  EXPECT_THAT(trader.send("35=A|50=desk|98=0|108=1"), Are("35=A|57=desk"));
  venue.run_for(1100ms);
  EXPECT_THAT(trader.replies(), Are("35=0|57=desk"));
  EXPECT_THAT(trader.request("50=other|" + kBuy), Are("35=8|57=other"));
  EXPECT_THAT(trader.send("35=2|7=1|16=0"), Are("35=4|57=desk", "35=8|57=other"));
  EXPECT_THAT(trader.send("35=5"), Are("35=5|57=desk"));
  trader.reconnect();
  EXPECT_THAT(trader.send("35=A|50=new|98=1|108=1"), Are("35=5|57=new"));
}

TEST(Routing, FieldsThatAreTooLongAreRejected) {
  Venue venue;
  Trader trader(venue, "A");
  trader.log_on();
  const std::string longest(251, 'x');
  EXPECT_THAT(trader.request("50=" + longest + "|" + kBuy), Are("35=8|57=" + longest));
  EXPECT_THAT(trader.request("50=x" + longest + "|" + kSell), Are("35=3|371=50|373=5|57="));
}

TEST(Routing, AnOrderWhoseRouteFindsNoRoomIsRejected) {
  Venue venue;
  Trader trader(venue, "A");
  trader.log_on();
  chunks_left = 0;
  Fields answer;
  for (int order = 0; order < 1000 && !has_fields(answer, "150=8"); ++order)
    answer = trader.request(fmt::format("115=ONE|35=D|11={}|55=S1|54=1|38=1|40=2|44=20", order)).at(0);
  EXPECT_THAT(answer, Has("150=8|58=Out of memory|128=ONE"));
}

// The fake runtime starts at 08:00:00.
class DailyReset : public ::testing::Test {
 protected:
  DailyReset() {
    trader.log_on("108=0");
    trader.request(kBuy);
  }

  Replies log_on_afresh() {
    trader.reconnect();
    trader.next_sequence = 1;
    return trader.log_on("108=0");
  }

  Venue venue{{.reset_at = 17h}};
  Trader trader{venue, "A"};
};

TEST_F(DailyReset, EndsSessionsAtItsTimeEachDay) {
  venue.stall_for(9h - 1s);
  EXPECT_THAT(trader.replies(), Are());
  venue.stall_for(1s);
  EXPECT_THAT(trader.replies(), Are("35=5|34=3|58=Sequence numbers start again"));
  EXPECT_TRUE(trader.closed());
  EXPECT_THAT(log_on_afresh(), Are("35=A|34=1"));
  venue.stall_for(24h - 1s);
  EXPECT_FALSE(trader.closed());
  venue.stall_for(1s);
  EXPECT_THAT(trader.replies(), Are("35=5|34=2"));
}

TEST_F(DailyReset, HappensOnceAfterDaysWithNobodyThere) {
  trader.reconnect();
  runtime.now_ns += std::chrono::nanoseconds(72h).count();
  EXPECT_THAT(log_on_afresh(), Are("35=A|34=1"));
  EXPECT_THAT(trader.send("35=2|7=1|16=0"), Are("35=4|34=1|36=2"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on(), Are("35=A|34=2"));
}

TEST_F(DailyReset, KeepsOrdersAndTheReportsMadeSince) {
  venue.stall_for(10h);
  Trader other(venue, "B");
  other.log_on();
  other.request(kSell);
  EXPECT_THAT(log_on_afresh(), Are("35=A|34=2"));
  EXPECT_THAT(trader.send("35=2|7=1|16=0"), Are("35=8|34=1|150=F", "35=4|34=2|36=3"));
}

TEST_F(DailyReset, DoesNotRepeatTheOrdersOfAnEngineThatKeptItsNumbers) {
  const std::string morning = timestamp();
  trader.request(kSell);
  venue.stall_for(9h - 1s);
  const std::string by_a_fast_clock = timestamp(30s);
  trader.request("35=D|11=c|55=S1|54=1|38=10|40=1");
  venue.stall_for(1h);
  venue.upgrade();
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0"), Are("35=A|34=3", "35=2|7=1"));  // after two fills with no receipt
  const auto resend = [&](int sequence, const std::string& first_sent, const std::string& fields) {
    return trader.request(fmt::format("34={}|43=Y|122={}|{}", sequence, first_sent, fields));
  };
  EXPECT_THAT(resend(1, morning, kBuy), Are("35=j|379=a"));
  EXPECT_THAT(resend(2, by_a_fast_clock, "35=D|11=c|55=S1|54=1|38=10|40=1"), Are("150=I|39=4"));
  EXPECT_THAT(resend(3, timestamp(-1s), kBuy), Are("150=0"));
}

TEST(Timer, IsSetAgainForANewConnectionIfItWasCanceled) {
  Venue venue;
  const Trader early(venue, "A");
  runtime.timer_due_ns.reset();
  venue.run_for(1s);
  Trader trader(venue, "B");
  trader.log_on("108=1");
  venue.run_for(1100ms);
  EXPECT_THAT(trader.replies(), Are("35=0"));
}

TEST(Options, TheResetIsAtATimeOfDay) {
  const auto parse = [](std::string value) {
    std::string name = "matcher", flag = "--reset-at";
    std::array arguments{name.data(), flag.data(), value.data()};
    return matcher::parse_options(arguments.size(), arguments.data()).reset_at;
  };
  EXPECT_EQ(parse("17:05"), 17h + 5min);
  EXPECT_EQ(parse("00:00:30"), 30s);
  EXPECT_EXIT(parse("24:00"), ::testing::ExitedWithCode(2), "HH:MM");
}

}  // namespace
}  // namespace ccr::testing
