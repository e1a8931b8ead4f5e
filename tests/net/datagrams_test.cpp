#include "net/datagrams.h"

#include <thread>

#include "peers/pulses.h"
#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

class DatagramsTest : public testing::Test {
 protected:
  static Datagrams open(const SecretFile& secret) {
    return Datagrams::open({"127.0.0.1", 0}, secret.load()).value();
  }
  // Loopback keeps their order, so all that was sent before has been judged by then.
  std::vector<std::string> received() {
    open(secret_).send(receiver_.address(), as_bytes("end"));
    std::vector<std::string> messages;
    std::stop_source stop;
    const auto on_message = [&](ByteView message, Time) {
      messages.emplace_back(as_text(message));
      if (messages.back() == "end") stop.request_stop();
    };
    receiver_.receive(on_message, stop.get_token());
    messages.pop_back();
    return messages;
  }

  SecretFile secret_;
  Datagrams receiver_ = open(secret_);
};

TEST_F(DatagramsTest, OnlyThoseSignedWithAnAcceptedSecretArrive) {
  secret_.write(".next", 2);
  secret_.write(".old", 3);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    open(SecretFile(seed)).send(receiver_.address(), as_bytes(std::to_string(seed)));
  }
  EXPECT_THAT(received(), testing::ElementsAre("1", "2", "3"));
}

TEST_F(DatagramsTest, AKeyIsReadAgainOnceItIsOldOrDoesNotFit) {
  const Security security = secret_.load();
  const ByteView message = as_bytes("pulse");
  const Signature before = security.sign(message);
  const Signature after = SecretFile(2).load().sign(message);
  secret_.write("", 2);
  EXPECT_EQ(security.sign(message, 1h), before);
  EXPECT_TRUE(security.accepts(message, after, 1h));
  EXPECT_FALSE(security.accepts(message, before, 1h));
  secret_.write("", 1);
  EXPECT_EQ(security.sign(message, 1ns), before);
}

TEST_F(DatagramsTest, GarbageAndAlteredPacketsAreIgnored) {
  const Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SocketAddress to = resolve(receiver_.address()).value();
  const auto send = [&](ByteView bytes) {
    ASSERT_GE(::sendto(socket.get(), bytes.data(), bytes.size(), 0, to.get(), to.size), 0);
  };
  Bytes packet;
  append(packet, as_bytes("CCRD"));
  append(packet, secret_.load().sign(as_bytes("whole")));
  append(packet, as_bytes("whole"));
  for (size_t at = 0; at < packet.size(); ++at) {
    send(ByteView(packet).first(at));
    Bytes altered = packet;
    altered[at] ^= 1;
    send(altered);
  }
  send(random_bytes(10'000, 1));
  send(packet);
  EXPECT_THAT(received(), testing::ElementsAre("whole"));
}

// The kernel may take a moment to begin stamping packets, so the first ones need not show it.
TEST_F(DatagramsTest, TheTimeThatOneWaitsToBeReadIsLeftOut) {
  const Datagrams sender = open(secret_);
  std::stop_source stop;
  Time read_from{};
  int tries = 0;
  const auto send = [&] {
    sender.send(receiver_.address(), as_bytes("pulse"));
    std::this_thread::sleep_for(20ms);
    read_from = Clock::now();
  };
  send();
  receiver_.receive(
      [&](ByteView, Time arrived) {
        arrived < read_from || ++tries == 200 ? void(stop.request_stop()) : send();
      },
      stop.get_token());
  EXPECT_LT(tries, 200);
}

TEST_F(DatagramsTest, AStopEndsTheWait) {
  bool ended = false;
  {
    const std::jthread thread([&](const std::stop_token& stop) {
      receiver_.receive([](ByteView, Time) {}, stop);
      ended = true;
    });
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_TRUE(ended);
}

TEST_F(DatagramsTest, APortThatIsTakenIsNamed) {
  const Result<Datagrams> second = Datagrams::open(receiver_.address(), secret_.load());
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, testing::HasSubstr(receiver_.address().text() + " for UDP"));
}

TEST(Pulses, HaveTheDocumentedLayoutAndNoOther) {
  Bytes bytes = peers::encode({2, 3, {protocol::Pulse::Kind::kSwamped, 5, 300}});
  ASSERT_EQ(bytes, (Bytes{1, 4, 2, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 5, 0xac, 2}));
  EXPECT_EQ(peers::encode(peers::decode_pulse(bytes).value_or(peers::AddressedPulse())), bytes);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(peers::decode_pulse(ByteView(bytes).first(size)));
  for (const size_t at : {0, 1}) {
    Bytes later = bytes;
    later[at] = at == 0 ? 2 : 8;
    EXPECT_FALSE(peers::decode_pulse(later));
  }
}

TEST(Pulses, AKnockNamesItsSenderIfThatFitsADatagram) {
  const protocol::Pulse knock{protocol::Pulse::Kind::kKnock, UINT64_MAX, UINT64_MAX};
  for (const size_t size : {9, 200, 201}) {
    const Bytes bytes = peers::encode({2, 3, knock, std::string(size, 'h')});
    EXPECT_LE(bytes.size(), Datagrams::kMaxSize);
    EXPECT_EQ(peers::decode_pulse(bytes).value_or(peers::AddressedPulse()).sender.size(), size % 201);
    EXPECT_FALSE(peers::decode_pulse(ByteView(bytes).first(bytes.size() - 1)));
  }
}

}  // namespace
}  // namespace ccr::net::test
