#include "peers/beats.h"

#include "tests/net/support.h"

namespace ccr::peers {
namespace {

constexpr protocol::PeerId kCopy = 7;

TEST(Beat, SurvivesARoundTripAndNoDamage) {
  const Beat beat{true, {1, UINT64_MAX}};
  const Bytes frame = beat.encode();
  EXPECT_EQ(Beat::decode(frame), beat);
  EXPECT_FALSE(Beat::decode(ByteView(frame).first(frame.size() - 1)));
  EXPECT_FALSE(Beat::decode({}));
}

class TwoProcesses : public testing::Test {
 protected:
  bool vouches() { return near.vouch_for(server->address(), kCopy, false, asker); }
  void await_yes() {
    while (!vouches()) std::this_thread::sleep_for(10ms);
  }
  void sleep_until_no() {
    while (vouches()) loop.run_once(Time::max());
  }

  net::test::SecretFile secret;
  net::Security security = secret.load();
  net::Loop loop;
  std::shared_ptr<Beats::Sleeper> asker =
      std::make_shared<Beats::Sleeper>(1, loop.mailbox(), net::Address{"127.0.0.1", 1});
  Beats near{security};
  std::optional<Beats> far{security};
  std::unique_ptr<net::Server> server = *net::Server::start(
      {"127.0.0.1", 0}, security, [this](const nlohmann::json& hello, net::Incoming incoming) {
        far->accept(hello, std::move(incoming));
      });
};

TEST_F(TwoProcesses, AStuckCopyIsNamedUntilItRuns) {
  EXPECT_FALSE(vouches());
  await_yes();
  const auto copy = std::make_shared<Beats::Sleeper>(kCopy, net::Mailbox(), std::nullopt, Clock::now());
  far->vouch_for(server->address(), 1, false, copy);
  sleep_until_no();
  copy->due = Time::max();
  await_yes();
}

TEST_F(TwoProcesses, OneLinkServesAPrimaryAndItsReplica) {
  const auto replica = std::make_shared<Beats::Sleeper>(kCopy, loop.mailbox());
  const auto hears_primary = [&] { return far->vouch_for(*asker->host, asker->id, true, replica); };
  EXPECT_FALSE(hears_primary());
  while (!vouches() || !hears_primary()) std::this_thread::sleep_for(10ms);
  asker->due = Clock::now();
  while (hears_primary()) loop.run_once(Time::max());
}

TEST_F(TwoProcesses, TheEndOfOneWakesThoseWhoRelyOnIt) {
  const net::Address address = server->address();
  await_yes();
  server.reset();
  far.reset();
  EXPECT_TRUE(loop.run_once(Time::max()));
  while (near.vouch_for(address, kCopy, false, asker)) loop.run_once(Time::max());
}

}  // namespace
}  // namespace ccr::peers
