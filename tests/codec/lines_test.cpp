#include "codec/lines.h"

#include <gtest/gtest.h>

#include <set>

#include "base/file.h"
#include "base/wire.h"
#include "codec/line_bins.h"
#include "codec/stream.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

constexpr PageNumber kPages = 8;

Form flat_form(int round) { return round % 2 == 0 ? Form::kFlat : Form::kSplit; }

// A guest's log of lines, and the raw delta that it makes.
class LinesTest : public testing::Test {
 protected:
  uint8_t* save(LineNumber line) {
    lines.push_back(line);
    append(before, ByteView(primary).subspan(line * kLineSize, kLineSize));
    return &primary[line * kLineSize];
  }

  // Lines come twice, in runs, and unchanged.
  void store_at_random(size_t count) {
    lines.clear();
    before.clear();
    for (LineNumber line = 0; count > 0; --count) {
      line = (random() % 2 == 0 ? line + 1 : random()) % (kPages * kLinesPerPage);
      uint8_t* const contents = save(line);
      for (size_t left = (size_t{1} << random() % 8) - 1; left > 0; --left)
        contents[random() % kLineSize] = random();
    }
  }

  Bytes raw(Simd simd = best_simd()) const {
    Bytes buffer(kMaxRawDeltaSize);
    DeltaWriter writer(buffer, simd);
    for (size_t first = 0; first < lines.size(); first += kLinesPerRecord) {
      const auto some = std::span(lines).subspan(first, std::min(kLinesPerRecord, lines.size() - first));
      writer.logged_lines(some, &before[first * kLineSize], primary.data());
    }
    buffer.resize(writer.size());
    return buffer;
  }

  Result<Bytes> encode(ByteView delta, Form form, Effort effort = Effort::kNone, PageNumber pages = kPages) {
    Bytes encoded;
    CCR_TRY(encoder.encode(delta, pages, effort, encoded, Checks::kSent, form));
    return encoded;
  }

  Result<> apply_flat(ByteView encoded, Simd simd, Bytes& image) {
    for (const Change& change : CCR_TRY(decoder.decode_flat(encoded, kPages))) {
      if (change.kind != Change::Kind::kLines) return fail("it has another change");
      apply_lines(simd, Lines::of(change.payload), image.data());
    }
    return {};
  }

  Random random{11};
  Bytes primary = noise(random, kPages* kPageSize);
  std::vector<LineNumber> lines;
  Bytes before;
  Encoder encoder;
  Decoder decoder;
};

TEST_F(LinesTest, BinsCanBeAppliedOneAfterAnother) {
  constexpr PageNumber kRunPages = 2, kBins = 3;
  LineBins bins(kRunPages, kBins);
  const auto bin_of = [](PageNumber page) { return page / kRunPages % kBins; };
  for (int round = 0; round < 100; ++round) {
    Bytes replica = primary, delta;
    for (int moment = 0; moment < 3; ++moment) {
      store_at_random(random() % 600);
      append(delta, raw());
      Bytes check(DeltaWriter::kMaxChangeSize);
      DeltaWriter writer(check, best_simd());
      const PageNumber page = random() % kPages;
      writer.check(page, hash_page(&primary[page * kPageSize]));
      append(delta, ByteView(check).first(writer.size()));
    }
    const Bytes encoded = encode(delta, flat_form(round)).value();
    const std::span<const Change> changes = bins.decode(decoder, encoded, kPages).value();
    for (PageNumber bin = 0; bin < kBins; ++bin) {
      for (const Change& change : changes) {
        if (bin_of(change.page) != bin) continue;
        if (change.kind == Change::Kind::kCheck) {
          ASSERT_TRUE(decoder.apply(change, &replica[change.page * kPageSize]));
          continue;
        }
        for (const LineHead head : Lines::of(change.payload).heads) ASSERT_EQ(bin_of(head.page()), bin);
        apply_lines(best_simd(), Lines::of(change.payload), replica.data());
      }
    }
    ASSERT_TRUE(replica == primary);
  }
}

TEST_F(LinesTest, EveryInstructionSetWritesTheSameAndAppliesIt) {
  for (int round = 0; round < 300; ++round) {
    const Bytes old = primary;
    store_at_random(random() % 400);
    const Bytes encoded = encode(raw(Simd::kPortable), flat_form(round)).value();
    for (const Simd simd : supported_simd()) {
      ASSERT_EQ(raw(simd), raw(Simd::kPortable));
      Bytes replica = old;
      ASSERT_TRUE(apply_flat(encoded, simd, replica));
      ASSERT_EQ(replica, primary) << "round " << round;
    }
  }
}

