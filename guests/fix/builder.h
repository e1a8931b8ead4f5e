// Writes one FIX 4.4 message. It lives on the stack and never allocates.
//
//   Builder message(msg_type::kHeartbeat, {.sender = "A", .target = "B", .sequence = 2, .time_ms = now});
//   send(message.text(tag::kTestReqId, id).finish());
#pragma once

#include <array>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <string_view>

#include "guests/fix/frame.h"
#include "guests/fix/tags.h"
#include "guests/fix/values.h"

namespace ccr::fix {

struct Header {
  std::string_view sender;
  std::string_view target;
  uint64_t sequence = 0;
  int64_t time_ms = 0;                      // Unix time
  std::optional<int64_t> original_time_ms;  // marks the message as a possible duplicate
};

class Builder {
 public:
  Builder(char type, const Header& header);
  Builder(const Builder&) = delete;
  Builder& operator=(const Builder&) = delete;

  // Inlined, so that a constant tag is written as one word.
  [[gnu::always_inline]] Builder& text(Tag tag, std::string_view value) {
    char* out = begin_field(tag, value.size());
    std::memcpy(out, value.data(), value.size());
    return end_field(out + value.size());
  }
  [[gnu::always_inline]] Builder& character(Tag tag, char value) {
    char* out = begin_field(tag, 1);
    *out = value;
    return end_field(out + 1);
  }
  [[gnu::always_inline]] Builder& number(Tag tag, uint64_t value) {
    return end_field(write_number(begin_field(tag, kMaxNumberBytes), value));
  }
  [[gnu::always_inline]] Builder& price(Tag tag, int64_t value) {
    return end_field(write_price(begin_field(tag, kMaxPriceBytes), value));
  }
  [[gnu::always_inline]] Builder& timestamp(Tag tag, int64_t unix_ms) {
    return end_field(write_timestamp(begin_field(tag, kTimestampBytes), unix_ms));
  }

  // The fields added so far, and a way to add them to another message.
  std::string_view body() const { return {buffer_.data() + header_end_, end_ - header_end_}; }
  Builder& append(std::string_view fields);

  // Adds BeginString, BodyLength and CheckSum. The bytes last as long as the builder.
  std::string_view finish();

 private:
  static constexpr size_t kBodyStart = 24;  // room for the two fields that need the body's length
  static constexpr size_t kMaxTagBytes = 10;

  // There is room to echo any one field of a received message. To write more is a bug in the caller.
  void check_room(size_t bytes) const {
    if (end_ + bytes + kTrailerBytes > buffer_.size()) std::abort();
  }
  [[gnu::always_inline]] char* begin_field(Tag tag, size_t max_value_bytes) {
    check_room(kMaxTagBytes + max_value_bytes + 2);
    char* out = write_number(buffer_.data() + end_, tag);
    *out = '=';
    return out + 1;
  }
  Builder& end_field(char* end) {
    *end = kSoh;
    end_ = end + 1 - buffer_.data();
    return *this;
  }
  static constexpr size_t count_digits(size_t value) {
    size_t digits = 1;
    for (; value >= 10; value /= 10) ++digits;
    return digits;
  }

  size_t end_ = kBodyStart;
  size_t header_end_ = 0;
  std::array<char, kMaxMessageBytes + 1024> buffer_;
};

}  // namespace ccr::fix
