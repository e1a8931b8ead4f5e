// How a gateway's clients reach a program with a `main`.
#include <gmock/gmock.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

constexpr ConnectionId kOther = (ConnectionId{1} << kSlotShift) + 2;

void push_arrival(ServerHost& host, ConnectionId id, uint16_t inner, std::string_view peer = "192.0.2.1:5") {
  Bytes arrival;
  Arrival{peer, {80, inner}}.write(arrival);
  host.push(EventKind::kOpen, id, as_text(arrival));
}

// Opens a connection that asks for a case, and then sends as a gateway would.
class Sender {
 public:
  Sender(ServerHost& host, const std::string& lines, ConnectionId id = kOther, uint16_t inner = kServersPort)
      : host_(host), id_(id) {
    push_arrival(host, id, inner);
    host.push(EventKind::kData, id, lines);
    host.credit[id] += kFirstInputWindow - lines.size();
  }

  size_t send(size_t most) {  // until the window is shut
    size_t sent = 0;
    for (host_.settle(); sent < most && has_credit(); host_.settle()) {
      const size_t size = std::min({most - sent, host_.credit[id_], kMaxEventData});
      host_.credit[id_] -= size;
      host_.push(EventKind::kData, id_, std::string(size, 'x'));
      sent += size;
    }
    return sent;
  }
  void send_all(size_t size) {
    while ((size -= send(size)) > 0) host_.run_until([&] { return has_credit(); });
  }

 private:
  bool has_credit() const { return host_.credit[id_] > 0; }

  ServerHost& host_;
  ConnectionId id_;
};

TEST(Clients, TheProgramSeesTheirAddresses) {
  ServerHost host;
  host.push(EventKind::kOpen, kOther, "127.0.0.9:4321");
  host.fail_over_at_rest();
  EXPECT_EQ(host.play("peer", kOther), "127.0.0.9:4321\n");
  EXPECT_THAT(host.play("ipv6"), HasSubstr("= 0\n::ffff:127.0.0.1\n"));
}

TEST(Clients, UnreadInputOutlastsAFailoverAndTheClient) {
  ServerHost host;
  Sender(host, "deaf\n").send_all(100'000);
  host.push(EventKind::kShutdown, kOther);
  host.push(EventKind::kClose, kOther);
  host.fail_over_at_rest();
  EXPECT_EQ(host.play("hear"), "EPIPE, 100000 bytes, the end, EPIPE\n");
}

TEST(Clients, ALostGatewayIsNoCleanEnd) {
  for (const EventKind kind : {EventKind::kClose, EventKind::kCloseSlot}) {
    ServerHost host;
    Sender(host, "deaf\n").send_all(65536);
    host.push(kind, kOther);
    EXPECT_EQ(host.play("hear"), "EPIPE, 65536 bytes, ECONNRESET, EPIPE\n");
  }
}

TEST(Clients, OneThatHasShutItsSideGetsLateReplies) {
  ServerHost host;
  Sender(host, "late_reply\n").send_all(3 * kMiB);
  host.push(EventKind::kShutdown, kOther);
  host.fail_over_at_rest();
  host.run_until([&] { return host.received[kOther].ends_with("<closed>"); });
  EXPECT_EQ(host.received[kOther], "3145728 bytes\ndone\n<closed>");
}

TEST(Clients, AProgramThatHasShutItsSideStillHears) {
  ServerHost host;
  Sender(host, "shut_first\n").send_all(kMiB);
  EXPECT_EQ(host.received[kOther], "<shut>");
  host.push(EventKind::kShutdown, kOther);
  EXPECT_THAT(host.play("heard_after_shutdown"), HasSubstr("= 1048576"));
}

TEST(Clients, OneThatIsNotReadIsHeldBackAndLosesNothing) {
  ServerHost host({kServer, 32 * kMiB});
  const size_t sent = Sender(host, "deaf\n").send(64 * kMiB);
  EXPECT_LE(sent, kMiB);
  host.push(EventKind::kShutdown, kOther);
  EXPECT_EQ(host.play("hear"), fmt::format("a reply, {} bytes, the end, a reply\n", sent));
  EXPECT_THAT(host.refusals(), ::testing::IsEmpty());
}

TEST(Clients, WindowsGrowOnlyWithinTheirShareOfTheHeap) {
  ServerHost host({kServer, 64 * kMiB});
  host.play("second_port");  // which accepts one, and reads none
  size_t sent = 0;
  for (ConnectionId count = 0; count < 500; ++count)
    sent += Sender(host, "\n", kOther + count, 7001).send(kGiB);
  EXPECT_LE(sent, 4 * kMiB + 500 * kFirstInputWindow);
  EXPECT_THAT(host.refusals(), ::testing::IsEmpty());

  for (ConnectionId count = 500; count < 2000; ++count) Sender(host, "\n", kOther + count, 7001).send(kGiB);
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("closed a client")));
  EXPECT_EQ(host.guest().counters().failed_allocations, 0);
}

