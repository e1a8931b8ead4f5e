#include "codec/delta.h"

#include <gmock/gmock.h>

#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

using testing::HasSubstr;

constexpr PageNumber kPages = 32;

class Delta : public testing::Test {
 protected:
  uint8_t* page_of(PageNumber page) { return &primary[page * kPageSize]; }
  ByteView raw() const { return ByteView(buffer).first(writer.size()); }
  void restart() { writer = DeltaWriter(buffer, best_simd()); }

  Bytes encode(Effort effort) {
    Bytes encoded;
    EXPECT_TRUE(encoder.encode(raw(), kPages, effort, encoded, Checks::kSent, form));
    return encoded;
  }

  // Sends all that differs, checks that it arrived, and returns its size.
  size_t replicate(Effort effort) {
    restart();
    for (PageNumber page = 0; page < kPages; ++page)
      writer.page(page, &replica[page * kPageSize], page_of(page), encoder.wanted_sweeps());
    const Bytes encoded = encode(effort);
    EXPECT_TRUE(apply_delta(decoder, encoded, replica));
    EXPECT_EQ(replica, primary);
    return encoded.size();
  }

  void write_random_change() {
    const PageNumber page = random() % kPages;
    const Bytes before(page_of(page), page_of(page) + kPageSize);
    mutate(random, {page_of(page), kPageSize});
    switch (random() % 8) {
      case 0:
        return writer.whole(page, page_of(page));
      case 1: {
        const uint32_t count = 1 + random() % std::min(3U, kPages - page);
        std::fill_n(page_of(page), count * kPageSize, 0);
        return writer.zero(page, count);
      }
      case 2:
        return writer.lines(page, ~uint64_t{0}, before.data(), page_of(page));
      default:
        writer.page(page, before.data(), page_of(page));
        writer.check(page, hash_page(page_of(page)));
    }
  }

  void write_random_delta() {
    restart();
    for (size_t left = 1 + random() % 40; left > 0; --left) write_random_change();
  }

  Random random{7};
  Bytes primary = noise(random, kPages* kPageSize);
  Bytes replica = primary;
  Bytes buffer = Bytes(kMaxRawDeltaSize);
  DeltaWriter writer{buffer, best_simd()};
  Form form = Form::kPacked;
  Encoder encoder;
  Decoder decoder;
};

TEST_F(Delta, RandomChangesInAnyOrderRoundTrip) {
  constexpr Effort kEfforts[] = {Effort::kNone, Effort::kLight, Effort::kThorough};
  for (int round = 0; round < 1500; ++round) {
    form = round % 2 == 0 ? Form::kPaged : Form::kPacked;
    write_random_delta();
    ASSERT_TRUE(apply_delta(decoder, encode(kEfforts[round % 3]), replica));
    ASSERT_EQ(replica, primary) << "round " << round;
  }
}

TEST_F(Delta, TheLargestOfEachKindRoundTrips) {
  const auto change_one_byte = [&] {
    const Bytes before(page_of(1), page_of(1) + kLineSize);
    ++*page_of(1);
    writer.lines(1, 1, before.data(), page_of(1));
  };
  const std::function<void()> kinds[] = {[&] { writer.whole(0, page_of(0)); }, change_one_byte,
                                         [&] { writer.check(2, hash_page(page_of(2))); }};
  for (const auto& write : kinds) {
    for (restart(); writer.has_room();) write();
    ASSERT_TRUE(apply_delta(decoder, encode(Effort::kThorough), replica));
    ASSERT_EQ(replica, primary);
  }
}

TEST_F(Delta, NoChangeCostsNothing) { EXPECT_EQ(replicate(Effort::kThorough), 0U); }

TEST_F(Delta, OneByteAPageCostsAFewBytes) {
  for (PageNumber page = 0; page < kPages; ++page) ++page_of(page)[random() % kPageSize];
  EXPECT_LT(replicate(Effort::kLight), kPages * 6);
}

