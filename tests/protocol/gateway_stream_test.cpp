#include "protocol/timing.h"
#include "tests/protocol/lone_stream.h"

namespace ccr::protocol {
namespace {

TEST_F(LoneStream, APrimaryIsHeardWhileAFrameOfItsArrives) {
  Time now = started;
  for (; now < started + 10s; now += 10ms, arrived += 100) stream.tick(now);
  EXPECT_TRUE(stream.connected());
  EXPECT_GE(sent.size(), 10s / kGatewayKeepalive);
  for (const Message& message : sent) EXPECT_TRUE(std::holds_alternative<Input>(message));

  for (const Time end = now + kGatewayAbsentAfter + 20ms; now < end; now += 10ms) stream.tick(now);
  EXPECT_FALSE(stream.connected());
}

class RenewedLink : public LoneStream {
 protected:
  void renew(uint64_t input_offset) {
    stream.tick(now);
    stream.on_link_lost(kPrimary, Lane::kGateway, Loss::kUnknown);
    stream.on_message(kPrimary, Welcome{1, input_offset}, now += 2s);
    ASSERT_TRUE(stream.connected());
  }
  void answer_keepalive(uint64_t input_released) {
    stream.tick(now += kGatewayKeepalive);
    stream.on_message(kPrimary, Output{.term = 1, .input_released = input_released}, now);
  }

  Time now = started;
};

TEST_F(RenewedLink, ReachesThePrimaryAtOnceIfTheLastOneWorked) {
  stream.open();
  answer_keepalive(0);
  renew(stream.input_end());
  EXPECT_TRUE(stream.reaches_primary());
}

TEST_F(RenewedLink, MustCarryTheInputThatTheLastOneLost) {
  stream.open();
  for (int links = 0; links < 3; ++links) {
    renew(0);
    answer_keepalive(0);
    EXPECT_FALSE(stream.reaches_primary());
  }
  answer_keepalive(stream.input_end());
  EXPECT_TRUE(stream.reaches_primary());
}

TEST_F(RenewedLink, MustBringMoreThanAWelcomeIfTheLastOneDidNot) {
  for (int links = 0; links < 3; ++links) {
    renew(0);
    EXPECT_FALSE(stream.reaches_primary());
  }
  answer_keepalive(0);
  EXPECT_TRUE(stream.reaches_primary());
}

class ListedRecord : public LoneStream {
 protected:
  Record led_by(CopyId primary, Term term, uint64_t version) const {
    return {.spec = stream.record().spec, .version = version, .term = term, .primary = {primary}};
  }
  static Record forced(Record record) {
    record.generation = 1;
    return record;
  }
  void be_welcomed(const Record& record) {
    stream.on_message(record.primary.id, Roster{record}, started);
    stream.on_message(record.primary.id, Welcome{record.term, 0}, started);
    EXPECT_TRUE(stream.connected());
    EXPECT_EQ(stream.record(), record);
  }
  template <typename Kind>
  std::optional<Kind> sent_to(PeerId copy, Duration after) {
    const size_t first = sent.size();
    stream.tick(started + after);
    for (size_t index = first; index < sent.size(); ++index) {
      if (addressees[index] == copy && std::holds_alternative<Kind>(sent[index]))
        return std::get<Kind>(sent[index]);
    }
    return std::nullopt;
  }
};

TEST_F(ListedRecord, SaysWhomToGreetAndFencesNobody) {
  stream.on_listed(forced(led_by(8, 2, 2)), started);
  EXPECT_EQ(sent_to<Hello>(8, 0ms).value_or(Hello()).term, 1);
  EXPECT_TRUE(stream.connected());
  EXPECT_EQ(stream.record().primary.id, kPrimary);
  EXPECT_EQ(resets, 0);
}

TEST_F(ListedRecord, IsNotAwaitedOnceThePrimaryIsGone) {
  Record record = led_by(kPrimary, 1, 2);
  record.replicas = {{8, Role::kStandby}};
  be_welcomed(record);
  stream.on_link_lost(kPrimary, Lane::kGateway, Loss::kGone);
  EXPECT_TRUE(sent_to<Hello>(8, 0ms));
}

TEST_F(ListedRecord, GivesWayToARivalOfTheSameVersion) {
  stream.on_listed(led_by(8, 2, 2), started);
  stream.on_listed(led_by(9, 2, 2), started);
  EXPECT_TRUE(sent_to<Hello>(9, 0ms));
  be_welcomed(led_by(kPrimary, 1, 2));
}

TEST_F(ListedRecord, ThatHasGoneBackIsVetoedAtItsCopies) {
  const Record later = led_by(8, 2, 2);
  be_welcomed(later);
  stream.on_listed(later, started);
  stream.on_listed(led_by(kPrimary, 1, 1), started);
  EXPECT_EQ(sent_to<Roster>(kPrimary, 500ms).value_or(Roster()).record, later);
  EXPECT_TRUE(stream.connected());
}

TEST_F(ListedRecord, LeadsToAForcedRecoveryThatMissedTheLastTerm) {
  const Record last = led_by(8, 5, 9);
  be_welcomed(last);
  const Record recovered = forced(led_by(9, 3, 4));
  stream.on_listed(recovered, started);
  EXPECT_EQ(sent_to<Hello>(9, 0ms).value_or(Hello()).term, 3);
  be_welcomed(recovered);
  stream.on_message(8, Roster{last}, started);
  EXPECT_EQ(stream.record(), recovered);
  EXPECT_EQ(resets, 1);
}

TEST_F(ListedRecord, OfALaterForcedRecoveryIsNotHeldToTheProgressOfAnother) {
  Record loser = forced(led_by(8, 102, 102));
  loser.generation_id = 1;
  be_welcomed(loser);
  stream.on_message(8, Output{.term = loser.term, .progress = 500}, started);
  Record winner = forced(led_by(9, 103, 103));
  winner.generation_id = loser.generation_id;
  stream.on_listed(winner, started);
  EXPECT_EQ(sent_to<Hello>(9, 0ms).value_or(Hello()).progress, 500);
  ++winner.generation_id;
  stream.on_listed(winner, started);
  EXPECT_EQ(sent_to<Hello>(9, 100ms).value_or(Hello{.progress = 1}).progress, 0);
}

}  // namespace
}  // namespace ccr::protocol
