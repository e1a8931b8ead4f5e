#include "guests/fix/frame.h"

#include <emmintrin.h>

#include <algorithm>

#include "guests/fix/tags.h"
#include "guests/fix/values.h"

namespace ccr::fix {
namespace {

constexpr size_t kMaxVersionSuffixBytes = 5;  // what follows "FIX" in "FIXT.1.1"
constexpr size_t kMaxBodyLengthDigits = 10;

// Reads the start of a message. After a step fails, `failure()` says whether more input could help.
class Cursor {
 public:
  explicit Cursor(std::string_view input) : input_(input) {}

  size_t position() const { return position_; }

  [[gnu::always_inline]] bool skip(std::string_view literal) {
    const std::string_view rest = input_.substr(position_);
    if (rest.size() >= literal.size() && std::memcmp(rest.data(), literal.data(), literal.size()) == 0) {
      position_ += literal.size();
      return true;
    }
    starved_ = literal.starts_with(rest);
    return false;
  }

  bool read_value(size_t max_bytes, std::string_view& value) {
    const size_t limit = std::min(input_.size(), position_ + max_bytes + 1);
    for (size_t end = position_; end < limit; ++end) {
      if (input_[end] != kSoh) continue;
      value = input_.substr(position_, end - position_);
      position_ = end + 1;
      return true;
    }
    starved_ = limit - position_ <= max_bytes;
    return false;
  }

  Frame failure() const {
    if (starved_) return {Frame::kIncomplete};
    // A good message may start inside a bad one, so only the bytes before the next candidate go.
    return {Frame::kGarbled, std::min(input_.find('8', 1), input_.size())};
  }

 private:
  std::string_view input_;
  size_t position_ = 0;
  bool starved_ = false;
};

bool has_valid_trailer(std::string_view message) {
  const std::string_view covered = message.substr(0, message.size() - kTrailerBytes);
  const std::string_view trailer = message.substr(covered.size());
  return covered.back() == kSoh && trailer.starts_with("10=") && trailer.back() == kSoh &&
         parse_number(trailer.substr(3, 3)) == checksum(covered);
}

}  // namespace

Frame next_frame(std::string_view input) {
  Cursor cursor(input);
  std::string_view version_suffix;
  std::string_view length_text;
  if (!cursor.skip("8=FIX") || !cursor.read_value(kMaxVersionSuffixBytes, version_suffix) ||
      !cursor.skip("9=") || !cursor.read_value(kMaxBodyLengthDigits, length_text)) {
    return cursor.failure();
  }
  const size_t body_start = cursor.position();
  const std::optional<uint64_t> body_bytes = parse_number(length_text);
  if (!body_bytes || !cursor.skip("35=")) return cursor.failure();

  const size_t size = body_start + *body_bytes + kTrailerBytes;
  if (size > kMaxMessageBytes) return {Frame::kOversized, size};
  if (size > input.size()) return {Frame::kIncomplete};
  if (!has_valid_trailer(input.substr(0, size))) return cursor.failure();
  return {Frame::kMessage, size};
}

uint8_t checksum(std::string_view bytes) {
  __m128i lanes = _mm_setzero_si128();
  if (const size_t odd = bytes.size() % sizeof lanes; bytes.size() >= sizeof lanes) {
    const __m128i is_odd = _mm_cmplt_epi8(_mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15),
                                          _mm_set1_epi8(static_cast<char>(odd)));
    lanes = _mm_and_si128(is_odd, _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data())));
    bytes.remove_prefix(odd);
  }
  for (; bytes.size() >= sizeof lanes; bytes.remove_prefix(sizeof lanes)) {
    lanes = _mm_add_epi8(lanes, _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data())));
  }
  const __m128i halves = _mm_sad_epu8(lanes, _mm_setzero_si128());
  int sum = _mm_extract_epi16(halves, 0) + _mm_extract_epi16(halves, 4);
  for (const char byte : bytes) sum += static_cast<uint8_t>(byte);
  return static_cast<uint8_t>(sum);
}

}  // namespace ccr::fix
