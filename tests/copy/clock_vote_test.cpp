#include "copy/clock_vote.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

constexpr Duration kRight = std::chrono::years(57);
constexpr Duration kDay = 24h;
constexpr Duration kRoundTrip = 200ms;
constexpr Time kAsked(1h);

// From a host that read its clocks, which have those offsets, a quarter of the way through the round trip.
ClockAnswer answer(Duration wall, std::optional<Duration> agreed = {}) {
  const Duration moment = kAsked.time_since_epoch() + kRoundTrip / 4;
  return {{.wall = moment + wall, .agreed = agreed ? moment + *agreed : 0ns}, kAsked, kAsked + kRoundTrip};
}

void expect_right(std::optional<Duration> result) {
  EXPECT_LE(std::chrono::abs(result.value_or(0ns) - kRight), kRoundTrip);
}

TEST(ClockVote, TheNetworksDelayDoesNotMoveClocksThatAgree) {
  EXPECT_EQ(vote(kRight, {}, {answer(kRight)}), kRight);
  EXPECT_EQ(vote(kRight, kRight - 1ms, {answer(kRight), answer(kRight)}), kRight);
}

TEST(ClockVote, OneWrongClockIsOutvotedWhoseverItIs) {
  for (const Duration wrong : {kRight + kDay, kRight - kDay}) {
    for (std::vector others(2, answer(kRight)); others.size() < 8; others.push_back(answer(kRight))) {
      expect_right(vote(wrong, {}, others));
      std::vector mixed = others;
      mixed.front() = answer(wrong);
      EXPECT_EQ(vote(kRight, {}, mixed), kRight);
    }
  }
}

TEST(ClockVote, TheTimeThatEitherHoldsDecidesBetweenTwo) {
  for (const Duration wrong : {kRight + kDay, kRight - kDay}) {
    expect_right(vote(wrong, kRight, {answer(kRight)}));
    expect_right(vote(kRight, kRight, {answer(wrong)}));
    expect_right(vote(wrong, {}, {answer(kRight, kRight)}));
    expect_right(vote(kRight, {}, {answer(wrong, kRight)}));
  }
}

TEST(ClockVote, WithNothingElseTheEarlierOfTwoCounts) {
  expect_right(vote(kRight + kDay, {}, {answer(kRight)}));
  expect_right(vote(kRight, {}, {answer(kRight + kDay)}));
}

TEST(ClockVote, OneClockAloneIsNeverBelieved) {
  EXPECT_EQ(vote(kRight + kDay, {}, {}), std::nullopt);
  EXPECT_EQ(vote(kRight + kDay, kRight, {}), kRight);
}

TEST(ClockVote, ClocksThatAgreeOverruleWhatWasHeld) {
  for (const Duration held : {kRight + kDay, kRight - kDay}) {
    EXPECT_EQ(vote(kRight, held, {answer(kRight, held)}), kRight);
    EXPECT_EQ(vote(kRight, held, {answer(kRight, held), answer(held, held)}), kRight);
  }
}

TEST(ClockMessage, OnlyAWholeOneWithUsableTimesIsRead) {
  const ClockMessage message{ClockMessage::Kind::kAnswer, 7, kRight, kRight + 1s, "host:7000"};
  const Bytes bytes = message.encode();
  EXPECT_EQ(ClockMessage::decode(bytes).value_or(ClockMessage{}).encode(), bytes);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(ClockMessage::decode(ByteView(bytes).first(size)));
  EXPECT_FALSE(ClockMessage::decode(ClockMessage{.wall = -1s}.encode()));
  EXPECT_FALSE(ClockMessage::decode(ClockMessage{.agreed = Duration::max()}.encode()));
}

}  // namespace
}  // namespace ccr::copy
