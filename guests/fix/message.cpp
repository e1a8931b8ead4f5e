#include "guests/fix/message.h"

#include <emmintrin.h>

#include "guests/fix/frame.h"

namespace ccr::fix {
namespace {

constexpr size_t kMaxTagDigits = 9;

// A data field may hold any byte, so the field before it gives its length. Returns that field's tag, or 0.
Tag length_tag_of(Tag tag) {
  switch (tag) {
    case 89:
      return 93;
      // clang-format off
    case 91: case 96: case 213: case 349: case 351: case 353: case 355: case 357: case 359: case 361:
    case 363: case 365: case 446: case 619: case 622:
      // clang-format on
      return tag - 1;
    default:
      return 0;
  }
}

// Most values end within one vector.
size_t find_delimiter(std::string_view frame, size_t start) {
  for (; start + sizeof(__m128i) <= frame.size(); start += sizeof(__m128i)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(frame.data() + start));
    const unsigned found = _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(kSoh)));
    if (found != 0) return start + std::countr_zero(found);
  }
  while (frame[start] != kSoh) ++start;
  return start;
}

}  // namespace

[[gnu::flatten]] Message::Message(std::string_view frame, bool skips_user_tags)
    : frame_(frame), skips_user_tags_(skips_user_tags) {
  for (size_t position = 0; position < frame_.size();) position = read_field(position);
}

// Returns the start of the next field. A frame ends with a delimiter, which stops every scan.
size_t Message::read_field(size_t start) {
  Tag tag = 0;
  size_t position = start;
  while (frame_[position] >= '0' && frame_[position] <= '9') tag = tag * 10 + (frame_[position++] - '0');
  if (frame_[position] != '=' || frame_[start] == '0' || tag == 0 || position - start > kMaxTagDigits) {
    note({RejectReason::kInvalidTag});
    return find_delimiter(frame_, position) + 1;
  }
  const size_t end = find_value_end(tag, position + 1);
  add(tag, position + 1, end);
  return end + 1;
}

size_t Message::find_value_end(Tag tag, size_t start) {
  if (const Tag length_tag = length_tag_of(tag)) {
    const bool follows_length = field_count_ > 0 && fields().back().tag == length_tag;
    const std::optional<uint64_t> size = follows_length ? parse_number(value(fields().back())) : std::nullopt;
    if (size && start + *size + kTrailerBytes < frame_.size() && frame_[start + *size] == kSoh) {
      return start + *size;
    }
    note({follows_length ? RejectReason::kValueOutOfRange : RejectReason::kRequiredTagMissing, length_tag});
  }
  return find_delimiter(frame_, start);
}

void Message::add(Tag tag, size_t start, size_t end) {
  if (start == end) return note({RejectReason::kTagWithoutValue, tag});
  if (tag >= kFirstUserTag && skips_user_tags_) return;
  if (field_count_ == kMaxFields) return note({RejectReason::kOther, tag});
  fields_[field_count_++] = {tag, static_cast<uint16_t>(start), static_cast<uint16_t>(end - start)};
  if (tag <= kLastStandardTag && !has(tag)) positions_[tag] = static_cast<uint8_t>(field_count_);
}

void Message::note(Violation violation) {
  if (!violation_) violation_ = violation;
}

}  // namespace ccr::fix
