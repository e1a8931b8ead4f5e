// Paced connections, several ports and dials. Each test hands its gateway over at the points that matter.
#include <poll.h>

#include "tests/gateway/toy_primary.h"

namespace ccr::gateway::test {
namespace {

constexpr ConnectionId kClient = 1, kDial = kOutboundBit | 1;

class FlowTest : public testing::Test {
 protected:
  FlowTest() {
    record.spec = {.port = port.address().port,
                   .client_buffer_bytes = 64 * kKiB,
                   .streams = protocol::StreamKind::kPaced,
                   .port_map = {{port.address().port, 80}, {second_port.address().port, 443}},
                   .destinations = {bank.address().text(), fmt::format("localhost:{}", bank.address().port)}};
    record.primary = primary.member();
    record.notaries = {{.host = "toy"}};
    primary.set_record(record);
    primary.change([](ToyPrimary::State& state) { state.scripted = true; });
    workload = Workload::start(surroundings, net::resolve(port.address()).value(), record, counters).value();
    wait_until([&] { return counters.connected.get() == 1; });
  }

  Fd connect() {
    Fd client = connect_plainly(port.address());
    await(kClient, "<open 80>");
    return client;
  }
  std::string heard(ConnectionId id) { return primary.state().heard[id]; }
  void await(ConnectionId id, std::string_view ending) {
    wait_until([&] { return heard(id).ends_with(ending); });
  }
  Fd listen_as_bank() const { return net::resolve(bank.address()).and_then(net::listen_on).value(); }
  static Fd accept_from(const Fd& listener) {
    pollfd entry{listener.get(), POLLIN};
    ::poll(&entry, 1, 60'000);
    return Fd(::accept(listener.get(), nullptr, nullptr));
  }

  Estate hand_over() {
    std::promise<bool> is_olds, is_news;
    const Bequest bequest =
        workload->pause(is_olds.get_future().share(), EstateFile::create().value()).get().value();
    Inheritance inheritance{read_estate(bequest.estate.get()).value(), {}};
    for (const int socket : bequest.sockets) inheritance.sockets.emplace_back(::dup(socket));
    is_olds.set_value(false);
    workload.reset();
    workload = Workload::inherit(surroundings, std::move(inheritance), is_news.get_future().share(), counters)
                   .value();
    is_news.set_value(true);
    return read_estate(bequest.estate.get()).value();
  }

  SecretFile secret;
  Surroundings surroundings = without_etcd(secret.load());
  ToyPrimary primary{surroundings.security, 1};
  ReservedPort port, second_port, bank;
  protocol::Record record;
  WorkloadCounters counters{"test"};
  std::unique_ptr<Workload> workload;
};

TEST_F(FlowTest, EachPortTellsItsMapping) {
  const Fd first = connect();
  hand_over();
  const Fd second = connect_plainly(second_port.address());
  await(kClient + 1, "<open 443>");
  EXPECT_EQ(heard(kClient), "<open 80>");
}

TEST_F(FlowTest, InputPassesOnlyAsFarAsItsCredit) {
  const Fd client = connect();
  send_all(client, as_bytes(std::string(kFirstInputWindow - 1, 'x') + "abcd"));
  ::shutdown(client.get(), SHUT_WR);
  await(kClient, "xa");
  EXPECT_EQ(hand_over().clients.at(0).flow.input_credit, 0);
  primary.say({EventKind::kCredit, kClient, data_of(2)});
  await(kClient, "xabc");
  EXPECT_EQ(counters.input_bytes.get(), kFirstInputWindow + 2);
  primary.say({EventKind::kCredit, kClient, data_of(100)});
  await(kClient, "xabcd<shut 0>");

  hand_over();
  primary.say({EventKind::kData, kClient, as_bytes("late")});
  primary.say({EventKind::kClose, kClient, {}});
  const Ending ending = read_to_end(client);
  EXPECT_EQ(std::pair(as_text(ending.bytes), ending.error), std::pair(std::string_view("late"), 0));
  wait_until([&] { return counters.connections.get() == 0; });
}

TEST_F(FlowTest, APartOfALongRequestIsKnownForOne) {
  const Fd client = connect();
  primary.change([](ToyPrimary::State& state) { state.heard.clear(); });
  send_all(client, as_bytes(std::string(kFirstInputWindow / 2, 'x') + "\n"));
  await(kClient, "\n");
  EXPECT_NE(heard(kClient).find("x<credit 0>"), std::string::npos);
}

TEST_F(FlowTest, TheGuestMayShutItsSideFirst) {
  const Fd client = connect();
  primary.say({EventKind::kShutdown, kClient, {}});
  EXPECT_EQ(read_to_end(client).error, 0);
  hand_over();
  send_all(client, as_bytes("more"));
  ::shutdown(client.get(), SHUT_WR);
  await(kClient, "more<shut 0><close 0>");
  wait_until([&] { return counters.connections.get() == 0; });
}

TEST_F(FlowTest, CreditIsForWhatTheSocketHasTakenAndASlowReaderStays) {
  const Fd client = connect();
  const auto credit = [&] {
    std::istringstream words(heard(kClient).substr(std::string("<open 80>").size()));
    size_t total = 0;
    for (size_t number = 0; words.ignore(100, ' ') >> number;) total += number;
    return total;
  };
  const Bytes piece(kMaxEventData, 'x');
  size_t sent = 0;
  wait_until([&] {
    for (; sent + piece.size() <= kOutputWindowOfClient + credit(); sent += piece.size())
      primary.say({EventKind::kData, kClient, piece});
    return counters.unsent_bytes.get() > kOutputWindowOfClient / 2;
  });
  hand_over();
  std::this_thread::sleep_for(600ms);  // a client of a callback guest would be closed by now
  EXPECT_EQ(receive(client, sent).size(), sent);
  wait_until([&] { return credit() + kLeastOutputCredit > sent; });
  EXPECT_LE(credit(), sent);
}

TEST_F(FlowTest, AResetIsNoOrderlyEndAndKeepsWhatWasSent) {
  Fd client = connect();
  send_all(client, as_bytes(std::string(kFirstInputWindow, 'x') + "rest"));
  wait_until([&] { return counters.input_bytes.get() == kFirstInputWindow; });
  net::reset_now(client.get());
  wait_until([&] {
    primary.say({EventKind::kData, kClient, as_bytes("reply")});
    return heard(kClient).find("<broken 0>") != std::string::npos;
  });
  hand_over();
  primary.say({EventKind::kCredit, kClient, data_of(100)});
  await(kClient, "rest<close 0>");
  EXPECT_THAT(heard(kClient), testing::Not(testing::HasSubstr("<shut")));
}

TEST_F(FlowTest, ADialIsMadeOnceWhereverAHandoverFindsIt) {
  const Fd listener = listen_as_bank();
  for (ConnectionId id = kDial; id < kDial + 20; ++id) {
    primary.say({EventKind::kConnect, id, as_bytes(record.spec.destinations.at(id % 2))});
    primary.say({EventKind::kData, id, as_bytes(std::to_string(id))});
    hand_over();
    const Fd accepted = accept_from(listener);
    EXPECT_EQ(receive(accepted, std::to_string(id).size()), std::to_string(id));
    send_all(accepted, as_bytes("ok"));
    await(id, "ok");
    EXPECT_EQ(heard(id), "<open 0>ok");
  }
  EXPECT_FALSE(Fd(::accept(listener.get(), nullptr, nullptr)));
}

TEST_F(FlowTest, APeerGetsNoByteOfADialThatTheGuestMaySeeFail) {
  const Fd listener = listen_as_bank();
  primary.change([](ToyPrimary::State& state) { state.holding = true; });
  Bytes events;
  append_event(events, {EventKind::kConnect, kDial, as_bytes(record.spec.destinations.at(0))});
  append_event(events, {EventKind::kData, kDial, as_bytes("pay")});
  primary.say(events);
  const Fd accepted = accept_from(listener);
  wait_until([&] { return hand_over().clients.at(0).dial == Dial::kDone; });
  hand_over();
  primary.change([](ToyPrimary::State& state) { state.retiring = true; });
  const Ending ending = read_to_end(accepted);
  EXPECT_EQ(std::pair(as_text(ending.bytes), ending.error), std::pair(std::string_view(), ECONNRESET));
}

TEST_F(FlowTest, WhatWasSentBeforeACloseStillArrives) {
  const Fd listener = listen_as_bank();
  Bytes events;
  append_event(events, {EventKind::kConnect, kDial, as_bytes(record.spec.destinations.at(0))});
  append_event(events, {EventKind::kData, kDial, as_bytes("note")});
  append_event(events, {EventKind::kClose, kDial, {}});
  primary.say(events);
  const Ending ending = read_to_end(accept_from(listener));
  EXPECT_EQ(std::pair(as_text(ending.bytes), ending.error), std::pair(std::string_view("note"), 0));
}

TEST_F(FlowTest, AClosedClientThatOnlyWritesIsReset) {
  const Fd client = connect();
  for (int count = 0; count < 4; ++count) primary.say({EventKind::kData, kClient, Bytes(60 * kKiB)});
  primary.say({EventKind::kClose, kClient, {}});
  wait_until(
      [&] { return ::send(client.get(), "x", 1, MSG_NOSIGNAL | MSG_DONTWAIT) < 0 && errno != EAGAIN; });
}

TEST_F(FlowTest, AFailedDialSaysWhyAndOnlyTheListIsDialled) {
  primary.say({EventKind::kConnect, kDial, as_bytes(record.spec.destinations.at(0))});
  await(kDial, fmt::format("<close {}>", ECONNREFUSED));
  ConnectionId id = kDial;
  for (const std::string& unlisted : {second_port.address().text(), std::string(), std::string("\xff\n:")}) {
    primary.say({EventKind::kConnect, ++id, as_bytes(unlisted)});
    await(id, fmt::format("<close {}>", EACCES));
  }
  EXPECT_EQ(counters.accepted.get(), 0);
}

}  // namespace
}  // namespace ccr::gateway::test
