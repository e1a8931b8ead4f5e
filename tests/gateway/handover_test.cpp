// Both ends of a handover in one process, with a toy primary.
#include "gateway/handover.h"

#include <sys/mman.h>

#include <ctime>

#include "base/file.h"
#include "base/hash.h"
#include "tests/gateway/toy_primary.h"

namespace ccr::gateway::test {
namespace {

class HandoverTest : public testing::Test {
 protected:
  struct Side {
    explicit Side(const Surroundings& surroundings) : ports(surroundings, "127.0.0.1", metrics) {}
    Metrics metrics;
    Ports ports;
  };

  HandoverTest() {
    record.spec = {.id = 1, .name = "test", .port = port.address().port};
    record.primary = primary.member();
    primary.set_record(record);
    old->ports.apply({{record}, {}});
    old->ports.start_missing();
  }

  // Runs the old side's part once somebody connects.
  std::future<Result<>> offer() {
    return std::async(std::launch::async, [this] {
      net::Loop loop;
      std::optional<net::LocalSocket> successor;
      const net::Acceptor acceptor(
          loop, Fd(::dup(listener.get())),
          [&](Fd socket, const net::SocketAddress&) { successor.emplace(std::move(socket)); });
      run_until(loop, [&] { return successor.has_value(); });
      return hand_over(*successor, surroundings.security, "", old->ports);
    });
  }

  void hand_over_to_new() {
    std::future<Result<>> offered = offer();
    auto next = std::make_unique<Side>(surroundings);
    Takeover takeover = Takeover::begin(id, surroundings.security).value();
    ASSERT_TRUE(takeover.take(next->ports));
    takeover.dismiss();
    ASSERT_TRUE(offered.get());
    old = std::move(next);
    old->ports.apply({{record}, {}});
  }

  const WorkloadCounters& counters() const { return *old->metrics.workloads()[0]; }
  Fd connect() const { return connect_plainly(port.address()); }