TEST_F(LinesTest, EveryFormDecodesToPatches) {
  for (int round = 0; round < 600; ++round) {
    Bytes replica = primary;
    store_at_random(random() % 400);
    const auto form = static_cast<Form>(round % 4);
    const Bytes encoded = encode(raw(), form, static_cast<Effort>(round % 3)).value();
    ASSERT_TRUE(apply_delta(decoder, encoded, replica));
    ASSERT_EQ(replica, primary) << "round " << round;
  }
}

TEST_F(LinesTest, OnlyTheFlatFormIsNewTo040) {
  ++*save(5);
  EXPECT_EQ(encode(raw(), Form::kPaged).value()[0], kDeltaVersion);
  Bytes flat = encode(raw(), Form::kFlat).value();
  EXPECT_EQ(flat[0], kFlatDeltaVersion);
  EXPECT_EQ(whole_page_bytes(flat), 0);
  flat[0] = kDeltaVersion;
  EXPECT_FALSE(decoder.decode(flat, kPages));
}

TEST_F(LinesTest, OnlySplitLinesAreNewTo050) {
  ++*save(5);
  const Bytes split = encode(raw(), Form::kSplit).value();
  EXPECT_EQ(split[0], kSplitDeltaVersion);
  EXPECT_EQ(whole_page_bytes(split), 0);
}

TEST_F(LinesTest, WithEffortSplitLinesOfProseShrinkAsOthersDo) {
  for (const size_t length : {100, 400, 4000}) {
    store_at_random(0);
    for (LineNumber line = 0; line < 400; ++line) save(line);
    std::ranges::copy(text(random, 400 * kLineSize), primary.begin());
    for (size_t at = 0; at < 400 * kLineSize; at += length) primary[at] = 0;
    EXPECT_LT(encode(raw(), Form::kSplit, Effort::kLight).value().size(),
              encode(raw(), Form::kFlat, Effort::kLight).value().size() * 5 / 4)
        << length;
    primary = noise(random, primary.size());
  }
}

TEST_F(LinesTest, SplitLinesKeepTheirPlaceAmongOtherChanges) {
  for (int round = 0; round < 200; ++round) {
    Bytes replica = primary, delta;
    for (int part = 0; part < 4; ++part) {
      store_at_random(random() % 400);
      append(delta, raw());
      Bytes other(DeltaWriter::kMaxChangeSize * 2);
      DeltaWriter writer(other, best_simd());
      const PageNumber page = random() % kPages;
      const std::span<uint8_t> contents = std::span(primary).subspan(page * kPageSize, kPageSize);
      writer.check(page, hash_page(contents.data()));
      mutate(random, contents);
      writer.whole(page, contents.data());
      append(delta, ByteView(other).first(writer.size()));
    }
    const Bytes encoded = encode(delta, Form::kSplit).value();
    EXPECT_GT(whole_page_bytes(encoded), 0);
    ASSERT_TRUE(apply_delta(decoder, encoded, replica));
    ASSERT_EQ(replica, primary) << "round " << round;
  }
}

TEST_F(LinesTest, ASplitLineThatWasLoggedTwiceGoesOnceInEachDelta) {
  for (int round = 0; round < 70'000; ++round) {  // so that the count of moments wraps
    store_at_random(0);
    const LineNumber line = round % 0xffff == 0 ? 3 : 4;
    ++*save(line);
    ++*save(line);
    Bytes delta(DeltaWriter::kMaxChangeSize);
    DeltaWriter writer(delta, this_cpus_simd());
    writer.logged_lines(lines, before.data(), primary.data());
    const Bytes encoded = encode(ByteView(delta).first(writer.size()), Form::kSplit).value();
    ASSERT_EQ(decoder.decode(encoded, kPages).value().size(), 1) << "round " << round;
  }
}

TEST_F(LinesTest, SplitLinesReachEveryPartOfALargeImage) {
  constexpr PageNumber kMostPages = UINT32_MAX / kLinesPerPage + 1;
  for (int round = 0; round < 500; ++round) {
    Bytes record;
    std::vector<LineHead> heads(1 + random() % 100);
    for (LineHead& head : heads) {
      head = {
          static_cast<LineNumber>(random() % 2 == 0 ? random() >> random() % 64 : UINT32_MAX - random() % 2),
          static_cast<uint16_t>(round % 2 == 0 ? 0xffff : 1 << random() % 16)};
      append(record, noise(random, round % 2 == 0 ? kLineSize : kWordSize));
    }
    std::set<LineNumber> distinct;
    for (LineHead& head : heads) {
      while (round % 2 != 0 && !distinct.insert(+head.line).second) head.line = random();
    }
    for (const LineHead& head : heads) Writer(record).fixed(head);
    record.push_back(heads.size());
    Bytes delta;
    Writer(delta).fixed(RawHeader{0, RawKind::kLines, static_cast<uint16_t>(record.size())});
    append(delta, record);
    const Bytes encoded = encode(delta, Form::kSplit, Effort::kNone, kMostPages).value();
    ASSERT_TRUE(std::ranges::equal(decoder.decode_flat(encoded, kMostPages).value()[0].payload, record));
  }
}

