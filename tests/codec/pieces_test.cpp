#include "codec/pieces.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "codec/letters.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

class PiecesTest : public testing::Test {
 protected:
  // Its numbers have any number of digits, and some have a field more.
  std::string report() {
    const auto number = [this] { return random() % (uint64_t{2} << random() % 20); };
    return fmt::format("37={}\00111=ORDER{}\00155=S{}\00154=1\00138={}\00144={}.{}\001{}151=0\001",
                       ++sequence, number(), number(), number(), number(), random() % 100,
                       random() % 4 == 0 ? "58=The market, \"they say\", is closed\001" : "");
  }

  void add(ByteView bytes) {
    std::ranges::copy(bytes, pieces.bytes.reserve(pieces.size + bytes.size()) + pieces.size);
    pieces.list.push_back({static_cast<uint32_t>(pieces.size), static_cast<uint32_t>(bytes.size())});
    pieces.size += bytes.size();
  }

  void fill_at_random(size_t count) {
    pieces.size = 0;
    pieces.list.clear();
    while (count-- > 0) {
      const size_t size = random() % (size_t{2} << random() % 11);
      Bytes letters(size);
      for (uint8_t& letter : letters) letter = " ,1a?\n"[random() % (1 + count % 6)];
      const std::string fields = report();
      const std::array<Bytes, 5> kinds = {noise(random, size), text(random, size), letters, Bytes(size % 50),
                                          Bytes(fields.begin(), fields.end())};
      add(kinds[std::min<size_t>(random() % 7, 4)]);
    }
  }

  Bytes write(Simd simd, bool keeps_places) {
    keeps_places ? pieces.choose_kinds(simd) : pieces.cut_at_texts(simd);
    Bytes coded;
    writer.write(simd, pieces, compresses, coded);
    return coded;
  }

  std::optional<Bytes> read(Simd simd, ByteView coded) {
    Reader from(coded);
    if (!reader.read(simd, from, pieces.size, again) || !from.finished()) return std::nullopt;
    return Bytes(again.view().begin(), again.view().end());
  }

  Random random{5};
  uint64_t sequence = 9990;
  bool compresses = false;
  Pieces pieces, again;
  PieceWriter writer;
  PieceReader reader;
};

TEST_F(PiecesTest, EveryInstructionSetWritesTheSameAndReadsIt) {
  for (int round = 0; round < 500; ++round) {
    fill_at_random(random() % 100);
    compresses = round % 3 == 0;
    const Bytes coded = write(Simd::kPortable, round % 2 == 0);
    for (const Simd simd : supported_simd()) {
      ASSERT_EQ(write(simd, round % 2 == 0), coded) << "round " << round;
      ASSERT_EQ(read(simd, coded), Bytes(pieces.view().begin(), pieces.view().end())) << "round " << round;
      ASSERT_TRUE(std::ranges::equal(pieces.list, again.list, [](const Piece& one, const Piece& other) {
        return std::tie(one.at, one.size, one.kind) == std::tie(other.at, other.size, other.kind);
      }));
    }
  }
}

TEST_F(PiecesTest, FieldsOfAnyLengthCostTheirNewDigits) {
  for (int count = 0; count < 500; ++count) {
    const std::array<uint64_t, 3> header = {random() % 60'000, 0, sequence};
    add({reinterpret_cast<const uint8_t*>(header.data()), sizeof header});
    add(as_bytes(report()));
  }
  EXPECT_LT(write(best_simd(), false).size(), pieces.size / 3);
}

TEST_F(PiecesTest, NothingGrowsByMoreThanASixth) {
  for (const bool is_text : {false, true}) {
    for (const size_t size : {40, 256, 512, 5000}) {
      pieces = {};
      while (pieces.size < 100 * kKiB) {
        Bytes bytes = noise(random, size);
        for (uint8_t& byte : bytes) byte = is_text ? ' ' + byte % 32 : byte;
        add(bytes);
      }
      EXPECT_LT(write(best_simd(), true).size(), pieces.size * 7 / 6) << size;
      EXPECT_LT(write(best_simd(), false).size(), pieces.size * 7 / 6) << size;
    }
  }
}

// Replicas must agree on any entry, so nothing may depend on what a reader held before.
TEST_F(PiecesTest, ADamagedCodingIsRefusedOrReadsTheSameEverywhere) {
  for (int round = 0; round < 6000; ++round) {
    fill_at_random(1 + random() % 8);
    Bytes coded = write(best_simd(), round % 2 == 0);
    ASSERT_FALSE(read(best_simd(), ByteView(coded).first(random() % coded.size())));
    coded[random() % std::min<size_t>(coded.size(), 80)] = random();
    const std::optional<Bytes> by_a_used_reader = read(best_simd(), coded);
    reader = {};
    again = {};
    ASSERT_EQ(read(Simd::kPortable, coded), by_a_used_reader) << "round " << round;
  }
}

TEST(Letters, DigitsTakeHalfAByteAndEveryByteComesBack) {
  for (const Simd simd : supported_simd()) {
    for (int other = 0; other < 256; ++other) {
      PaddedBytes letters, again;
      const std::span<uint8_t> digits(letters.reserve(200 + other), 200 + other);
      for (size_t at = 0; at < digits.size(); ++at) digits[at] = at % 50 == 49 ? other : '0' + at % 10;
      Bytes coded;
      write_letters(simd, digits, coded);
      EXPECT_LT(coded.size(), digits.size() / 2 + 30);
      ASSERT_EQ(read_letters(simd, coded, {again.reserve(500), 500}), digits.size());
      ASSERT_TRUE(std::ranges::equal(digits, std::span(again.data(), digits.size())));
    }
  }
}

}  // namespace
}  // namespace ccr::codec
