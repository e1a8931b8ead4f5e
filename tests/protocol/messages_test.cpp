#include "protocol/messages.h"

#include <gtest/gtest.h>

#include "tests/protocol/samples.h"

namespace ccr::protocol {
namespace {

Bytes encoded(const Message& message) {
  Bytes frame;
  encode(message, frame);
  return frame;
}

std::vector<Message> one_of_each(Random& random) {
  const auto number = [&] { return random() >> random() % 64; };
  const auto flag = [&] { return random() % 2 == 0; };
  const Heartbeat heartbeat{number(), number(), number(), number(), flag(), flag()};
  const Record record{.spec = {.id = number(), .name = "orders"},
                      .primary = {number(), Role::kPrimary, "h1", "127.0.0.1:1"},
                      .replicas = {{number(), Role::kWitness, "h2", "127.0.0.1:2"}},
                      .crash = {.poisoned = {{number(), number(), flag()}}}};
  return {heartbeat,
          Open{number(), {{{number(), number()}, {number(), number()}}, number()}, number()},
          Append{heartbeat, flag(), flag(), Entry::after({}, 9, flag(), random_bytes(random, 99), {})},
          Opened{number(), number()},
          Ack{number(), number(), flag(), number(), {number(), number()}, Readiness::kNoWitness, flag()},
          Refusal{number(), Refusal::Cause::kAhead, "why", Refusal::Damage::kLost},
          Ask{number()},
          Answer{number(), flag()},
          Hello{number(), number(), number(), number(), number(), number(), number(), {number(), number()}},
          Welcome{number(), number()},
          Roster{record},
          Input{number(), number(), number(), Blob(random_bytes(random, 99))},
          Output{number(), number(), number(), number(), Blob(random_bytes(random, 99))},
          Cadence{number(), number()},
          Unreachable{number(), number()},
          PoorPath{number(), number(), PathState::kThinBack, "g1"},
          Waits{number(), number(), number(), number(), number(), true, "g1"},
          KeepMirror{number(), number(), flag(), number()},
          Mirrored{number(), number(), Mirrored::State::kSound, number(), number()},
          Draining{number()},
          Rest{number()}};
}

TEST(Messages, EachKindSurvivesARoundTrip) {
  Random random(1);
  ASSERT_EQ(one_of_each(random).size(), std::variant_size_v<Message>);
  for (int round = 0; round < 200; ++round) {
    for (const Message& message : one_of_each(random)) {
      ASSERT_EQ(encoded(decode(encoded(message)).value()), encoded(message));
    }
  }
}

TEST(Messages, OneThatIsTooShortOrTooLongIsRefused) {
  Random random(2);
  for (const Message& message : one_of_each(random)) {
    Bytes frame = encoded(message);
    Bytes head;  // as 0.4.0 sends it
    const size_t body_size = encode_head(message, head, false).size();
    for (size_t size = 0; size < frame.size(); ++size)
      ASSERT_EQ(decode(ByteView(frame).first(size)).has_value(), size == head.size() + body_size);
    frame.push_back(0);
    ASSERT_FALSE(decode(frame));
  }
}

TEST(Messages, AnUnknownKindIsRefused) { EXPECT_FALSE(decode(Bytes{std::variant_size_v<Message>, 0})); }

TEST(Messages, TheBytesAreThoseOfTheDocumentedFormat) {
  EXPECT_EQ(encoded(Output{3, 300, 1, 2, Blob(Bytes{7})}), (Bytes{12, 3, 0xac, 0x02, 1, 2, 1, 7}));
}

TEST(Messages, DamageCrossesALinkThatCarriesNoAdditions) {
  using enum Refusal::Damage;
  for (const auto& [damage, reason] : {std::pair(kNone, "its disk is full"),
                                       {kLost, "a bit has flipped"},
                                       {kFailedCheck, "page 7 differs from the primary's"}}) {
    Bytes frame;
    encode_head(Refusal{1, Refusal::Cause::kUnusable, describe(damage, reason), damage}, frame, false);
    const Result<Message> read = decode(frame);
    ASSERT_TRUE(read);
    EXPECT_EQ(std::get<Refusal>(*read).damage, damage);
  }
  EXPECT_EQ(describe(kLost, "why"), "its copy is lost: why");
}

}  // namespace
}  // namespace ccr::protocol
