#include <future>

#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

using testing::HasSubstr;
using Cause = Closed::Cause;

class LinkTest : public testing::Test {
 protected:
  Link dial(const Address& address) {
    return Link::dial(loop, security, address, {{"kind", "test"}}, dialer.handlers());
  }
  Link accept() { return Link::accept(loop, reception.next().incoming, acceptor.handlers()); }
  Closed ending(const Recorder& end) {
    run_until(loop, [&] { return end.closed.has_value(); });
    return *end.closed;
  }
  std::pair<BlockingLink, BlockingLink> blocking_pair() {
    auto dialed =
        std::async([&] { return BlockingLink::dial(security, reception.address(), {}, kPatience); });
    BlockingLink accepted = BlockingLink::accept(reception.next().incoming, kPatience);
    return {dialed.get().value(), std::move(accepted)};
  }

  SecretFile secret;
  Security security = secret.load();
  Loop loop;
  Reception reception{loop, security};
  Recorder dialer;
  Recorder acceptor;
};

TEST_F(LinkTest, CarriesFramesOfEverySizeBothWays) {
  std::vector<Bytes> frames;
  for (const size_t size : {0, 1, 16'379, 16'380, 16'381, 16'384, 100'000, 4 << 20, 7}) {
    frames.push_back(random_bytes(size, size));
  }
  const auto send_all = [&](Link& link) {
    for (const ByteView frame : frames)
      link.send({frame.first(frame.size() / 3), frame.subspan(frame.size() / 3)});
  };
  Link out = dial(reception.address());
  send_all(out);
  Link in = accept();
  send_all(in);
  run_until(loop, [&] { return dialer.frames.size() + acceptor.frames.size() == 2 * frames.size(); });
  EXPECT_TRUE(dialer.frames == frames && acceptor.frames == frames);
  EXPECT_TRUE(dialer.opened && out.is_open());
  EXPECT_EQ(out.version(), kSpokenVersions.highest);
  EXPECT_EQ(out.queued_bytes(), 0);
  EXPECT_GT(out.sent_bytes(), kMaxFrameSize);
}

TEST_F(LinkTest, AFrameBehindTheHelloArrivesWithNoFurtherTraffic) {
  Link out = dial({"localhost", reception.address().port});
  out.send({as_bytes("early")});
  Reception::Caller caller = reception.next();
  EXPECT_EQ(caller.hello.at("kind"), "test");
  const Link in = Link::accept(loop, std::move(caller.incoming), acceptor.handlers());
  run_until(loop, [&] { return !acceptor.frames.empty(); });
  EXPECT_EQ(as_text(acceptor.frames[0]), "early");
}

TEST_F(LinkTest, LastFramesArriveBeforeTheEnd) {
  Link out = dial(reception.address());
  Link in = accept();
  run_until(loop, [&] { return dialer.opened; });
  out.send({as_bytes("goodbye")});
  out = {};
  EXPECT_EQ(ending(acceptor).cause, Cause::kPeerClosed);
  EXPECT_EQ(acceptor.frames.size(), 1);
  EXPECT_FALSE(dialer.closed);
  in.send({as_bytes("ignored")});
  EXPECT_EQ(in.queued_bytes(), 0);
}

TEST_F(LinkTest, AHandlerMayDropItsLink) {
  Link out = dial(reception.address());
  out.send({as_bytes("one")});
  out.send({as_bytes("two")});
  std::string seen;
  Link in;
  in = Link::accept(loop, reception.next().incoming, {.on_frame = [&](ByteView frame) {
                      in = {};
                      seen += as_text(frame);
                    }});
  EXPECT_EQ(ending(dialer).cause, Cause::kPeerClosed);
  EXPECT_EQ(seen, "one");
}

TEST_F(LinkTest, OutlastsAChangeOfTrafficKey) {
  constexpr size_t kFrames = 70'000;
  Link out = dial(reception.address());
  const Link in = accept();
  for (size_t i = 0; i < kFrames; ++i) {
    out.send({as_bytes("x")});
    out.flush();
    if (i % 1000 == 0) loop.run_once(Time::min());
  }
  run_until(loop, [&] { return acceptor.frames.size() == kFrames; });
  EXPECT_FALSE(acceptor.closed);
}

TEST_F(LinkTest, ARefusalIsHeardDespitePipelinedBulk) {
  const Bytes frame(kMaxFrameSize);
  Link out = dial(reception.address());
  for (int i = 0; i < 4; ++i) out.send({frame});
  reception.next().incoming.refuse("no such workload");
  EXPECT_EQ(ending(dialer).cause, Cause::kRejected);
  EXPECT_EQ(dialer.closed->message, "no such workload");
  EXPECT_FALSE(dialer.opened);
}

TEST_F(LinkTest, NothingListens) {
  const ReservedPort port;
  const Link out = dial(port.address());
  EXPECT_FALSE(dialer.closed);
  EXPECT_EQ(ending(dialer).cause, Cause::kRefused);
  EXPECT_EQ(BlockingLink::dial(security, port.address(), {}, kPatience).error().code, ECONNREFUSED);
}

TEST_F(LinkTest, ASilentPeerTimesOut) {
  const ReservedPort port;
  port.listen_in_silence();
  const Link out = dial(port.address());
  EXPECT_EQ(ending(dialer).cause, Cause::kTimeout);
  EXPECT_EQ(BlockingLink::dial(security, port.address(), {}, 20ms).error().code, ETIMEDOUT);
}

// TCP's handshake and TLS's take a round trip each, and a proxy may answer the first at once.
TEST_F(LinkTest, APeerThatHasConnectedGetsTimeForTwoLongRoundTrips) {
  const ReservedPort port;
  port.listen_in_silence();
  const Time dialed = Clock::now();
  const Link out = dial(port.address());
  EXPECT_EQ(ending(dialer).cause, Cause::kTimeout);
  EXPECT_GT(Clock::now() - dialed, 1s);
}

TEST_F(LinkTest, AWrongSecretIsNamed) {
  const Link out = Link::dial(loop, SecretFile(2).load(), reception.address(), {}, dialer.handlers());
  EXPECT_THAT(ending(dialer).message, HasSubstr("wrong secret"));
  EXPECT_FALSE(reception.has_caller());
}

TEST_F(LinkTest, BlockingLinksCarryJsonAndBulk) {
  auto ends = blocking_pair();
  const Bytes large = random_bytes(9 * kMiB + 1, 3);
  auto sent = std::async([&] {
    return ends.first.send_json({{"size", 9}}) && ends.first.send_large(large) && ends.first.send_large({}) &&
           ends.first.send_large(Bytes(11));
  });
  EXPECT_EQ(ends.second.receive_json().value().at("size"), 9);
  EXPECT_TRUE(ends.second.receive_large(large.size()).value() == large);
  EXPECT_TRUE(ends.second.receive_large(0).value().empty());
  EXPECT_THAT(ends.second.receive_large(10).error().message, HasSubstr("limit is 10"));
  EXPECT_TRUE(sent.get());
}

TEST_F(LinkTest, LargeJsonGoesCompressed) {
  auto ends = blocking_pair();
  const nlohmann::json report(1000, {{"state", "protected"}});
  ASSERT_TRUE(ends.first.send_json(report));
  EXPECT_EQ(ends.second.receive_json().value(), report);
  EXPECT_LT(ends.first.sent_bytes(), 2000);
  ASSERT_TRUE(ends.first.send({Bytes{0, 0xff, 0xff, 0xff, 0x7f}}));
  EXPECT_THAT(ends.second.receive_json().error().message, HasSubstr("over the limit"));
}

TEST_F(LinkTest, JsonMayOutgrowAFrame) {
  auto ends = blocking_pair();
  const nlohmann::json report(150, std::string(32 * kKiB, 'x'));
  auto sent = std::async([&] { return ends.first.send_json(report) && ends.first.send_json(7); });
  EXPECT_TRUE(ends.second.receive_json().value() == report);
  EXPECT_EQ(ends.second.receive_json().value(), 7);
  EXPECT_TRUE(sent.get());
}

TEST_F(LinkTest, ABlockingDialKeepsAFrameThatCameWithTheAnswer) {
  auto dialed = std::async([&] { return BlockingLink::dial(security, reception.address(), {}, kPatience); });
  accept().send({as_bytes("with the answer")});
  BlockingLink link = dialed.get().value();
  EXPECT_EQ(as_text(link.receive().value()), "with the answer");
  EXPECT_EQ(link.receive().error().code, ECONNRESET);
}

TEST_F(LinkTest, BlockingCallsTimeOutAndCanBeCancelled) {
  auto ends = blocking_pair();
  ends.first.set_timeout(20ms);
  EXPECT_EQ(ends.first.send_large(Bytes(128 * kMiB)).error().code, ETIMEDOUT);

  ends = blocking_pair();
  auto received = std::async([&] { return ends.first.receive(); });
  ends.first.canceller()();
  EXPECT_EQ(received.get().error().code, ECANCELED);
}

// The peer's kernel takes 128 KiB by default. With no ramp, the sender's would take megabytes more.
TEST_F(LinkTest, ABlockingSendKeepsLittleInFlightUntilTheLinkShowsItselfFast) {
  auto ends = blocking_pair();
  ends.first.set_timeout(300ms);
  EXPECT_EQ(ends.first.send_large(Bytes(16 * kMiB)).error().code, ETIMEDOUT);
  EXPECT_LT(ends.first.sent_bytes(), 512 * kKiB);
}

TEST_F(LinkTest, ASendThatIsHeldBackEndsWithACancelOrWithItsPeer) {
  for (const int expected : {ECANCELED, ECONNRESET}) {
    auto ends = blocking_pair();
    std::optional<BlockingLink> peer = std::move(ends.second);
    auto sent = std::async([&] { return ends.first.send_large(Bytes(16 * kMiB)); });
    ASSERT_EQ(sent.wait_for(100ms), std::future_status::timeout);
    expected == ECANCELED ? ends.first.cancel() : peer.reset();
    ASSERT_EQ(sent.wait_for(kPatience / 2), std::future_status::ready);
    EXPECT_EQ(sent.get().error().code, expected);
  }
}

}  // namespace
}  // namespace ccr::net::test
