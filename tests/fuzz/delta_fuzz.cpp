// Gives the same bytes to each reader in the codec. What the encoder accepts, the decoder must accept too.
#include "codec/compress.h"
#include "codec/delta.h"
#include "codec/fields.h"
#include "codec/lines.h"
#include "codec/pages.h"
#include "codec/replies.h"
#include "codec/stream.h"
#include "codec/words.h"

namespace ccr::codec {
namespace {

constexpr PageNumber kPageCount = 1000;

bool decode_and_apply(ByteView encoded) {
  static Decoder decoder;
  const auto changes = decoder.decode(encoded, kPageCount);
  if (!changes) return false;
  Bytes page(kPageSize);
  for (const Change& change : *changes) {
    CCR_CHECK(uint64_t{change.page} + change.count <= kPageCount);
    prefetch(change, page.data());
    CCR_CHECK(decoder.apply(change, page.data()) || change.kind == Change::Kind::kCheck);
  }
  return true;
}

// Its lines must do the same to an image as the patches that are made of them.
void compare_lines_with_patches(ByteView encoded) {
  constexpr PageNumber kFewPages = 4;
  static Decoder decoder;
  static const Simd simd = best_simd();
  Bytes flat(kFewPages * kPageSize), paged = flat;
  const auto apply = [](const Result<std::span<const Change>>& changes, Bytes& image) {
    for (const Change& change : changes.value_or(std::span<const Change>())) {
      if (change.kind == Change::Kind::kLines) apply_lines(simd, Lines::of(change.payload), image.data());
      if (change.kind == Change::Kind::kPatch)
        CCR_CHECK(decoder.apply(change, &image[change.page * kPageSize]));
    }
    return changes.has_value();
  };
  if (!apply(decoder.decode(encoded, kFewPages), paged)) return;
  CCR_CHECK(apply(decoder.decode_flat(encoded, kFewPages), flat) && flat == paged);

  // An old image gets only the pages that outlines name.
  const std::span<const Change> outline = decoder.outline(encoded, kFewPages).value();
  for (const Change& change : outline)
    std::fill_n(&paged[change.page * kPageSize], change.count * kPageSize, 0);
  CCR_CHECK(paged == Bytes(paged.size()));
}

// A fuzzer would seldom find the sizes that make a record.
Bytes record_of_lines(ByteView input) {
  Bytes image(input.begin(), input.end()), raw(DeltaWriter::kMaxChangeSize);
  image.resize(256 * kLineSize);
  const std::vector<LineNumber> lines(image.begin(), image.begin() + std::min(input.size(), kLinesPerRecord));
  DeltaWriter writer(raw, Simd::kPortable);
  writer.logged_lines(lines, &image[kLineSize], image.data());
  raw.resize(writer.size());
  return raw;
}

// The delta is made of the input too, so there is much to quote.
void code_as_replies(ByteView input, ByteView delta) {
  for (const Effort effort : {Effort::kNone, Effort::kLight}) {
    const ByteView replies = input.subspan(input.size() / 3);
    Bytes coded;
    encode_replies({&replies, 1}, delta, effort, coded);
    CCR_CHECK(std::ranges::equal(decode_replies(coded, delta, replies.size()).value(), replies));
  }
  Reader reader(input);
  const auto size = reader.fixed<uint8_t>();
  if (const auto replies = decode_replies(reader.rest(), delta, size)) CCR_CHECK(replies->size() == size);
}

// First as the start of a page of records, and then as their packed fields.
void code_as_fields(ByteView input) {
  static const Simd simd = best_simd();
  const size_t stride = kMinStride + input.size() * kStrideUnit % (kMaxStride - kMinStride + kStrideUnit);
  Bytes records(input.begin(), input.end()), unpacked(kPageSize + kFieldsSlack);
  records.resize(unpacked.size());
  const std::span page(unpacked.data(), kPageSize);
  Fields<Bytes> fields;
  pack_fields(simd, {records.data(), kPageSize}, stride, fields);
  CCR_CHECK(unpack_fields(simd, {fields.numbers, fields.letters}, stride, page));
  CCR_CHECK(std::equal(page.begin(), page.end(), records.begin()));
  unpack_fields(simd, {input, input}, stride, page);
}

// First as the start of a page of steps, and then that page as one of pointers.
void code_as_steps(ByteView input) {
  Bytes steps(input.begin(), input.end()), list, page(kPageSize), again(kPageSize);
  steps.resize(kPageSize);
  write_stream(Bytes{1}, Search::kNothing, list);
  write_stream(steps, Search::kNothing, list);
  Reader reader(list);
  CCR_CHECK(read_pages(reader, std::array{page.data()}));
  list.clear();
  PageWriter().write(std::array{WholePage{page.data(), 0}}, {.may_use_steps = true}, list);
  reader = Reader(list);
  CCR_CHECK(read_pages(reader, std::array{again.data()}) && again == page);
}

// First as bytes to pack, and then as packed words. Every instruction set must agree.
void code_as_words(ByteView input) {
  static const Simd simd = best_simd();
  Bytes packed, portable, bytes(input.size());
  pack_words(simd, input, packed);
  pack_words(Simd::kPortable, input, portable);
  CCR_CHECK(packed == portable && unpack_words(simd, packed, bytes) && std::ranges::equal(bytes, input));
  Reader reader(input);
  bytes = portable = Bytes(reader.fixed<uint16_t>() % kPageSize);
  const ByteView words = reader.rest();
  const bool is_sound = unpack_words(simd, words, bytes);
  CCR_CHECK(unpack_words(Simd::kPortable, words, portable) == is_sound && bytes == portable);
}

void fuzz(ByteView input) {
  static Encoder encoder;
  static Decoder decoder;
  static Bytes block(kBlockSize);
  decode_and_apply(input);
  std::ignore = decoder.outline(input, kPageCount);
  Bytes out;
  compare_lines_with_patches(input);
  Bytes values{kFlatDeltaVersion, 0, 0, 0};
  write_stream(input, Search::kNothing, values);
  code_as_replies(input, values);
  code_as_fields(input);
  code_as_steps(input);
  code_as_words(input);
  for (const Form form : {Form::kPaged, Form::kFlat}) {
    if (encoder.encode(input, kPageCount, Effort::kThorough, out, Checks::kSent, form))
      CCR_CHECK(decode_and_apply(out));
    out.clear();
  }
  if (encoder.encode(input, kPageCount, Effort::kNone, out, Checks::kSent, Form::kSplit))
    CCR_CHECK(decode_and_apply(out));
  for (const Form form : {Form::kFlat, Form::kSplit}) {
    out.clear();
    CCR_CHECK(encoder.encode(record_of_lines(input), kPageCount, Effort::kNone, out, Checks::kSent, form));
    CCR_CHECK(decode_and_apply(out));
    code_as_replies(input, out);
    if (!out.empty()) out[input.size() % out.size()] ^= input.back();
    compare_lines_with_patches(out);
  }
  out.clear();
  if (const auto bytes = decompress(input, kBlockSize, out)) CCR_CHECK(bytes->size() <= kBlockSize);
  std::ignore = decode_block(input, block.data());
  std::ignore = decoder.apply({Change::Kind::kPatch, 0, 1, input}, &block[kBlockSize - kPageSize]);
}

}  // namespace
}  // namespace ccr::codec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ccr::codec::fuzz({data, size});
  return 0;
}
