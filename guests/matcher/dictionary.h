// What FIX 4.4 says about each field of the messages that the matcher takes. Constant data.
#pragma once

#include <span>
#include <string_view>

#include "guests/fix/message.h"

namespace ccr::matcher {

enum class Section : uint8_t { kHeader, kBody, kTrailer };

// Only the fields that the matcher reads have their format checked.
enum class Format : uint8_t { kAny, kNumber, kDecimal, kTimestamp, kCharacter };

struct FieldRule {
  uint16_t messages = 0;  // the bits of the messages that may carry it
  uint16_t group = 0;     // in a repeating group: the tag that counts the group's entries
  uint8_t place = 0;      // in a repeating group: its place in an entry, from 0
  bool counts_group = false;
  // An order that has this field with any other value has a term that the matcher would not honour.
  enum class Term : uint8_t { kNoValue, kOnlyDefault, kAnyValue } honours = Term::kNoValue;
  char default_value = 0;
  Section section = Section::kBody;
  Format format = Format::kAny;
};

struct MessageRule {
  uint16_t bit = 0;  // 0 for a type that the matcher does not take
  std::span<const fix::Tag> required;
};

const FieldRule& field_rule(fix::Tag standard_tag);
MessageRule message_rule(char type);

// The values that FIX 4.4 defines for a field whose format is kCharacter.
std::string_view defined_characters(fix::Tag tag);

bool is_honoured(const fix::Message& order, fix::Tag standard_tag, std::string_view value);

bool is_defined_type(std::string_view type);

}  // namespace ccr::matcher
