// What a primary does differently for a workload with an address.
#include <gtest/gtest.h>

#include "protocol/liveness/fence.h"
#include "protocol/streams/gateways.h"
#include "protocol/timing.h"
#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

class AddressPrimary : public testing::Test, public IdleEnvironment {
 protected:
  static constexpr ConnectionId kClient = uint64_t{1} << kSlotShift | 5;

  AddressPrimary() { streams.apply({.gateway = address_stream_of(record), .slot = 1}); }

  Context lead() { return {*this, *this, keeper.emplace(*this, self, record, 1), self}; }
  void run_for(Gateways& gateways, Duration time) {
    for (const Time end = now + time; now < end; now += 10ms) {
      ASSERT_TRUE(gateways.tick_address(true, now));
      gateways.feed_guest(false, now);
      for (const StreamUpdate& update : gateways.take_updates({}, fed)) streams.apply(update);
    }
  }

  bool push_event(const Event& event) override {
    if (event.kind == EventKind::kClose && event.connection == kClient) ++closes;
    ++fed;
    return true;
  }
  std::optional<std::vector<ConnectionId>> open_connections() override { return {{kClient}}; }
  void send(PeerId, Lane, const Message&) override { ++messages; }

  Record record{.spec = {.address = "10.0.5.17/24"}, .term = 2};
  const Member self{9, Role::kPrimary};
  std::optional<RecordKeeper> keeper;
  Streams streams;
  Time now = Time() + 1h;
  uint64_t fed = 0;
  int closes = 0;
  int messages = 0;
};

TEST_F(AddressPrimary, OutwaitsTheLeaseThoughNoGatewayIsLeftToFence) {
  const Fence fence(lead(), Streams(), now + kLeaseOutwait, false);
  EXPECT_FALSE(fence.is_closed(now + kLeaseOutwait - 1ms));
  EXPECT_TRUE(fence.is_closed(now + kLeaseOutwait));
}

TEST_F(AddressPrimary, TakesOnlyTheReceiptOfTheTermBeforeItsOwn) {
  const auto closes_on = [&](const Tenure& predecessor, const Tenure& receipt, bool is_from_disk = false) {
    Fence fence(lead(), Streams(), now + kLeaseOutwait, is_from_disk, predecessor);
    fence.on_receipt(receipt);
    EXPECT_EQ(fence.lease_end(), now + kLeaseOutwait) << "datagrams pass no filter";
    return fence.is_closed(now);
  };
  record.term = 3;
  const Tenure last{generation_of(record), 2, 7};
  EXPECT_TRUE(closes_on(last, last));
  EXPECT_FALSE(closes_on(last, last, true));
  EXPECT_FALSE(closes_on(last, {last.generation, 2, 8}));
  for (const Tenure other : {Tenure{last.generation, 1, 7}, Tenure{last.generation + 1, 2, 7}})
    EXPECT_FALSE(closes_on(other, other));
}

TEST_F(AddressPrimary, KeepsItsStreamAndServesNoGateway) {
  Gateways gateways(lead(), record.term, streams, {}, false, now);
  gateways.on_hello(42, {.term = record.term}, now);
  run_for(gateways, 2 * kRetireSilentAfter);
  EXPECT_EQ(messages, 0);
  EXPECT_EQ(closes, 0);
  EXPECT_TRUE(streams.live().contains(address_stream_of(record)));
}

TEST_F(AddressPrimary, ClosesTheConnectionsOfAnEarlierGenerationAtOnce) {
  const GatewayId former = address_stream_of(record);
  record.generation = 1;
  record.generation_id = 1234;
  Gateways gateways(lead(), record.term, streams, {}, true, now);
  EXPECT_TRUE(gateways.holds_timer());
  run_for(gateways, 100ms);
  EXPECT_EQ(closes, 1);
  EXPECT_TRUE(streams.is_retired(former));
  EXPECT_FALSE(gateways.holds_timer());
}

}  // namespace
}  // namespace ccr::protocol
