// --credentials
#include <fmt/format.h>

#include <list>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

using matcher::credentials;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Of apple, banana and cherry. The first two are from `openssl passwd`.
const std::string kApple =
    "$6$pepper$/Pq3pP/f4.icFfy.09drGcJBh4QAZ0DkG/0k.rTJVA1v8wphvXss8JwDV3zYuhWLdv3AoNku9ACIxvklarAG/0";
const std::string kBanana = "$5$rounds=1000$sea$LKt6nM4uNHKIzOip4YtDw6Azdme874KpzZCSim8.OX.";
const std::string kCherry = "$2y$05$abcdefghijklmnopqrstuugNIcg7UrWvTSqsaFse7Ixyy28DLhiyy";

class Passwords : public ::testing::Test {
 protected:
  Passwords() {
    credentials.parse(fmt::format("# traders\r\nC:{}\r\n\r\n A : {} \nB:{}", kCherry, kApple, kBanana));
  }
  ~Passwords() override { credentials.clear(); }

  Trader& knock(const std::string& name, const std::string& password, const std::string& host = "10.0.0.1") {
    Trader& trader = traders.emplace_back(venue, name);
    trader.come_from(fmt::format("{}:{}", host, traders.size()));
    EXPECT_THAT(trader.log_on(password.empty() ? "108=0" : "108=0|554=" + password), Are());
    return trader;
  }
  int64_t refused() const { return std::ranges::count_if(traders, &Trader::closed); }

  Venue venue;
  std::list<Trader> traders;
};

TEST_F(Passwords, OnlyTheRightOneLogsOnAndNoOtherUsesANumber) {
  for (const std::string& wrong : {std::string(), std::string("banana"), std::string("apple\0x", 7), kApple})
    knock("A", wrong, "10.0.0.9");
  knock("D", "apple");
  venue.run_for(1s);
  EXPECT_EQ(refused(), 5);
  for (Trader& trader : traders) EXPECT_THAT(trader.replies(), Are());
  for (const auto& [name, password] : {std::pair("A", "apple"), {"B", "banana"}, {"C", "cherry"}}) {
    Trader& trader = knock(name, password);
    venue.run_for(20ms);
    EXPECT_THAT(trader.replies(), Are("35=A|34=1|554="));
  }
}

TEST_F(Passwords, AFloodGetsTwoChecksASecondAndDelaysNobodyElse) {
  for (int count = 0; count < 1000; ++count) knock("A", "guess", "10.6.6.6");
  Trader& neighbour = knock("B", "banana", "10.6.6.6");
  Trader& victim = knock("A", "apple");
  venue.run_for(40ms);
  EXPECT_THAT(victim.replies(), Are("35=A"));
  EXPECT_THAT(neighbour.replies(), Are("35=A"));
  venue.run_for(5s);
  EXPECT_NEAR(refused(), 10, 1);
  venue.run_for(6s);
  EXPECT_EQ(refused(), 1000);
}

TEST_F(Passwords, AFloodFromManyAddressesGetsAFifthOfTheTime) {
  for (int count = 0; count < 100; ++count) knock("A", "guess", fmt::format("10.6.6.{}", count));
  venue.run_for(250ms);
  EXPECT_NEAR(refused(), 20, 1);
}

TEST_F(Passwords, AFloodWithTheRightOneDelaysNobodyElse) {
  for (const int addresses : {1, 200}) {
    for (int count = 0; count < 200; ++count)
      knock("B", "banana", fmt::format("10.6.6.{}", count % addresses));
    Trader& victim = addresses == 1 ? knock("A", "apple") : knock("C", "cherry");
    venue.run_for(60ms);
    EXPECT_THAT(victim.replies(), Are("35=A"));
  }
}

TEST_F(Passwords, ALogonAmidASessionTakesTurnsWithThoseThatWait) {
  Trader& trader = knock("A", "apple");
  venue.run_for(1ms);
  for (int count = 0; count < 200; ++count) knock("B", "banana");
  trader.log_on("34=1|108=0|141=Y|554=apple");
  venue.run_for(60ms);
  EXPECT_THAT(trader.replies(), Are("35=A|141=Y"));
}

TEST_F(Passwords, AnUpgradeKeepsAllThatWaitsBehindALogon) {
  Trader& trader = knock("A", "apple");
  for (int count = 0; count < 15; ++count) trader.send("35=1|112=" + std::string(3900, 'x'));
  venue.upgrade();
  EXPECT_EQ(trader.and_the_rest({}).size(), 16);
}