  SecretFile secret;
  Surroundings surroundings = without_etcd(secret.load());
  ToyPrimary primary{surroundings.security, 1};
  ReservedPort port;
  protocol::Record record;
  const protocol::GatewayId id = random_id();
  const Fd listener = net::listen_locally(handover_socket_name(id)).value();
  std::unique_ptr<Side> old = std::make_unique<Side>(surroundings);
};

TEST_F(HandoverTest, ConnectionsInEveryStateGoOn) {
  std::vector<Fd> idle(300);  // more than one packet carries
  for (Fd& client : idle) client = connect();
  const Fd behind = connect();
  const Bytes bytes = random_bytes(20 * kMiB, 1);
  send_all(behind, bytes);
  const Fd closed_by_guest = connect();
  send_all(closed_by_guest, as_bytes("bye 16"));
  const Fd half_closed = connect();
  send_all(half_closed, as_bytes("flood 16"));
  ::shutdown(half_closed.get(), SHUT_WR);
  const Fd held = connect();
  send_all(held, Bytes(8000, '?'));
  wait_until([&] { return counters().unsent_bytes.get() > 30 * kMiB; });

  hand_over_to_new();
  EXPECT_TRUE(receive(behind, kMiB + 1) == as_text(bytes).substr(0, kMiB + 1));
  hand_over_to_new();
  EXPECT_TRUE(receive(behind, bytes.size() - kMiB - 1) == as_text(bytes).substr(kMiB + 1));
  for (const Fd* client : {&closed_by_guest, &half_closed}) {
    const Ending ending = read_to_end(*client);
    EXPECT_EQ(ending.error, 0);
    EXPECT_EQ(ending.bytes.size(), 16 * kMiB);
  }
  ::shutdown(held.get(), SHUT_WR);
  EXPECT_EQ(read_to_end(held).bytes.size(), 8000 * ToyPrimary::kAnswerBytes);
  for (const Fd& client : idle) ASSERT_TRUE(echoes(client));
  EXPECT_TRUE(echoes(connect()));
}

TEST_F(HandoverTest, AProxysHeaderMayEndAtTheSuccessor) {
  surroundings.proxies = {{Network::parse("127.0.0.0/8").value()}, 1h};
  hand_over_to_new();
  const Fd silent = connect();
  const Fd begun = connect();
  send_all(begun, as_bytes("PROXY TCP4 192.0.2.1 "));
  const Fd whole = connect();
  send_all(whole, as_bytes("PROXY UNKNOWN\r\nfirst"));
  ASSERT_EQ(receive(whole, 5), "first");
  EXPECT_EQ(primary.state().open.size(), 1);

  hand_over_to_new();
  send_all(begun, as_bytes("192.0.2.2 1 2\r\n"));
  send_all(silent, as_bytes("PROXY UNKNOWN\r\n"));
  for (const Fd* client : {&silent, &begun, &whole}) EXPECT_TRUE(echoes(*client));
}

TEST_F(HandoverTest, ASuccessorMayDemandHeadersButOnlyOfNewConnections) {
  const Fd earlier = connect();
  ASSERT_TRUE(echoes(earlier));
  surroundings.proxies = {{Network::parse("127.0.0.0/8").value()}, 500ms};
  hand_over_to_new();
  EXPECT_EQ(read_to_end(connect()).error, ECONNRESET);
  EXPECT_EQ(counters().refused.get(), 1);
  EXPECT_TRUE(echoes(earlier));
  EXPECT_EQ(primary.state().open.size(), 1);
}

TEST_F(HandoverTest, InputThatWasNotReleasedIsSentAgain) {
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  primary.change([](ToyPrimary::State& state) { state.holding = true; });
  send_all(client, as_bytes("kept"));
  wait_until([&] { return counters().unreleased_bytes.get() > 0; });
  hand_over_to_new();

  ToyPrimary::State state = primary.state();
  state.holding = false;
  ToyPrimary next(surroundings.security, ++record.term);
  next.change([&](ToyPrimary::State& its) { its = state; });
  record.primary = next.member();
  ++record.version;
  next.set_record(record);
  old->ports.apply({{record}, {}});
  EXPECT_EQ(receive(client, 4), "kept");
  EXPECT_TRUE(echoes(client));
}

TEST_F(HandoverTest, UnsentOutputIsStoredWhileClientsAreServed) {
  const Fd other = connect();
  const Fd behind = connect();
  const int buffer = 256 * kKiB;  // or the kernel may grow it until it holds the rest
  ASSERT_EQ(::setsockopt(behind.get(), SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer), 0);
  const Bytes bytes = random_bytes(30 * kMiB, 1);
  send_all(behind, bytes);
  wait_until([&] { return counters().input_bytes.get() == bytes.size(); });
  ASSERT_TRUE(echoes(other));

  size_t taken = 0;
  const auto go_on = [&]() -> Result<> {
    if (taken > 0) return {};
    taken = 10 * kMiB + 1;
    EXPECT_TRUE(receive(behind, taken) == as_text(bytes).substr(0, taken));
    EXPECT_TRUE(echoes(other));
    return {};
  };
  const Ports::EstateFiles files = old->ports.store_ahead(go_on).value();
  ASSERT_GT(taken, 0);
  const auto file_size = [](const Fd& file) { return ::lseek(file.get(), 0, SEEK_END); };
  const off_t before_pause = file_size(files.at(1)->finish({}).value());

  std::promise<bool> verdict;
  const Bequest bequest = old->ports.pause(verdict.get_future().share(), files).at(0).get().value();
  verdict.set_value(true);
  EXPECT_LT(file_size(bequest.estate), before_pause + kMiB);
  const Estate estate = read_estate(bequest.estate.get()).value();
  std::string unsent;
  for (const ClientState& client : estate.clients) {
    for (const Blob& chunk : client.unsent_output) unsent += as_text(chunk.view());
  }
  EXPECT_GT(unsent.size(), kMiB);
  EXPECT_TRUE(as_text(bytes).ends_with(unsent));
}

TEST_F(HandoverTest, AnotherSecretIsRefused) {
  std::future<Result<>> offered = offer();
  const SecretFile other(2);
  EXPECT_EQ(Takeover::begin(id, other.load()).error().message,
            "the other process says: the new process has a different secret");
  EXPECT_FALSE(offered.get());
  EXPECT_TRUE(echoes(connect()));
}

TEST_F(HandoverTest, ASuccessorThatFailsHalfwayLeavesTheSocketsAlone) {
  const Fd client = connect();
  ASSERT_TRUE(echoes(client));
  ReservedPort second_port;
  protocol::Record second = record;
  second.spec = {.id = 2, .name = "second", .port = second_port.address().port};
  second.primary = {};
  old->ports.apply({{second}, {}});
  old->ports.start_missing();
  {
    const ReservedPort third_port;
    second.spec.port = third_port.address().port;
    Side next(surroundings);  // it cannot take a workload that it has
    next.ports.apply({{second}, {}});
    next.ports.start_missing();
    std::future<Result<>> offered = offer();
    EXPECT_FALSE(Takeover::begin(id, surroundings.security).value().take(next.ports));
    EXPECT_EQ(offered.get().error().message, "the other process says: second was offered twice");
  }
  send_all(client, as_bytes("bye 8"));
  const Ending ending = read_to_end(client);
  EXPECT_EQ(ending.error, 0);
  EXPECT_EQ(ending.bytes.size(), 8 * kMiB);
}

void check_sample(const std::string& name, size_t byte_of_index) {
  Bytes sample = read_file(Path(CCR_SAMPLES) / name / "estate", kMiB).value();
  const Fd file(::memfd_create("sample", MFD_CLOEXEC));
  ASSERT_TRUE(write_at(file.get(), sample, 0));
  const Estate estate = read_estate(file.get()).value();
  EXPECT_EQ(estate.stream.record.spec.name, "sample");
  EXPECT_EQ(std::tie(estate.stream.id, estate.stream.progress, estate.stream.progress_term,
                     estate.stream.next_connection, estate.stream.output_received, estate.stream.input_begin),
            std::tuple(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(as_text(estate.stream.input.at(0).view()), "input");
  const ClientState& client = estate.clients.at(0);
  EXPECT_EQ(std::tie(client.id, client.peer, client.input_ended, client.output_ended, client.guest_closed,
                     client.window_bytes),
            std::tuple(3, "192.0.2.1:4000", true, false, true, 2048));
  EXPECT_EQ(as_text(client.held_input.view()), "held");
  EXPECT_EQ(as_text(client.unsent_output.at(0).view()), std::string(4096, 'o'));

  sample.at(byte_of_index) ^= 1;
  ASSERT_TRUE(write_at(file.get(), sample, 0));
  EXPECT_EQ(read_estate(file.get()).error().message, "the old gateway's state is damaged");
}

TEST(Estate, TheSampleOfVersion1IsRefused) {
  const Fd file(::memfd_create("sample", MFD_CLOEXEC));
  ASSERT_TRUE(write_at(file.get(), read_file(Path(CCR_SAMPLES) / "handover-v1/estate", kMiB).value(), 0));
  EXPECT_EQ(read_estate(file.get()).error().message, "upgrade the old gateway to ccr 0.4 first");
}
TEST(Estate, TheSampleOfVersion3HasDialsAndWindows) {
  check_sample("handover-v3", 4136);
  const Fd file(::memfd_create("sample", MFD_CLOEXEC));
  ASSERT_TRUE(write_at(file.get(), read_file(Path(CCR_SAMPLES) / "handover-v3/estate", kMiB).value(), 0));
  const ClientState client = read_estate(file.get()).value().clients.at(0);
  EXPECT_EQ(std::pair(client.dial, client.flow), std::pair(Dial::kConnecting, Flow{7, 8, true, false}));
}
TEST(Estate, TheSampleOfVersion2IsReadAndDamageIsRefused) { check_sample("handover-v2", 4136); }

TEST(Estate, InputThatWasReadAheadTakesAVersionThatOlderGatewaysRefuse) {
  for (const auto& [held, version] : {std::pair<size_t, int>(kMaxEventData, 2), {kMaxEventData + 1, 4}}) {
    const Estate estate{.clients = {{.held_input = Blob(Bytes(held, 'x'))}}};
    const Fd file = EstateFile::create().value()->finish(estate).value();
    uint64_t written = 0;
    ASSERT_EQ(::pread(file.get(), &written, sizeof written, sizeof written), sizeof written);
    EXPECT_EQ(written, version);
    EXPECT_EQ(read_estate(file.get()).value().clients.at(0).held_input.size(), held);
  }
}

// Reading is the yardstick, in CPU time. When writing was quadratic, it took over 100 times as long.
TEST(Estate, ManyClientsAreWrittenAboutAsFastAsTheyAreRead) {
  const Estate estate{.clients = std::vector<ClientState>(40'000)};
  const auto least_cost = [](const auto& work) {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int round = 0; round < 3; ++round) {
      const std::clock_t before = std::clock();
      work();
      least = std::min(least, std::clock() - before);
    }
    return std::max<std::clock_t>(least, CLOCKS_PER_SEC / 100);
  };
  Fd file;
  const auto writing = least_cost([&] { file = EstateFile::create().value()->finish(estate).value(); });
  const auto reading = least_cost([&] { EXPECT_EQ(read_estate(file.get()).value().clients.size(), 40'000); });
  EXPECT_LT(writing, 30 * reading);
}

}  // namespace
}  // namespace ccr::gateway::test
