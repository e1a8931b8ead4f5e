#include "guests/matcher/validation.h"

#include <algorithm>
#include <bitset>

#include "guests/fix/route.h"
#include "guests/matcher/dictionary.h"

namespace ccr::matcher {
namespace {

using namespace fix;
using Verdict = std::optional<Violation>;

Verdict check_format(Tag tag, Format format, std::string_view value) {
  const Violation malformed{RejectReason::kIncorrectFormat, tag};
  switch (format) {
    case Format::kAny:
      break;
    case Format::kNumber:
      if (parse_number(value)) break;
      return parse_number(value.substr(1)) && value[0] == '-' ? Violation{RejectReason::kValueOutOfRange, tag}
                                                              : malformed;
    case Format::kDecimal:
      if (is_decimal(value)) break;
      return malformed;
    case Format::kTimestamp:
      if (parse_timestamp_ms(value)) break;
      return malformed;
    case Format::kCharacter:
      if (value.size() != 1) return malformed;
      if (defined_characters(tag).find(value[0]) != std::string_view::npos) break;
      return Violation{RejectReason::kValueOutOfRange, tag};
  }
  return std::nullopt;
}

// Reads a message's fields once, in order.
class FieldWalk {
 public:
  explicit FieldWalk(const Message& message) : message_(message), rest_(message.fields()) {}

  Verdict check_fields(uint16_t message_bit) {
    std::bitset<kLastStandardTag + 1> seen;
    Section section = Section::kHeader;
    while (!rest_.empty()) {
      const Message::Field field = take();
      if (field.tag > kLastStandardTag) return Violation{RejectReason::kInvalidTag, field.tag};
      const FieldRule& rule = field_rule(field.tag);
      if ((rule.messages & message_bit) == 0) {  // RefMsgType is in a group of Logon, and by itself in Reject
        return Violation{
            rule.group != 0 ? RejectReason::kGroupFieldOutOfOrder : RejectReason::kTagNotForMessageType,
            field.tag};
      }
      if (seen[field.tag]) return Violation{RejectReason::kTagRepeated, field.tag};
      if (rule.section < section) return Violation{RejectReason::kTagOutOfOrder, field.tag};
      if (Verdict verdict = check_format(field.tag, rule.format, message_.value(field))) return verdict;
      if (Verdict verdict = rule.counts_group ? check_group(field) : std::nullopt) return verdict;
      seen[field.tag] = true;
      section = rule.section;
    }
    return std::nullopt;
  }

 private:
  Message::Field take() {
    const Message::Field field = rest_.front();
    rest_ = rest_.subspan(1);
    return field;
  }

  bool next_is_in_group(Tag counter) const {
    return !rest_.empty() && rest_[0].tag <= kLastStandardTag && field_rule(rest_[0].tag).group == counter;
  }

  // Each entry starts with the group's first field, and has its others in the dictionary's order.
  Verdict check_group(const Message::Field& counter) {
    const std::optional<uint64_t> declared = parse_number(message_.value(counter));
    if (!declared) return Violation{RejectReason::kIncorrectFormat, counter.tag};
    uint64_t entries = 0;
    for (uint8_t last_place = 0; next_is_in_group(counter.tag);) {
      const Message::Field field = take();
      const FieldRule& rule = field_rule(field.tag);
      if (rule.place == 0) {
        ++entries;
      } else if (entries == 0 || rule.place <= last_place) {
        return Violation{RejectReason::kGroupFieldOutOfOrder, field.tag};
      }
      last_place = rule.place;
      if (Verdict verdict = rule.counts_group ? check_group(field) : std::nullopt) return verdict;
    }
    if (entries != *declared) return Violation{RejectReason::kIncorrectGroupCount, counter.tag};
    return std::nullopt;
  }

  const Message& message_;
  std::span<const Message::Field> rest_;
};

}  // namespace

Verdict validate(const Message& message) {
  if (message.violation()) return message.violation();
  if (const std::optional<Tag> tag = Route::overflow(message))
    return Violation{RejectReason::kValueOutOfRange, *tag};
  const MessageRule rule = message_rule(message.type());
  if (rule.bit != 0) {
    if (Verdict verdict = FieldWalk(message).check_fields(rule.bit)) return verdict;
  } else if (!is_defined_type(message.text(tag::kMsgType))) {
    return Violation{RejectReason::kInvalidMsgType, tag::kMsgType};
  }
  for (const Tag tag : rule.required) {
    if (!message.has(tag)) return Violation{RejectReason::kRequiredTagMissing, tag};
  }
  return std::nullopt;
}

std::string_view describe(RejectReason reason) {
  switch (reason) {
    case RejectReason::kInvalidTag:
      return "Invalid tag number";
    case RejectReason::kRequiredTagMissing:
      return "Required tag missing";
    case RejectReason::kTagNotForMessageType:
      return "Tag not defined for this message type";
    case RejectReason::kTagWithoutValue:
      return "Tag specified without a value";
    case RejectReason::kValueOutOfRange:
      return "Value is incorrect (out of range) for this tag";
    case RejectReason::kIncorrectFormat:
      return "Incorrect data format for value";
    case RejectReason::kCompIdProblem:
      return "CompID problem";
    case RejectReason::kSendingTimeAccuracy:
      return "SendingTime accuracy problem";
    case RejectReason::kInvalidMsgType:
      return "Invalid MsgType";
    case RejectReason::kTagRepeated:
      return "Tag appears more than once";
    case RejectReason::kTagOutOfOrder:
      return "Tag specified out of required order";
    case RejectReason::kGroupFieldOutOfOrder:
      return "Repeating group fields out of order";
    case RejectReason::kIncorrectGroupCount:
      return "Incorrect NumInGroup count for repeating group";
    case RejectReason::kOther:
      break;
  }
  return "Message has too many fields";
}

}  // namespace ccr::matcher