TEST_F(Delta, ShiftedEntriesCostOnlyTheNewOne) {
  for (PageNumber page = 0; page < kPages; ++page) {
    uint8_t* entry = page_of(page) + random() % 3000;
    std::copy_backward(entry, page_of(page) + kPageSize - 21, page_of(page) + kPageSize);
    std::ranges::copy(noise(random, 21), entry);
  }
  EXPECT_LT(replicate(Effort::kLight), kPages * 45);
}

TEST_F(Delta, NewRecordsShrinkWithAnyEffortAndTextOnlyWhenThorough) {
  for (const Effort effort : {Effort::kNone, Effort::kLight, Effort::kThorough}) {
    primary = records(random, primary.size(), 40);
    EXPECT_LT(replicate(effort), primary.size() / 4);
    primary = text(random, primary.size());
    EXPECT_EQ(replicate(effort) < primary.size() / 4, effort == Effort::kThorough);
  }
}

TEST_F(Delta, SweepsComeWithoutTheirOldPagesUntilOneIsAShift) {
  const auto sweeps_until_trusted = [&] {
    int sweeps = 0;
    for (; encoder.wanted_sweeps() != Sweeps::kWhole && sweeps < 1000; ++sweeps) {
      primary = noise(random, primary.size());
      replicate(Effort::kLight);
    }
    return sweeps;
  };
  const auto shift = [&] {
    std::rotate(page_of(1), page_of(1) + 24, page_of(13));
    return replicate(Effort::kThorough);
  };
  const int at_first = sweeps_until_trusted();
  primary = text(random, primary.size());
  replicate(Effort::kThorough);
  EXPECT_LT(raw().size(), primary.size() * 5 / 4);
  EXPECT_EQ(encoder.wanted_sweeps(), Sweeps::kWhole);

  shift();
  EXPECT_LT(shift(), 12 * 100);
  EXPECT_GT(sweeps_until_trusted(), 3 * at_first);
}

TEST_F(Delta, AnOldHostGetsNoFields) {
  primary = records(random, primary.size(), 40);
  replicate(Effort::kLight);
  EXPECT_EQ(encode(Effort::kLight)[0], kFlatDeltaVersion);
  form = Form::kPaged;
  EXPECT_GT(encode(Effort::kLight).size(), primary.size());
  EXPECT_EQ(encode(Effort::kThorough)[0], kDeltaVersion);
}

TEST_F(Delta, ThoroughEffortTakesTheSmallerOfFieldsAndColumns) {
  for (const bool has_outliers : {false, true, false}) {
    for (uint32_t at = 0, time = 0; at < primary.size(); at += 32) {
      const std::array<uint32_t, 8> record{time += random() % 1000,
                                           has_outliers && random() % 50 == 0 ? ~time : 0,
                                           3,
                                           4 << 8,
                                           5 << 16,
                                           6 << 24,
                                           ~0U};
      std::memcpy(&primary[at], &record, sizeof record);
    }
    replica = noise(random, replica.size());
    form = Form::kPacked;
    const size_t size = replicate(Effort::kThorough);
    const size_t as_fields = encode(Effort::kLight).size();
    form = Form::kPaged;
    const size_t as_columns = encode(Effort::kThorough).size();
    EXPECT_EQ(as_columns < as_fields, has_outliers);
    EXPECT_EQ(size, std::min(as_columns, as_fields));
  }
}

TEST_F(Delta, WithNoEffortOnlyWhatChangedIsSentAsItIs) {
  constexpr size_t kChanged = 100;
  for (PageNumber page = 0; page < kPages; ++page) std::fill_n(page_of(page), kChanged, 7);
  const size_t size = replicate(Effort::kNone);
  EXPECT_GT(size, kPages * kChanged * 9 / 10);
  EXPECT_LT(size, kPages * kChanged * 13 / 10);
}

TEST_F(Delta, AFewDensePagesAreCompressedAtLightEffort) {
  std::ranges::copy(text(random, 2 * kPageSize), page_of(3));
  EXPECT_LT(replicate(Effort::kLight), kPageSize / 2);
}

TEST_F(Delta, AnAppendDoesNotResendTheRestOfItsPage) {
  std::ranges::copy(text(random, 3000), page_of(3));
  EXPECT_LT(replicate(Effort::kThorough), 1000U);
}

