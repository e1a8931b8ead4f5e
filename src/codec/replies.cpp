#include "codec/replies.h"

#include "base/event.h"
#include "codec/isa.h"
#include "codec/quotes.h"
#include "codec/split_lines.h"
#include "codec/split_replies.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr size_t kMaxMaskedSize = 4 * kLineSize;
// To index more values than this for each byte of replies would take longer than to send those.
constexpr size_t kMaxValuesPerByte = 16;

// Neither a stream nor a plan's numbers can make a reply more than twice as large.
constexpr size_t kMaxStreamSize = 2 * kMaxRepliesSize;

// The bytes of a masked segment, and beyond its end those of earlier ones.
using Recent = std::array<uint8_t, kMaxMaskedSize>;

size_t mask_size(size_t bytes) { return (bytes + 7) / 8; }

class ReplyWriter {
 public:
  void write(std::span<const ByteView> pieces, ByteView delta, Effort effort, Bytes& out) {
    size_t size = 0;
    for (const ByteView piece : pieces) size += piece.size();
    CCR_CHECK(size <= kMaxRepliesSize);
    begin(size + mask_size(size) + size / kEventHeaderSize + pieces.size() + 2 * kLineSize);
    finder_.index(
        values_of(delta, std::min(size * kMaxValuesPerByte, kMaxRawDeltaSize), values_).value_or(ByteView()));
    for (ByteView rest : pieces) {
      while (!rest.empty()) {
        const ByteView from = rest;
        if (!take_event(rest)) rest = {};
        // zstd finds more in whole replies than it could in their differences.
        add(from.first(from.size() - rest.size()), effort == Effort::kNone);
      }
    }
    end_plain();
    write_stream(plan_, effort == Effort::kNone ? Search::kNothing : Search::kFrequencies, out);
    write_stream({literals_.data(), free_}, effort == Effort::kNone ? Search::kWords : Search::kRepeats, out);
  }

 private:
  void begin(size_t room) {
    if (literals_.size() < room) literals_.resize(room);
    free_ = literals_.data();
    plan_.clear();
    recent_ = {};
    quoted_end_ = 0;
  }

  void add(ByteView reply, bool may_mask) {
    const Quote quote = finder_.find(reply);
    const ByteView before = reply.first(quote.at), after = reply.subspan(quote.at + quote.size);
    const size_t size = before.size() + after.size();
    if (may_mask && size <= kMaxMaskedSize) {
      end_plain();
      store_bytes(store_bytes(rest_.data(), before), after);
      add_masked(size);
      return add_segment(2 * size + 1, quote);
    }
    free_ = store_bytes(store_bytes(free_, before), after);
    const size_t earlier = std::exchange(plain_, plain_ + size);
    if (quote.size != 0)
      add_segment(2 * std::exchange(plain_, 0), {earlier + quote.at, quote.from, quote.size});
  }

  void add_masked(size_t size) {
    free_ = isa::run(simd_, [this, size](auto isa) {
      uint8_t* out = free_;
      for (size_t at = 0; at < size; at += kLineSize) {
        const size_t part = std::min(size - at, kLineSize);
        const uint64_t mask = isa.differing(&recent_[at], &rest_[at]) & ~uint64_t{0} >> (kLineSize - part);
        store(out, mask);
        isa.gather(mask, &rest_[at], out + mask_size(part));
        out += mask_size(part) + std::popcount(mask);
      }
      return out;
    });
    std::memcpy(recent_.data(), rest_.data(), size);
  }

  void end_plain() {
    if (plain_ != 0) add_segment(2 * std::exchange(plain_, 0), {});
  }

  void add_segment(size_t size_and_masking, const Quote& quote) {
    Writer plan(plan_);
    plan.varint(size_and_masking);
    plan.varint(quote.size);
    if (quote.size == 0) return;
    plan.varint(quote.at);
    plan.varint(zigzag(quote.from - std::exchange(quoted_end_, quote.from + quote.size)));
  }

  const Simd simd_ = best_simd();
  QuoteFinder finder_;
  Bytes values_, plan_, literals_;
  uint8_t* free_ = nullptr;  // in literals_
  size_t plain_ = 0;         // how many bytes before that are in no segment yet
  size_t quoted_end_ = 0;
  Recent recent_{}, rest_{};
};

ByteView read_masked(Reader& literals, size_t size, Recent& recent) {
  if (size > recent.size()) literals.reject();
  for (size_t at = 0; at < size && literals.ok(); at += kLineSize) {
    const size_t part = std::min(size - at, kLineSize);
    uint64_t mask = 0;
    store_bytes(reinterpret_cast<uint8_t*>(&mask), literals.raw(mask_size(part)));
    if (static_cast<size_t>(std::bit_width(mask)) > part) literals.reject();
    const ByteView bytes = literals.raw(count_bits(mask));
    if (literals.ok()) isa::Portable::scatter(mask, bytes.data(), &recent[at]);
  }
  return literals.ok() ? ByteView(recent).first(size) : ByteView();
}

// Null unless the delta has split lines, and is sound.
const Pieces* full_lines_in(ByteView delta) {
  const std::optional<ByteView> section = split_lines_of(delta);
  return section ? full_lines_of(*section) : nullptr;
}

}  // namespace

void encode_replies(std::span<const ByteView> pieces, ByteView delta, Effort effort, Bytes& out) {
  if (const Pieces* lines = full_lines_in(delta))
    return encode_split_replies(pieces, *lines, effort != Effort::kNone, out);
  thread_local ReplyWriter writer;
  writer.write(pieces, delta, effort, out);
}

Result<Bytes> decode_replies(ByteView coded, ByteView delta, size_t size) {
  if (size > kMaxRepliesSize) return fail("{} bytes of replies are over the limit", size);
  if (const Pieces* lines = full_lines_in(delta)) return decode_split_replies(coded, *lines, size);
  Reader reader(coded);
  std::array<Bytes, 3> scratch;
  Reader plan(CCR_TRY(read_stream(reader, kMaxStreamSize, scratch[0])));
  Reader literals(CCR_TRY(read_stream(reader, kMaxStreamSize, scratch[1])));
  std::optional<ByteView> values;
  Recent recent{};
  size_t quoted_end = 0;
  Bytes replies;
  replies.reserve(size);
  while (plan.remaining() > 0 && literals.ok() && replies.size() <= size) {
    const uint64_t size_and_masking = plan.varint(), quoted = plan.varint();
    const ByteView rest = size_and_masking % 2 == 0 ? literals.raw(size_and_masking / 2)
                                                    : read_masked(literals, size_and_masking / 2, recent);
    if (quoted == 0) {
      append(replies, rest);
      continue;
    }
    if (!values) values = CCR_TRY(values_of(delta, kMaxRawDeltaSize, scratch[2]));
    const size_t at = plan.varint(), from = quoted_end + unzigzag(plan.varint());
    if (at > rest.size() || from > values->size() || quoted > values->size() - from)
      return fail("a quote lies outside its reply or its delta");
    quoted_end = from + quoted;
    for (const ByteView part : {rest.first(at), values->subspan(from, quoted), rest.subspan(at)})
      append(replies, part);
  }
  if (!reader.finished() || !plan.finished() || !literals.finished() || replies.size() != size)
    return fail("an entry's replies are malformed");
  return replies;
}

}  // namespace ccr::codec
