// A connection's sequence numbers wrap, which takes more bytes than the simulation can carry.
#include <gtest/gtest.h>

#include "protocol/tcp/service.h"

namespace ccr::protocol::tcp {
namespace {

// Its socket has `unread` zeros.
struct LongLife : testing::Test, Kernel, Listener {
  struct Source : Socket {
    explicit Source(LongLife& owner) : test(owner) {}
    Gate& gate() override { return test.gate; }
    int begin() override { return 0; }
    Transfer read(std::span<uint8_t> into) override {
      const size_t count = std::min<uint64_t>(into.size(), test.unread);
      test.unread -= count;
      return {count, count == 0 ? EAGAIN : 0};
    }
    Transfer write(ByteView bytes) override { return {bytes.size()}; }
    uint64_t count_unacknowledged() override { return 0; }

    LongLife& test;
  };

  Result<std::unique_ptr<Socket>> open_socket(ConnectionId /*id*/, const Handshake& /*handshake*/,
                                              const Gate& initial) override {
    gate = initial;
    return std::make_unique<Source>(*this);
  }
  void send(const Segment& /*segment*/, Recipient /*recipient*/) override {}
  bool can_reach(const Ip& /*ip*/) override { return true; }
  void announce() override {}
  void answer(const Neighbour& /*neighbour*/) override {}
  uint64_t random() override { return 1; }
  void on_opened(Connection& /*connection*/) override {}
  void on_ready(Connection& /*connection*/) override {}

  Gate gate{};
  uint64_t unread = 0;
};

TEST_F(LongLife, APeerThatHasSentGigabytesSinceATakeoverHasNothingToResend) {
  ChangeWriter changes;
  changes.add({.id = 1,
               .status = Status{.phase = Phase::kOpen, .was_open = true},
               .handshake = Handshake{{Ip::parse("10.0.0.1").value(), 5555, 9000}}});
  Table table;
  ASSERT_TRUE(table.apply(changes.finish()));
  const Time now(1h);
  Service service(*this, *this, table, 1460, now);
  service.start(now);
  Header answer{gate.ack_limit, gate.first_unacked, 0, 100, kAck};
  ASSERT_EQ(pass_arriving(&gate, &answer), kPassAndTell);

  unread = 2 * kGiB + kMiB;
  service.on_socket_ready(1, true, false, true, false, now);
  Connection& connection = *service.find(1);
  while (unread > 0) connection.consume(connection.read(kMaxEventData).size());
  EXPECT_TRUE(service.unsettled().empty());
}

}  // namespace
}  // namespace ccr::protocol::tcp
