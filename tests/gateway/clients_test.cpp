#include <linux/filter.h>

#include "tests/gateway/toy_primary.h"

namespace {
std::atomic<bool> fail_next_sendmsg = false;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" ssize_t __real_sendmsg(int socket, const msghdr* message, int flags);
extern "C" ssize_t __wrap_sendmsg(int socket, const msghdr* message, int flags) {
  if (!fail_next_sendmsg.exchange(false)) return __real_sendmsg(socket, message, flags);
  errno = ENOBUFS;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ccr::gateway::test {
namespace {

class ClientsTest : public testing::Test {
 protected:
  void start(uint64_t client_buffer_bytes = 64 * kMiB) {
    record.spec.port = port.address().port;
    record.spec.client_buffer_bytes = client_buffer_bytes;
    record.primary = primary->member();
    primary->set_record(record);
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
    primary->set_record(next);
    return next;
  }
  void hold() {
    primary->change([](ToyPrimary::State& state) { state.holding = true; });
  }
  // Stops the gateway's thread. It goes on if the result is true, and otherwise ends as if it were killed.
  void while_stopped(const std::function<bool()>& function) {
    std::promise<bool> goes_on;
    workload->pause(goes_on.get_future().share(), EstateFile::create().value()).wait();
    goes_on.set_value(function());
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

TEST_F(ClientsTest, NoInputIsLeftUnreadAfterTicksWereSkipped) {
  start();
  std::vector<Fd> clients(100);
  for (Fd& client : clients) client = connect();
  ASSERT_TRUE(echoes(clients.back()));
  primary->tell_tick(4ms);
  hold();
  for (const std::string_view word : {"one", "two", "six"}) {
    for (const Fd& client : clients) send_all(client, as_bytes(word));
    std::this_thread::sleep_for(15ms);
  }
  workload->update(fail_over());
  for (const Fd& client : clients) EXPECT_EQ(receive(client, 9), "onetwosix");
  EXPECT_TRUE(echoes(connect()));
}

// It has written more than its ration, and more than the gateway's socket takes.
TEST_F(ClientsTest, AClientThatLeavesInAnOutageEndsBeforeAnyAnswer) {
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  const ToyPrimary::State state = primary->state();
  primary.reset();
  const Bytes bytes(2 * kMiB, 'x');
  const std::jthread writer([&] {
    send_all(client, bytes);
    ::shutdown(client.get(), SHUT_WR);
  });
  wait_until([&] { return counters.unreleased_bytes.get() > bytes.size(); });

  protocol::Record next = record;
  ++next.version;
  primary = std::make_unique<ToyPrimary>(surroundings.security, ++next.term);
  primary->change([&](ToyPrimary::State& its) { its = state; });
  next.primary = primary->member();
  primary->set_record(next);
  workload->update(next);
  EXPECT_TRUE(read_to_end(client).bytes == bytes);
  wait_for_no_connections();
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

TEST_F(ClientsTest, AGatewayThatEndsWithoutAWordLeavesAReset) {
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  while_stopped([] { return false; });
  workload.reset();
  EXPECT_EQ(read_to_end(client).error, ECONNRESET);
}

TEST_F(ClientsTest, AHungSuccessorKeepsNoSocketAlive) {
  start(4 * kMiB);
  const Fd deaf = connect();
  const Fd other = connect();
  ASSERT_TRUE(echoes(deaf) && echoes(other));
  std::promise<bool> goes_on;
  const Bequest bequest =
      workload->pause(goes_on.get_future().share(), EstateFile::create().value()).get().value();
  std::vector<Fd> successors;
  successors.reserve(bequest.sockets.size());
  for (const int socket : bequest.sockets) successors.emplace_back(::dup(socket));
  goes_on.set_value(true);

  workload->listen({});
  ASSERT_TRUE(echoes(other) && echoes(other));
  EXPECT_TRUE(net::listen_on(net::resolve(port.address()).value()));
  send_all(deaf, as_bytes("flood 24"));
  wait_until([&] { return counters.slow_disconnects.get() == 1; });
  EXPECT_EQ(read_to_end(deaf).error, ECONNRESET);
  workload.reset();
  EXPECT_EQ(read_to_end(other).error, ECONNRESET);
}

TEST_F(ClientsTest, OutputThatTheKernelRefusesEndsInAReset) {
  start();
  const Fd client = connect();
  send_all(client, as_bytes("bye 32"));
  wait_until([&] { return counters.unsent_bytes.get() > 16 * kMiB; });
  fail_next_sendmsg = true;
  EXPECT_EQ(read_to_end(client).error, ECONNRESET);
  wait_for_no_connections();
}

// The kernel gives up on a closed socket whose peer does not read.
TEST_F(ClientsTest, AHalfClosedClientIsKeptUntilItsMachineHasEverything) {
  start();
  const Fd other = connect();
  const Fd client = connect();
  const int small = 16 * kKiB;
  ASSERT_EQ(::setsockopt(client.get(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small), 0);
  ASSERT_TRUE(echoes(other) && echoes(client));
  send_all(client, Bytes(48, '?'));
  ::shutdown(client.get(), SHUT_WR);
  wait_until([&] { return primary->state().open.size() == 1; });
  ASSERT_TRUE(echoes(other) && echoes(other));
  EXPECT_EQ(counters.connections.get(), 2);
  const Ending ending = read_to_end(client);
  EXPECT_EQ(ending.error, 0);
  EXPECT_EQ(ending.bytes.size(), 48 * ToyPrimary::kAnswerBytes);
  wait_until([&] { return counters.connections.get() == 1; });
}

TEST_F(ClientsTest, AClientThatHasLeftIsDroppedThoughNoPrimaryAnswers) {
  start();
  Fd client = connect();
  ASSERT_TRUE(echoes(client));
  hold();
  wait_until([&] { return counters.unreleased_bytes.get() == 0; });
  ::shutdown(client.get(), SHUT_WR);
  wait_until([&] { return counters.unreleased_bytes.get() > 0; });
  net::reset_on_close(client.get());  // as its machine answers the first keepalive once it has forgotten
  client = {};
  wait_until([&] { return counters.connections.get() == 0; });
}

TEST_F(ClientsTest, InputBehindAnUrgentByteArrives) {
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  while_stopped([&] {
    send_all(client, as_bytes("one"));
    EXPECT_EQ(::send(client.get(), "!", 1, MSG_OOB), 1);
    send_all(client, as_bytes("two"));
    wait_until([&] { return net::delivery_of(client.get()).outstanding_bytes == 0; });
    return true;
  });
  EXPECT_EQ(receive(client, 6), "onetwo");
}

TEST_F(ClientsTest, OneWorkloadsClientsLeaveDescriptorsForAnothers) {
  surroundings.descriptor_limit = 600;
  start();
  const ReservedPort other_port;
  ToyPrimary other_primary(surroundings.security, 1);
  WorkloadCounters other_counters{"other"};
  record.primary = other_primary.member();
  other_primary.set_record(record);
  record.spec.port = other_port.address().port;
  const auto other =
      Workload::start(surroundings, net::resolve(other_port.address()).value(), record, other_counters)
          .value();
  wait_until([&] { return counters.connected.get() == 1 && other_counters.connected.get() == 1; });
  std::vector<Fd> crowd;
  while (counters.refused.get() < 5) {
    crowd.push_back(net::start_connecting(net::resolve(port.address()).value()).value());
    wait_until([&] { return counters.accepted.get() + counters.refused.get() == crowd.size(); });
  }
  const Fd client = net::start_connecting(net::resolve(other_port.address()).value()).value();
  wait_until([&] { return other_counters.accepted.get() + other_counters.refused.get() == 1; });
  EXPECT_EQ(other_counters.accepted.get(), 1);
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

TEST_F(ClientsTest, AClientThatVanishesWithOutputUnderWayIsClosedButNotOneThatOnlyDoesNotRead) {
  surroundings.silence_limit = 500ms;
  start();
  const Fd idle = connect();
  const Fd resting = connect();
  send_all(resting, as_bytes("flood 16"));
  const Fd vanishing = connect();
  ASSERT_TRUE(echoes(idle) && echoes(vanishing));
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog drop_all{1, &drop};
  ASSERT_EQ(::setsockopt(vanishing.get(), SOL_SOCKET, SO_ATTACH_FILTER, &drop_all, sizeof drop_all), 0);
  send_all(vanishing, as_bytes("last words"));
  wait_until([&] { return primary->state().open.size() == 2; });
  EXPECT_TRUE(echoes(idle));
  EXPECT_EQ(receive(resting, 16 * kMiB).size(), 16 * kMiB);
}

TEST_F(ClientsTest, AClientThatReadsMayGoOverTheLimit) {
  start(4 * kMiB);
  const Fd client = connect();
  Bytes room(25 * kMiB);  // growing it on the way would be a pause in reading
  send_all(client, as_bytes("bye 24"));
  EXPECT_EQ(::recv(client.get(), room.data(), room.size(), MSG_WAITALL), 24 * kMiB);
}

TEST_F(ClientsTest, InputStopsAtTheWindowAndResumesAfterAFailover) {
  start();
  const Fd greedy = connect();
  const Fd modest = connect();
  ASSERT_TRUE(echoes(greedy) && echoes(modest));
  // No single client may fill the window, but each may send this much however long it has rested.
  const Bytes share = random_bytes(16 * kKiB, 4);
  std::vector<Fd> crowd(300);
  for (Fd& client : crowd) {
    client = connect();
    send_all(client, share);
    ASSERT_TRUE(receive(client, share.size()) == as_text(share));
  }
  hold();
  const Bytes bytes = random_bytes(24 * kMiB, 2);
  const std::jthread sender([&] { send_all(greedy, bytes); });
  for (const Fd& client : crowd) send_all(client, share);
  wait_until([&] { return counters.unreleased_bytes.get() >= 4 * kMiB; });
  send_all(modest, as_bytes("still here"));
  EXPECT_LT(counters.unreleased_bytes.get(), 4 * kMiB + 2 * kMaxEventData);

  workload->update(fail_over());
  EXPECT_EQ(receive(modest, 10), "still here");
  for (const Fd& client : crowd) EXPECT_TRUE(receive(client, share.size()) == as_text(share));
  EXPECT_TRUE(receive(greedy, bytes.size()) == as_text(bytes));
  EXPECT_EQ(counters.term.get(), 2);
}

TEST_F(ClientsTest, ARequestOvertakesAnotherClientsBurst) {
  start();
  const Fd greedy = connect();
  const Fd modest = connect();
  ASSERT_TRUE(echoes(greedy) && echoes(modest));
  hold();
  const Bytes burst = random_bytes(32 * kKiB, 3);
  send_all(greedy, burst);
  wait_until([&] { return counters.input_bytes.get() > 8 && counters.unreleased_bytes.get() > 0; });
  const uint64_t ahead = counters.unreleased_bytes.get();
  EXPECT_LT(ahead, 100);
  send_all(modest, as_bytes("next"));
  wait_until([&] { return counters.unreleased_bytes.get() > ahead; });

  workload->update(fail_over());
  EXPECT_EQ(receive(modest, 4), "next");
  EXPECT_TRUE(receive(greedy, burst.size()) == as_text(burst));
}

TEST_F(ClientsTest, AClientIsServedAsFastAsItReadsAndDisconnectedIfItStops) {
  start(8 * kMiB);
  const Fd client = connect();
  send_all(client, Bytes(50'000, '?'));
  const std::string answer(ToyPrimary::kAnswerBytes, 'x');
  for (int count = 0; count < 8000; ++count) {
    ASSERT_TRUE(receive(client, answer.size()) == answer);
    ASSERT_LT(counters.unsent_bytes.get(), 4 * kMiB);
  }
  wait_until([&] { return counters.slow_disconnects.get() == 1; });
  EXPECT_EQ(read_to_end(client).error, ECONNRESET);
  wait_for_no_connections();
}

TEST_F(ClientsTest, HeldInputStillArrivesAfterTheClientHasClosed) {
  start();
  const Fd client = connect();
  send_all(client, Bytes(3000, '?'));
  ::shutdown(client.get(), SHUT_WR);
  EXPECT_EQ(read_to_end(client).bytes.size(), 3000 * ToyPrimary::kAnswerBytes);
  wait_for_no_connections();
}

TEST_F(ClientsTest, ALookupFindsTheNewPrimaryWhenTheWatchIsSilent) {
  std::atomic<bool> wants_recheck = false;
  surroundings.recheck_etcd = [&] { wants_recheck = true; };
  start();
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  const protocol::Record next = fail_over();
  wants_recheck = false;
  wait_until([&] { return wants_recheck.load(); });
  workload->update(next);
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