TEST(Clients, TheFurthestAheadAloneIsResetIfUnreadInputFillsItsShare) {
  ServerHost host({kServer, 32 * kMiB});
  Sender(host, "deaf\n").send(kGiB);
  for (size_t sent = 0; sent < 16 * kMiB; sent += kMaxEventData) {  // in place of a crowd
    host.push(EventKind::kData, kOther, std::string(kMaxEventData, 'x'));
    host.settle();
  }
  EXPECT_EQ(host.received[kOther], "<reset><closed>");
  EXPECT_EQ(host.play("hear"), "EPIPE, 0 bytes, ECONNRESET, EPIPE\n");
}

TEST(Clients, OneThatOutrunsABusyReaderIsSlowed) {
  ServerHost host({kServer, 32 * kMiB});
  Sender(host, "slow_reader\n").send_all(200 * kMaxEventData);
  EXPECT_EQ(host.await_notes(kOther), "read it all\n");
}

TEST(Clients, AWriteWaitsForOneThatReadsSlowly) {
  ServerHost host;
  const Sender sender(host, "flood\n1000000\n");
  for (size_t allowed = kOutputWindowOfClient; allowed < 1'000'000; allowed += kLeastOutputCredit) {
    host.fail_over_at_rest();
    EXPECT_EQ(host.received[kOther].size(), allowed);
    host.give_credit(kOther, kLeastOutputCredit);
  }
  EXPECT_THAT(host.play("flooded"), HasSubstr("= 1000000"));
}

TEST(Clients, AWriteThatMayNotWaitSaysSo) {
  ServerHost host;
  const Sender sender(host, "fill_without_waiting\n");
  host.give_credit(kOther, kLeastOutputCredit);
  EXPECT_THAT(host.await_notes(kOther), ::testing::EndsWith("x262144 then EAGAIN, 0\n"));
}

TEST(Clients, AWaitingWriteEndsOnceTheClientHasGone) {
  ServerHost host;
  const Sender sender(host, "flood\n1000000\n");
  host.push(EventKind::kBroken, kOther);
  EXPECT_THAT(host.play("flooded"), HasSubstr("= 262144"));
}

TEST(Clients, EachGoesToItsInnerPortOrIsClosed) {
  ServerHost host;
  host.play("second_port");
  for (const uint16_t inner : {7000, 7001, 7002}) push_arrival(host, kOther + inner, inner);
  EXPECT_EQ(host.play("peer", kOther + 7000), "192.0.2.1:5\n");
  EXPECT_EQ(host.received[kOther + 7001], "second");
  EXPECT_EQ(host.received[kOther + 7002], "<reset><closed>");
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("does not listen on port 7002")));
}

