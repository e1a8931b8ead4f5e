// Whose turn comes, with the test in the place of the workload's thread and of the primary.
#include "tests/gateway/toy_primary.h"
#include "tests/protocol/lone_stream.h"

namespace ccr::gateway::test {
namespace {

class ClientTurnsTest : public protocol::LoneStream {
 protected:
  ClientTurnsTest() {
    const protocol::Spec spec{.port = port.address().port};
    clients.change_ports(open_ports(net::resolve(port.address()).value(), spec).value(), spec);
  }

  void serve_until(const std::function<bool()>& condition) {
    run_until(loop, [&] {
      clients.serve(started);  // time stands still, so no client is taken for deaf
      return condition();
    });
  }
  void fill_window() {
    while (stream.has_room()) stream.push({EventKind::kData, 0, Bytes(100)});
    stream.tick(started);
    clients.serve(Clock::now());
  }
  void answer_until_passed(const Fd& client, size_t bytes) {
    const uint64_t end = stream.input_end() + bytes;
    send_all(client, Bytes(bytes));
    serve_until([&] {
      stream.tick(started);
      stream.on_message(kPrimary, protocol::Output{1, 0, stream.input_end(), 0, {}}, started);
      return stream.input_end() >= end;
    });
    clients.serve(started);
  }
  void make_room(uint64_t bytes) {
    const uint64_t released = stream.input_end() + bytes - 4 * kMiB;
    stream.on_message(kPrimary, protocol::Output{1, 0, released, 0, {}}, Clock::now());
    ASSERT_TRUE(stream.has_room());
  }

  ReservedPort port;
  WorkloadCounters counters{"test"};
  net::Loop loop;
  Intake intake{loop, std::make_unique<net::Loop>(), 0};
  Clients clients{loop, intake, {.descriptor = INT_MAX}, stream, counters};
};

TEST_F(ClientTurnsTest, ANewClientIsAcceptedThoughAnOldOneTakesAllNewRoom) {
  const Fd busy = connect_plainly(port.address());
  serve_until([&] { return clients.count() == 1; });
  fill_window();
  send_all(busy, Bytes(400));
  serve_until([&] { return clients.unread_since().has_value(); });
  const Fd late = connect_plainly(port.address());
  make_room(200);
  serve_until([&] { return clients.count() == 2; });
}

TEST_F(ClientTurnsTest, AClientIsHeardHoweverMuchWaitsThatItDidNotAskFor) {
  const Fd client = connect_plainly(port.address());
  serve_until([&] { return clients.count() == 1; });
  answer_until_passed(client, 80);
  const Bytes news(kMaxEventData);
  for (size_t size = 0; size < 32 * kMiB; size += news.size()) clients.deliver({EventKind::kData, 1, news});
  clients.serve(started);
  answer_until_passed(client, 80);
  answer_until_passed(client, 700);
  EXPECT_GT(counters.unsent_bytes.get(), 16 * kMiB);
}

TEST_F(ClientTurnsTest, ADrainResetsNoClientThatWaitsToBeAccepted) {
  fill_window();
  const Fd late = connect_plainly(port.address());
  clients.listen({});
  EXPECT_EQ(clients.count(), 1);
}

}  // namespace
}  // namespace ccr::gateway::test
