// The fields of one FIX message. It lives on the stack, borrows the message's bytes and never allocates.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "guests/fix/tags.h"
#include "guests/fix/values.h"

namespace ccr::fix {

class Message {
 public:
  static constexpr size_t kMaxFields = 255;

  struct Field {
    Tag tag;
    uint16_t offset;  // of the value
    uint16_t size;
  };

  // `frame` is what next_frame called a message, or the first whole fields of one. Malformed fields are left
  // out, and so are tags from kFirstUserTag up if `skips_user_tags`.
  explicit Message(std::string_view frame, bool skips_user_tags = false);

  // Makes it invalid, whatever else is wrong with it.
  void condemn(Violation violation) { violation_ = violation; }

  // The first malformed field, if any.
  const std::optional<Violation>& violation() const { return violation_; }

  std::string_view bytes() const { return frame_; }
  std::span<const Field> fields() const { return {fields_.data(), field_count_}; }
  std::string_view value(const Field& field) const { return {frame_.data() + field.offset, field.size}; }

  // These look at the first occurrence of a standard tag. An absent field's text is empty.
  bool has(Tag tag) const { return positions_[tag] != 0; }
  std::string_view text(Tag tag) const { return has(tag) ? value(fields_[positions_[tag] - 1]) : ""; }
  std::optional<uint64_t> number(Tag tag) const { return parse_number(text(tag)); }
  std::optional<int64_t> price(Tag tag) const { return parse_price(text(tag)); }
  std::optional<int64_t> timestamp_ms(Tag tag) const { return parse_timestamp_ms(text(tag)); }
  char character(Tag tag) const { return text(tag).size() == 1 ? text(tag)[0] : '\0'; }
  bool flag(Tag tag) const { return character(tag) == 'Y'; }

  // One of msg_type, or 0 if the type has more than one character.
  char type() const { return character(tag::kMsgType); }

 private:
  size_t read_field(size_t start);
  size_t find_value_end(Tag tag, size_t start);
  void add(Tag tag, size_t start, size_t end);
  void note(Violation violation);

  std::string_view frame_;
  bool skips_user_tags_;
  std::optional<Violation> violation_;
  size_t field_count_ = 0;
  std::array<uint8_t, kLastStandardTag + 1> positions_{};  // by tag: one past the index in fields_
  std::array<Field, kMaxFields> fields_;
};

}  // namespace ccr::fix