TEST_F(Passwords, InputBehindAWaitingLogonCountsOnlyIfThatIsRight) {
  for (const bool upgrades : {false, true}) {
    for (const std::string password : {"guess", "apple"}) {
      Trader& trader = traders.emplace_back(venue, "A");
      trader.log_on("108=0|141=Y|554=" + password);
      EXPECT_THAT(trader.send("35=1|112=first"), Are());
      const std::string second = trader.encode("35=1|112=second");
      trader.send_bytes(second.substr(0, 30));
      if (upgrades) venue.upgrade();
      venue.run_for(1s);
      if (password == "guess") {
        EXPECT_TRUE(trader.closed());
        EXPECT_THAT(trader.send_bytes(second.substr(30)), Are());
      } else {
        EXPECT_THAT(trader.send_bytes(second.substr(30)), Are("35=A", "112=first", "112=second"));
      }
      trader.disconnect();
    }
  }
}

TEST_F(Passwords, ATraderThatIsNoLongerListedIsLoggedOut) {
  Trader& stays = knock("A", "apple");
  Trader& leaves = knock("B", "banana");
  venue.run_for(40ms);
  Trader& late = knock("C", "cherry");
  credentials.parse("A:" + kBanana);
  venue.run_for(200ms);
  EXPECT_THAT(stays.replies(), Are("35=A"));
  EXPECT_THAT(leaves.replies(), Are("35=A", "35=5|58=Your credentials have been withdrawn"));
  EXPECT_THAT(late.replies(), Are());
}

TEST_F(Passwords, ATraderThatIsNoLongerListedEntersNoFurtherOrder) {
  Trader& trader = knock("B", "banana");
  venue.run_for(20ms);
  credentials.parse("A:" + kApple);
  EXPECT_THAT(trader.request("35=D|11=a|55=S1|54=1|38=1|40=2|44=1"), Are("35=A", "35=5"));
}

TEST_F(Passwords, ALogonAmidASessionNeedsTheRightOneToo) {
  for (const std::string password : {"", "|554=banana"}) {
    Trader& trader = traders.emplace_back(venue, "A");
    trader.log_on("108=0|141=Y|554=apple");
    trader.log_on("34=1|108=0|141=Y|554=apple");
    trader.send("35=1|112=behind");
    venue.run_for(1s);
    EXPECT_THAT(trader.replies(), Are("35=A|34=1", "35=A|34=1", "112=behind"));
    venue.upgrade();
    EXPECT_THAT(trader.log_on("34=1|108=0|141=Y" + password), Are());
    EXPECT_TRUE(trader.closed());
    trader.disconnect();
  }
}

TEST_F(Passwords, StrangersHoldLittleOfTheHeapAndPushOutOnlyEachOther) {
  Trader& honest = knock("B", "banana");
  for (int count = 0; count < 3000; ++count) {
    Trader& stranger = knock("A", "guess", "10.6.6.6");
    for (int left = count % 10 == 0 ? 15 : 0; left > 0; --left)
      stranger.send("35=1|112=" + std::string(3900, 'x'));
  }
  EXPECT_GT(refused(), 1500);
  venue.run_for(20ms);
  EXPECT_THAT(honest.replies(), Are("35=A"));
}

TEST_F(Passwords, AByteOrderMarkIsNoPartOfAName) {
  credentials.parse("\ufeffA:" + kApple + "\r\n\ufeffZ\u00e0:" + kBanana);
  EXPECT_NE(credentials.find("A"), nullptr);
  EXPECT_NE(credentials.find("Z\u00e0"), nullptr);
}

TEST_F(Passwords, MistakesInTheFileAreNamed) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"# nobody\n", "names no trader"},
      {"\nA " + kApple, "line 2: expected a SenderCompID"},
      {"A\u00a0:" + kApple, "line 1: it has a stray character"},
      {"\u200bA:" + kApple, "stray character"},
      {std::string("\xff\xfeX\0:\0", 6), "UTF-16"},
      {"A:apple", "not a hash"},
      {"A:" + kApple.substr(0, 60), "not a hash"},
      {"A:$1$salt$qJH7.N4xYta3aEG/dfqo/0", "not a hash"},
      {"A:$2y$12" + kCherry.substr(6), "would hold up trading"},
      {"A:$6$rounds=99000" + kApple.substr(2), "would hold up trading"},
      {fmt::format("A:{0}\nB:{0}\nA:{0}", kApple), "names A twice"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { credentials.parse(mistake.first); },
                ThrowsMessage<std::runtime_error>(HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace ccr::testing
