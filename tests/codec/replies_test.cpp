#include "codec/replies.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/event.h"
#include "base/file.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

constexpr PageNumber kPages = 16;
constexpr Effort kEfforts[] = {Effort::kNone, Effort::kLight, Effort::kThorough};

// A server that keeps the body of each reply in a journal.
class Replies : public testing::Test {
 protected:
  void reply(ByteView body, bool is_kept) {
    Bytes message;
    append(message, as_bytes(fmt::format("8=FIX.4.4|35=8|49=VENUE|34={}|52=20300101-09:30:00|", ++sequence)));
    append(message, body);
    append(message, as_bytes(fmt::format("10={:03}|", random() % 256)));
    append_event(output, {EventKind::kData, random() % 200, message});
    if (!is_kept) return;
    append(journal, noise(random, random() % 40));
    append(journal, body);
  }

  Bytes delta(Effort effort, Form form = Form::kFlat) {
    const Bytes before(kLinesPerRecord * kLineSize);
    Bytes image = journal, raw(kMaxFlatDeltaSize), encoded;
    image.resize(kPages * kPageSize);
    DeltaWriter writer(raw, best_simd());
    for (LineNumber line = 0; line < kPages * kLinesPerPage; ++line)
      writer.logged_lines({&line, 1}, before.data(), image.data());
    EXPECT_TRUE(encoder.encode({raw.data(), writer.size()}, kPages, effort, encoded, Checks::kSent, form));
    return encoded;
  }

  // Returns their coding.
  static Bytes round_trip(std::vector<ByteView> pieces, ByteView delta, Effort effort) {
    Bytes coded, whole;
    for (const ByteView piece : pieces) append(whole, piece);
    encode_replies(pieces, delta, effort, coded);
    EXPECT_EQ(decode_replies(coded, delta, whole.size()).value(), whole);
    // Only the thread that made a delta remembers its lines.
    const std::jthread other([&] { EXPECT_EQ(decode_replies(coded, delta, whole.size()).value(), whole); });
    return coded;
  }

  void reply_at_random(size_t count) {
    output.clear();
    journal.clear();
    while (count-- > 0) {
      const size_t size = random() % (size_t{2} << random() % 10);
      reply(random() % 2 == 0 ? noise(random, size) : text(random, size), random() % 3 != 0);
    }
  }

  void report_at_random(size_t count) {
    while (count-- > 0) {
      const std::string body =
          fmt::format("37={}\00111={}\001150=0\00139=0\00155=S{}\00138={}\001151=0\00114=0\0016=0\001",
                      sequence, random() % 1'000'000, random() % 1000, random() % 2000);
      reply(as_bytes(body + body), random() % 16 != 0);
    }
  }

  Random random{3};
  uint64_t sequence = 1000;
  Bytes output, journal;
  Encoder encoder;
};

TEST_F(Replies, AnyBytesRoundTripBesideAnyDelta) {
  for (int round = 0; round < 900; ++round) {
    reply_at_random(random() % 50);
    if (round % 2 == 0) report_at_random(random() % 50);
    const Effort effort = kEfforts[round % 3];
    const Bytes pages = round % 10 == 9 ? noise(random, random() % 100)
                                        : delta(kEfforts[random() % 3], static_cast<Form>(random() % 4));
    const size_t cut = random() % (output.size() + 1);  // so the second piece begins with no event
    round_trip({ByteView(output).first(cut), {}, ByteView(output).subspan(cut), output}, pages, effort);
  }
}

TEST_F(Replies, WhatTheDeltaHoldsIsNotSentAgain) {
  for (int count = 0; count < 200; ++count) reply(noise(random, 120 + random() % 40), true);
  for (const Effort effort : kEfforts) {
    for (const Form form : {Form::kSplit, Form::kFlat, Form::kPaged})
      EXPECT_LT(round_trip({output}, delta(effort, form), effort).size(), 200 * 40);
  }
}

TEST_F(Replies, KeptTextIsQuotedBesideSplitLines) {
  report_at_random(250);
  const Bytes split = delta(Effort::kNone, Form::kSplit);
  std::ranges::reverse(journal);
  const size_t unquoted = round_trip({output}, delta(Effort::kNone, Form::kSplit), Effort::kNone).size();
  EXPECT_LT(round_trip({output}, split, Effort::kNone).size(), unquoted * 2 / 3);
}

TEST_F(Replies, EveryKindOfEventComesBackBesideSplitLines) {
  report_at_random(3);
  for (int count = 0; count < 2000; ++count) {
    const auto kind = static_cast<EventKind>(1 + random() % static_cast<int>(kLastEventKind));
    append_event(output, {kind, random() >> random() % 64, text(random, random() % 3 * random() % 600)});
  }
  round_trip({output}, delta(Effort::kNone, Form::kSplit), Effort::kNone);
}

TEST_F(Replies, TheSampleOfSplitLinesStillDecodes) {
  const Path folder = Path(CCR_SAMPLES) / "split-v1";
  const auto file = [&](const char* name) { return read_file(folder / name, kMiB).value(); };
  Bytes image(kPages * kPageSize);
  Decoder decoder;
  ASSERT_TRUE(apply_delta(decoder, file("delta"), image));
  EXPECT_EQ(image, file("pages"));
  EXPECT_EQ(decode_replies(file("replies"), file("delta"), file("output").size()).value(), file("output"));
}

TEST_F(Replies, LikeRepliesCostTheirDifferences) {
  for (int count = 0; count < 200; ++count) reply(as_bytes("58=The market is closed|"), false);
  EXPECT_LT(round_trip({output}, {}, Effort::kNone).size(), output.size() / 4);
}

TEST_F(Replies, NoiseGrowsLittle) {
  for (const size_t size : {0, 1, 53, 244, 245, 60000}) {
    for (output.clear(); output.size() < kMiB;)
      append_event(output, {EventKind::kData, random(), noise(random, size)});
    EXPECT_LT(round_trip({output}, {}, Effort::kNone).size(), output.size() * 115 / 100);
    EXPECT_LT(round_trip({output}, {}, Effort::kLight).size(), output.size() + 16);
  }
}

TEST_F(Replies, AreRefusedWithoutTheirDeltaOrAtAnotherSize) {
  reply(noise(random, 200), true);
  const Bytes pages = delta(Effort::kNone);
  const Bytes coded = round_trip({output}, pages, Effort::kNone);
  EXPECT_FALSE(decode_replies(coded, {}, output.size()));
  EXPECT_FALSE(decode_replies(coded, pages, output.size() + 1));
  EXPECT_FALSE(decode_replies(coded, pages, output.size() - 1));
  for (size_t size = 0; size < coded.size(); ++size)
    ASSERT_FALSE(decode_replies(ByteView(coded).first(size), pages, output.size())) << size;
}

TEST_F(Replies, ADamagedCodingIsRefusedOrHasTheRightSize) {
  for (int round = 0; round < 4000; ++round) {
    reply_at_random(1 + random() % 5);
    report_at_random(random() % 4);
    const Bytes pages = delta(Effort::kNone, round % 2 == 0 ? Form::kFlat : Form::kSplit);
    Bytes coded = round_trip({output}, pages, Effort::kNone);
    coded[random() % std::min<size_t>(coded.size(), 60)] = random();
    ASSERT_EQ(decode_replies(coded, pages, output.size()).value_or(output).size(), output.size());
  }
}

}  // namespace
}  // namespace ccr::codec