TEST_F(LinesTest, AnOutlineNamesEveryPage) {
  for (const LineNumber line : {300, 5, 6, 70}) ++*save(line);
  const Bytes encoded = encode(raw(), Form::kFlat).value();
  std::vector<PageNumber> pages;
  const std::span<const Change> changes = decoder.outline(encoded, kPages).value();
  for (const Change& change : changes) pages.push_back(change.page);
  EXPECT_EQ(pages, (std::vector<PageNumber>{4, 0, 1}));
}

TEST_F(LinesTest, AWordCostsTenBytesAndAnUnchangedLineNone) {
  save(9);
  EXPECT_TRUE(raw().empty());
  for (LineNumber line = 100; line < 200; ++line) ++*save(line);
  EXPECT_LT(encode(raw(), Form::kFlat).value().size(), 100 * 10 + 16);
}

TEST_F(LinesTest, RecordsOfOneKindPackToAThird) {
  std::ranges::fill(primary, 0xff);
  for (LineNumber line = 0; line < 400; line += 1 + line % 3)
    std::ranges::copy(fmt::format("{:012}{}", random() % 1'000'000'000'000, std::string(20, 0)), save(line));
  EXPECT_LT(encode(raw(), Form::kFlat).value().size(), raw().size() / 3);
}

TEST_F(LinesTest, TheSampleStillDecodes) {
  const Path folder = Path(CCR_SAMPLES) / "words-v1";
  Bytes image(primary.size());
  ASSERT_TRUE(apply_flat(read_file(folder / "delta", kMiB).value(), best_simd(), image));
  EXPECT_EQ(image, read_file(folder / "pages", kMiB).value());
}

TEST_F(LinesTest, TheMostThatTheEncoderTakesDecodes) {
  for (size_t line = 0; line < kMaxFlatDeltaSize / 10; ++line) {
    save(line % 2 * kLinesPerPage);
    ++before[before.size() - 1 - line / 2 % 2 * kWordSize];  // so that none repeats the last
  }
  EXPECT_FALSE(encode(raw(), Form::kFlat));
  lines.resize(lines.size() * 99 / 100);
  for (const Form form : {Form::kSplit, Form::kFlat, Form::kPaged})
    EXPECT_EQ(decoder.decode(encode(raw(), form).value(), kPages).value().size(), lines.size());
}

TEST_F(LinesTest, ALinePastTheImageIsRefusedAtBothEnds) {
  for (int round = 0; round < 4; ++round) {
    store_at_random(0);
    for (uint8_t& byte : std::span(save(kPages * kLinesPerPage - 1), round < 2 ? 1 : kLineSize)) ++byte;
    const Bytes encoded = encode(raw(), flat_form(round)).value();
    EXPECT_FALSE(encode(raw(), flat_form(round), Effort::kNone, kPages - 1));
    EXPECT_FALSE(decoder.decode(encoded, kPages - 1));
    EXPECT_FALSE(decoder.decode_flat(encoded, kPages - 1));
  }
}

TEST_F(LinesTest, ADamagedRecordIsRefusedOrStaysInsideTheImage) {
  Bytes replica = primary;
  for (int round = 0; round < 6000; ++round) {
    store_at_random(1 + random() % 20);
    Bytes delta = raw();
    if (delta.empty()) continue;
    Bytes encoded = encode(delta, flat_form(round)).value();
    encoded[random() % encoded.size()] = random();
    EXPECT_EQ(decoder.decode_flat(encoded, kPages).has_value(), decoder.decode(encoded, kPages).has_value());
    std::ignore = apply_flat(encoded, best_simd(), replica);

    delta[random() % delta.size()] = random();
    if (const Result<Bytes> accepted = encode(delta, flat_form(round))) {
      ASSERT_TRUE(decoder.decode(*accepted, kPages));
    }
  }
}

}  // namespace
}  // namespace ccr::codec
