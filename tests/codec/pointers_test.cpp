#include "codec/pointers.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "codec/bits.h"
#include "codec/delta.h"
#include "tests/codec/samples.h"

namespace ccr::codec {
namespace {

constexpr PageNumber kPages = 16;

class Pointers : public testing::Test {
 protected:
  // New objects of three sizes. Each has a type, and points to the one before and to parts in other pools.
  Bytes heap() {
    Bytes bytes(kPages * kPageSize);
    for (uint8_t* to = bytes.data(); to + kLineSize <= bytes.data() + bytes.size();) {
      const uint64_t parts = 1 + random() % pools.size();
      to = store(store(to, 0x401000 + 0x80 * parts), std::exchange(own, own + 16 + 8 * parts));
      for (size_t part = 0; part < parts; ++part) to = store(to, pools[part] += 48 * (part + 1));
    }
    return bytes;
  }

  Bytes round_trip(const Bytes& pages, Form form) {
    Bytes raw(kMaxRawDeltaSize), encoded, image(pages.size());
    DeltaWriter writer(raw, best_simd());
    for (PageNumber page = 0; page < kPages; ++page) writer.whole(page, &pages[page * kPageSize]);
    EXPECT_TRUE(
        (form == Form::kPaged ? old_encoder : encoder)
            .encode({raw.data(), writer.size()}, kPages, Effort::kThorough, encoded, Checks::kSent, form));
    EXPECT_TRUE(apply_delta(decoder, encoded, image));
    EXPECT_EQ(image, pages);
    return encoded;
  }
  size_t size_of(const Bytes& pages, Form form = Form::kPacked) { return round_trip(pages, form).size(); }

  Random random{3};
  uint64_t own = 0x1000'0000;
  std::array<uint64_t, 3> pools{0x2000'0000, 0x1'2345'6000, 0x7f12'3456'7000};
  Encoder encoder, old_encoder;
  Decoder decoder;
};

TEST_F(Pointers, AnyWordsComeBack) {
  constexpr uint64_t kNear[] = {0, uint64_t{1} << 22, uint64_t{1} << 23, uint64_t{1} << 47};
  Bytes bytes = noise(random, kPages * kPageSize);
  for (size_t at = 0; at < bytes.size(); at += 8 << random() % 2)
    store<uint64_t>(&bytes[at], kNear[random() % 4] + random() % (4 * kPageSize) - 2 * kPageSize);
  const Bytes original = bytes;
  pointers_to_steps(bytes);
  EXPECT_NE(bytes, original);
  steps_to_pointers(bytes);
  EXPECT_EQ(bytes, original);
}

TEST_F(Pointers, NewObjectsTakeHalfTheBytesInADeltaThatOldHostsRefuse) {
  const Bytes pages = heap();
  EXPECT_LT(size_of(pages), size_of(pages, Form::kPaged) / 2);
  EXPECT_EQ(round_trip(pages, Form::kPacked).front(), kFlatDeltaVersion);
  EXPECT_EQ(round_trip(pages, Form::kPaged).front(), kDeltaVersion);
}

TEST_F(Pointers, StepsAreDroppedAsSoonAsTheyCostBytes) {
  size_of(heap());
  Bytes few_targets(kPages * kPageSize);
  for (size_t at = 0; at < few_targets.size(); at += 8)
    store(&few_targets[at], own / kPageSize * kPageSize + (uint64_t{8} << random() % 8));
  EXPECT_LE(size_of(few_targets), size_of(few_targets, Form::kPaged));
}

TEST_F(Pointers, AfterNoiseOtherPagesShrinkAtOnceAndRepeatedNoiseSoon) {
  EXPECT_GT(size_of(noise(random, kPages * kPageSize)), kPages * kPageSize);
  Bytes letters = noise(random, kPages * kPageSize);
  for (uint8_t& byte : letters) byte = 'a' + byte % 16;
  EXPECT_LT(size_of(letters), letters.size() * 2 / 3);

  size_of(noise(random, kPages * kPageSize));
  Bytes twice = noise(random, kPages * kPageSize);
  for (size_t at = 0; at < twice.size(); at += 2 * kPageSize)
    std::copy_n(&twice[at], kPageSize, &twice[at + kPageSize]);
  for (int left = 32; left > 0; --left) size_of(twice);
  EXPECT_LT(size_of(twice), twice.size() * 3 / 4);
}

TEST_F(Pointers, TheSampleStillDecodes) {
  const Path folder = Path(CCR_SAMPLES) / "pointers-v1";
  const Bytes pages = read_file(folder / "pages", kMiB).value();
  Bytes image(pages.size());
  ASSERT_TRUE(apply_delta(decoder, read_file(folder / "delta", kMiB).value(), image));
  EXPECT_EQ(image, pages);
}

}  // namespace
}  // namespace ccr::codec