TEST(Clients, ThoseThatAreNotAcceptedAreBounded) {
  constexpr ConnectionId kWaiting = 4096;
  ServerHost host;
  host.play("second_port");  // which accepts one
  push_arrival(host, kOther, 7001);
  host.run_until([&] { return host.received.contains(kOther); });
  for (ConnectionId count = 1; count <= kWaiting + 1; ++count) push_arrival(host, kOther + count, 7001);
  host.settle();
  EXPECT_EQ(host.received[kOther + kWaiting], "");
  EXPECT_EQ(host.received[kOther + kWaiting + 1], "<reset><closed>");
  EXPECT_THAT(host.refusals(), Contains(HasSubstr("has not accepted")));
}

TEST(Clients, ALonePortIsNeverTakenForAnother) {
  for (const char* server : {"admin_port_first", "public_admin_port_first"}) {
    ServerHost host({.program = kServer, .arguments = {"", server}});
    EXPECT_EQ(host.received[TestHost::kClient], "<reset><closed>");
    EXPECT_THAT(host.refusals(), Contains(HasSubstr("--port 7000:INNER")));
  }
}

TEST(Clients, TheyReachALonePortOnceItOpens) {
  ServerHost host({.program = kServer, .arguments = {"", "public_admin_port_first"}});
  push_arrival(host, kOther, 7001);  // which makes it open the other
  host.run_until([&] { return host.received[kOther] == "7001"; });
  host.push(EventKind::kOpen, kOther + 1);
  host.run_until([&] { return !host.received[kOther + 1].empty(); });
  EXPECT_EQ(host.received[kOther + 1], "7000");
}

TEST(Clients, RemoteOnesNeverPassForLocalOnesOrForEachOther) {
  ServerHost host({.program = kServer, .arguments = {"", "two_sites"}});
  auto visit = [&, id = kOther](std::string_view peer, uint16_t inner) mutable {
    push_arrival(host, ++id, inner, peer);
    host.settle();
    return host.received[id];
  };
  EXPECT_EQ(visit("192.0.2.9:5", 7000), "192.0.2.1 192.0.2.9 ");
  EXPECT_EQ(visit("192.0.2.9:5", 7001), "192.0.0.8 192.0.2.9 ");
  const std::string first = visit("[2001:db8::1]:5", 7001);
  EXPECT_THAT(first, ::testing::MatchesRegex("192.0.0.8 2[45][0-9][.].*"));
  EXPECT_EQ(visit("[2001:db8::1]:6", 7001), first);
  EXPECT_NE(visit("[2001:db8::2]:5", 7001), first);
}

TEST(Clients, AWriteToOneThatWasForgottenFails) {
  ServerHost host;
  const Sender sender(host, "exit_at_the_end\n");
  host.push(EventKind::kForget, kOther);
  EXPECT_THAT(host.play("exit_at_the_end"), HasSubstr("EPIPE"));
}

TEST(Clients, ThoseThatAnEndedProgramHasNotHeardOutAreReset) {
  ServerHost host;
  Sender(host, "deaf\n").send_all(100);
  host.play("second_port");  // which accepts one
  for (const ConnectionId id : {kOther + 1, kOther + 2}) push_arrival(host, id, 7001);
  EXPECT_EQ(host.ask("exit\n"), "bye\n<closed>");
  EXPECT_EQ(host.received[kOther], "<reset><closed>");
  EXPECT_EQ(host.received[kOther + 1], "second<closed>");
  EXPECT_EQ(host.received[kOther + 2], "<reset><closed>");
}

TEST(Clients, AFileGoesOnToItsOwnThoughTheDescriptorIsReused) {
  ServerHost host;
  const Sender sender(host, "close_during_sendfile\n");
  while (!host.query(EventKind::kReadFile, "closed").empty()) continue;
  host.push(EventKind::kOpen, kOther + 1);
  host.give_credit(kOther, kMiB);
  host.run_until([&] { return host.received[kOther].size() == kMiB || !host.received[kOther + 1].empty(); });
  EXPECT_EQ(host.received[kOther + 1].size(), 0);
}

}  // namespace
}  // namespace ccr::testing
