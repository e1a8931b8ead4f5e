#include "tests/gateway/toy_primary.h"

namespace ccr::gateway::test {
namespace {

class ClientsTest : public testing::Test {
 protected:
  void start(uint64_t client_buffer_bytes = 64 * kMiB) {
    record.spec.client_buffer_bytes = client_buffer_bytes;
    record.primary = primary->member();
    workload = Workload::start(surroundings, net::resolve(port.address()).value(), record, counters).value();
  }
  Fd connect() const { return connect_plainly(port.address()); }
  void wait_for_no_connections() {
    wait_until([&] { return primary->state().open.empty() && counters.connections.get() == 0; });
  }

  // Moves the primary's state to a new one in the next term, which takes input again.
  protocol::Record fail_over() {
    ToyPrimary::State state = primary->state();
    state.holding = false;
    protocol::Record next = record;
    ++next.version;
    primary = std::make_unique<ToyPrimary>(surroundings.security, ++next.term);
    primary->change([&](ToyPrimary::State& its) { its = state; });
    next.primary = primary->member();
    return next;
  }
  void hold() {
    primary->change([](ToyPrimary::State& state) { state.holding = true; });
  }

  SecretFile secret;
  Surroundings surroundings = without_etcd(secret.load());
  std::unique_ptr<ToyPrimary> primary = std::make_unique<ToyPrimary>(surroundings.security, 1);
  ReservedPort port;
  protocol::Record record;
  WorkloadCounters counters{"test"};
  std::unique_ptr<Workload> workload;
};

TEST_F(ClientsTest, EachClientGetsItsOwnReplies) {
  start();
  std::vector<Fd> clients(100);
  for (Fd& client : clients) client = connect();
  for (size_t i = 0; i < clients.size(); ++i) send_all(clients[i], as_bytes(fmt::format("{:4}", i)));
  for (size_t i = 0; i < clients.size(); ++i) EXPECT_EQ(receive(clients[i], 4), fmt::format("{:4}", i));
  clients.clear();
  wait_for_no_connections();
  EXPECT_EQ(counters.accepted.get(), 100);
  EXPECT_EQ(counters.input_bytes.get(), 400);
  EXPECT_EQ(counters.output_bytes.get(), 400);
}

TEST_F(ClientsTest, AHalfClosedClientStillGetsEverything) {
  start();
  const Fd client = connect();
  const Bytes bytes = random_bytes(20 * kMiB, 1);
  send_all(client, bytes);
  ::shutdown(client.get(), SHUT_WR);
  const Ending ending = read_to_end(client);
  EXPECT_EQ(ending.error, 0);
  EXPECT_TRUE(ending.bytes == bytes);
  wait_for_no_connections();
}

TEST_F(ClientsTest, TheGuestsCloseLosesNothingWhileTheClientGoesOnSending) {
  start();
  const Fd client = connect();
  send_all(client, as_bytes("bye 8 "));
  send_all(client, Bytes(16 * kMiB));
  const Ending ending = read_to_end(client);
  EXPECT_EQ(ending.error, 0);
  EXPECT_EQ(ending.bytes.size(), 8 * kMiB);
}

TEST_F(ClientsTest, AResetReachesTheGuestAsAClose) {
  start();
  Fd client = connect();
  ASSERT_TRUE(echoes(client));
  send_all(client, as_bytes("flood 16"));
  wait_until([&] { return counters.unsent_bytes.get() > 0; });
  net::reset_on_close(client.get());
  client = {};
  wait_for_no_connections();
  wait_until([&] { return counters.unsent_bytes.get() == 0; });
}

TEST_F(ClientsTest, AClientThatNeverReadsIsResetAndOthersGoOn) {
  start(4 * kMiB);
  const Fd deaf = connect();
  const Fd other = connect();
  send_all(deaf, as_bytes("flood 24"));
  wait_until([&] { return !echoes(other) || counters.slow_disconnects.get() == 1; });
  EXPECT_TRUE(echoes(other));
  EXPECT_EQ(read_to_end(deaf).error, ECONNRESET);
  wait_until([&] { return primary->state().open.size() == 1 && counters.unsent_bytes.get() == 0; });
}

TEST_F(ClientsTest, AClientThatReadsMayGoOverTheLimit) {
  start(4 * kMiB);
  const Fd client = connect();
  send_all(client, as_bytes("bye 24"));
  EXPECT_EQ(read_to_end(client).bytes.size(), 24 * kMiB);
}

TEST_F(ClientsTest, InputStopsAtTheWindowAndResumesAfterAFailover) {
  start();
  const Fd greedy = connect();
  const Fd modest = connect();
  ASSERT_TRUE(echoes(greedy) && echoes(modest));
  hold();
  const Bytes bytes = random_bytes(24 * kMiB, 2);
  const std::jthread sender([&] { send_all(greedy, bytes); });
  wait_until([&] { return counters.unreleased_bytes.get() >= 4 * kMiB; });
  send_all(modest, as_bytes("still here"));
  EXPECT_LT(counters.unreleased_bytes.get(), 4 * kMiB + 2 * kMaxEventData);

  workload->update(fail_over());
  EXPECT_EQ(receive(modest, 10), "still here");
  EXPECT_TRUE(receive(greedy, bytes.size()) == as_text(bytes));
  EXPECT_EQ(counters.term.get(), 2);
}

TEST_F(ClientsTest, ALookupFindsTheNewPrimaryWhenTheWatchIsSilent) {
  std::atomic<const protocol::Record*> in_etcd = &record;
  surroundings.lookup = [&](const protocol::Spec&) { return protocol::Lookup{.record = *in_etcd}; };
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  const protocol::Record next = fail_over();
  in_etcd = &next;
  EXPECT_TRUE(echoes(client));
  workload.reset();
}

TEST_F(ClientsTest, ARetiredGatewayResetsItsClientsAndStartsOver) {
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  primary->change([](ToyPrimary::State& state) { state.retiring = true; });
  EXPECT_EQ(read_to_end(client).error, ECONNRESET);
  EXPECT_TRUE(echoes(connect()));
}

TEST_F(ClientsTest, ClientsCannotTakeTheDescriptorsKeptForLinks) {
  surroundings.descriptor_limit = 0;
  start();
  wait_until([&] { return counters.connected.get() == 1; });
  const Fd client = net::start_connecting(net::resolve(port.address()).value()).value();
  wait_until([&] { return counters.refused.get() == 1; });
  EXPECT_EQ(counters.accepted.get(), 0);
}

}  // namespace
}  // namespace ccr::gateway::test