TEST_F(Delta, NoiseGrowsByUnderOnePercent) {
  primary = noise(random, primary.size());
  EXPECT_LT(replicate(Effort::kThorough), primary.size() * 101 / 100);
}

TEST_F(Delta, AWholePageStaysWhole) {
  writer.whole(5, page_of(5));
  EXPECT_EQ(decoder.decode(encode(Effort::kThorough), kPages).value()[0].kind, Change::Kind::kWhole);
}

TEST_F(Delta, ACopiedChangeAppliesInAnotherDecoder) {
  std::rotate(page_of(0), page_of(0) + 100, page_of(1));
  writer.page(0, replica.data(), page_of(0));
  const Bytes encoded = encode(Effort::kThorough);
  Change change = decoder.decode(encoded, kPages).value()[0];
  const Bytes payload(change.payload.begin(), change.payload.end());
  change.payload = payload;
  ASSERT_TRUE(Decoder().apply(change, replica.data()));
  EXPECT_EQ(replica, primary);
}

TEST_F(Delta, ACheckFindsAPageThatDiffers) {
  writer.check(4, hash_page(page_of(4)));
  ++replica[4 * kPageSize + 99];
  EXPECT_THAT(apply_delta(decoder, encode(Effort::kLight), replica).error().message,
              HasSubstr("page 4 differs"));
}

TEST_F(Delta, ChecksThatAreLeftOutFailNoReplica) {
  writer.check(4, hash_page(page_of(4)) + 1);
  Bytes encoded;
  ASSERT_TRUE(encoder.encode(raw(), kPages, Effort::kLight, encoded, Checks::kLeftOut));
  EXPECT_TRUE(encoded.empty());
  ++*page_of(5);
  writer.whole(5, page_of(5));
  ASSERT_TRUE(encoder.encode(raw(), kPages, Effort::kLight, encoded, Checks::kLeftOut));
  ASSERT_TRUE(apply_delta(decoder, encoded, replica));
  EXPECT_EQ(replica, primary);
}

TEST_F(Delta, PagesPastTheImageAreRefusedAtBothEnds) {
  Bytes encoded;
  writer.zero(kPages - 2, 2);
  for (const PageNumber page_count : {kPages - 1, kPages - 2}) {
    EXPECT_FALSE(encoder.encode(raw(), page_count, Effort::kLight, encoded));
    EXPECT_FALSE(decoder.decode(encode(Effort::kLight), page_count));
  }
  EXPECT_TRUE(encoded.empty());
}

TEST_F(Delta, ADamagedRawDeltaIsRefusedOrDecodes) {
  for (int round = 0; round < 2000; ++round) {
    write_random_delta();
    if (raw().empty()) continue;
    for (int left = 4; left > 0; --left)
      buffer[random() % std::min<size_t>(raw().size(), 8 << left * 3)] = random();
    Bytes encoded;
    if (!encoder.encode(raw(), kPages, Effort::kThorough, encoded)) continue;
    ASSERT_TRUE(decoder.decode(encoded, kPages));
  }
}

TEST_F(Delta, EveryTruncationIsRefused) {
  for (int left = 6; left > 0; --left) write_random_change();
  const Bytes encoded = encode(Effort::kThorough);
  for (size_t size = 1; size < encoded.size(); ++size) {
    ASSERT_FALSE(decoder.decode(ByteView(encoded).first(size), kPages)) << size;
  }
}

TEST_F(Delta, ADamagedEncodingStaysInsideTheImage) {
  for (int round = 0; round < 2000; ++round) {
    write_random_delta();
    Bytes encoded = encode(Effort::kLight);
    if (encoded.empty()) continue;
    encoded[random() % std::min<size_t>(encoded.size(), 400)] = random();
    for (const Change& change : decoder.decode(encoded, kPages).value_or(std::span<const Change>())) {
      ASSERT_LE(uint64_t{change.page} + change.count, kPages);
      ASSERT_TRUE(decoder.apply(change, replica.data()) || change.kind == Change::Kind::kCheck);
    }
  }
}

}  // namespace
}  // namespace ccr::codec
