// A standby that has spilled a part of an epoch, or has no room to.
#include "protocol/replication/replica.h"

#include <gtest/gtest.h>

#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

class Lost final : public Kept::Place {
  Result<Blob> read() const override { return fail("a checksum fails"); }
};

class SpillingStandby : public testing::Test, IdleEnvironment {
 protected:
  // It has one whole epoch, which is not released, and whose second half was spilled.
  Replica standby_with(const std::function<Kept(const Blob&)>& keep) const {
    const Bytes streams = Streams::encode({{.gateway = 5, .consumed = 1}});
    Holding holding{Log(Position{.term = 1}), {}};
    holding.log.append(Entry::after(holding.log.last(), 1, false, {}, {}));
    const Entry end = Entry::after(holding.log.last(), 1, true, {}, streams);
    holding.log.append(end.spilled_to(keep(end.body)));
    return {context_, std::move(holding), 1, Time()};
  }

  // It has one whole epoch, in which two gateways got more output than a copy holds by itself.
  Replica standby_after_large_reply(bool has_spilled_it) const {
    Holding holding{Log(Position{.term = 1}), {}};
    for (uint64_t number = 0; number < kPieces; ++number) {
      const Bytes streams = Streams::encode({{.gateway = 5, .slot = 1, .output = piece(5, number)},
                                             {.gateway = 6, .slot = 2, .output = piece(6, number)}});
      const Entry entry = Entry::after(holding.log.last(), 1, number + 1 == kPieces, {}, streams);
      holding.log.append(has_spilled_it ? entry.spilled_to(Kept(entry.body)) : entry);
    }
    return {context_, std::move(holding), 1, Time()};
  }
  static Blob piece(GatewayId gateway, uint64_t number) {
    return Blob(Bytes(kPieceSize, static_cast<uint8_t>(gateway * 100 + number)));
  }

  static constexpr size_t kPieceSize = 128 * kKiB;
  static constexpr uint64_t kPieces = kSpillAbove / kPieceSize;
  bool has_room = true;

 private:
  Result<Kept> spill(Blob bytes) override {
    if (!has_room) return fail("no room");
    return Kept(std::move(bytes));
  }
  bool retain(uint64_t) override { return has_room; }

  const Member self_{2, Role::kStandby};
  RecordKeeper keeper_{*this, self_, {}, 0};
  const Context context_{*this, *this, keeper_, self_};
};

TEST_F(SpillingStandby, TakesOverFromWhatItReadsBack) {
  const std::optional<Inheritance> heir =
      standby_with([](const Blob& body) { return Kept(body); }).bequeath();
  EXPECT_TRUE(heir && heir->holding.streams.progress() == 1);
}

TEST_F(SpillingStandby, DoesNotTakeOverOnHalfAnEpoch) {
  Replica standby =
      standby_with([](const Blob& body) { return Kept(body.size(), std::make_shared<Lost>()); });
  EXPECT_FALSE(standby.bequeath());
  EXPECT_FALSE(standby.is_complete());
}

TEST_F(SpillingStandby, StaysWholeWithNoRoomForALargeReply) {
  has_room = false;
  for (const bool has_spilled_it : {false, true}) {
    const std::optional<Inheritance> heir = standby_after_large_reply(has_spilled_it).bequeath();
    if (!heir) FAIL() << "it is broken";
    for (const GatewayId gateway : {5, 6}) {
      const StreamBuffer& output = heir->holding.streams.live().at(gateway).output;
      ASSERT_EQ(output.size(), kPieces * kPieceSize);
      for (uint64_t number = 0; number < kPieces; ++number) {
        ASSERT_TRUE(std::ranges::equal(output.piece_at(number * kPieceSize + 1).view(),
                                       piece(gateway, number).view().subspan(1)));
      }
    }
  }
}

// It must answer its primary meanwhile.
TEST_F(SpillingStandby, AppliesALargeReplyInManyTurnsAndNeverDropsIt) {
  Replica standby = standby_after_large_reply(false);
  const Holding& holding = standby.holding().value();  // NOLINT(bugprone-unchecked-optional-access)
  ASSERT_TRUE(standby.admit(1, Lane::kData, 1, Time()));
  standby.on_open({1, holding.log.history(), 0});
  standby.on_heartbeat(Lane::kData, {.term = 1, .released = kPieces});
  ASSERT_TRUE(standby.apply_released(Time()));
  EXPECT_LE(holding.streams.progress(), 4 * kMiB);
  EXPECT_EQ(standby.lag(Time(1s)), 1s);

  ASSERT_TRUE(standby.admit(3, Lane::kData, 2, Time()));
  standby.on_open(
      {2, History{{{1, 0}, {2, kPieces / 2}}, kPieces / 2}, 0});  // as from a disk that was rolled back
  EXPECT_FALSE(standby.is_reconciled());

  while (standby.apply_released(Time())) continue;
  EXPECT_EQ(holding.streams.progress(), 2 * kPieces * kPieceSize);
  EXPECT_EQ(standby.lag(Time(1s)), 0s);
}

}  // namespace
}  // namespace ccr::protocol
