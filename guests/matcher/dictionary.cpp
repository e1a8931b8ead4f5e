#include "guests/matcher/dictionary.h"

#include <array>
#include <initializer_list>

namespace ccr::matcher {
namespace {

using namespace fix::tag;
using fix::Tag;
using Tags = std::initializer_list<Tag>;

enum MessageBit : uint16_t {
  kHeartbeat = 1 << 0,
  kTestRequest = 1 << 1,
  kResendRequest = 1 << 2,
  kReject = 1 << 3,
  kSequenceReset = 1 << 4,
  kLogout = 1 << 5,
  kLogon = 1 << 6,
  kNew = 1 << 7,
  kCancel = 1 << 8,
  kReplace = 1 << 9,
  kStatus = 1 << 10,
  kEveryMessage = 0xffff,
};

class FieldRules {
 public:
  constexpr FieldRules() {
    add_session_fields();
    add_order_fields();
    add_groups();
    add_honoured_terms();
    format(Format::kNumber, {kBeginSeqNo, kEndSeqNo, kMsgSeqNum, kNewSeqNo, kRefSeqNum, kEncryptMethod,
                             kHeartBtInt, kNextExpectedMsgSeqNum});
    format(Format::kDecimal, {kOrderQty, kPrice});
    format(Format::kTimestamp, {kSendingTime, kOrigSendingTime, kTransactTime});
    format(Format::kCharacter,
           {kSide, kOrdType, kTimeInForce, kPossDupFlag, kPossResend, kGapFillFlag, kResetSeqNumFlag});
  }

  constexpr const FieldRule& operator[](Tag tag) const { return rules_[tag]; }

 private:
  constexpr void add_session_fields() {
    allow(kEveryMessage, {8,   9,   34,  35,  43,  49,  50,  52,  56,  57,  90,  91,  97, 115,
                          116, 122, 128, 129, 142, 143, 144, 145, 212, 213, 347, 369, 627},
          Section::kHeader);
    allow(kEveryMessage, {10, 89, 93}, Section::kTrailer);
    allow(kHeartbeat | kTestRequest, {kTestReqId});
    allow(kResendRequest, {kBeginSeqNo, kEndSeqNo});
    allow(kReject, {45, 58, 354, 355, 371, 372, 373});
    allow(kSequenceReset, {kNewSeqNo, kGapFillFlag});
    allow(kLogout, {58, 354, 355});
    allow(kLogon, {95, 96, 98, 108, 141, 383, 384, 464, 553, 554, 789});
  }

  constexpr void add_order_fields() {
    allow(
        kNew | kCancel | kReplace | kStatus,
        {1,   11,  22,  48,  54,  55,  65,  106, 107, 167, 200, 201, 202, 206, 207, 223, 224, 225, 226, 227,
         228, 231, 239, 240, 255, 348, 349, 350, 351, 453, 454, 460, 461, 470, 471, 472, 526, 541, 543, 583,
         660, 667, 691, 711, 762, 788, 864, 873, 874, 875, 876, 898, 913, 914, 915, 916, 917, 918, 919, 947});
    allow(kCancel | kReplace | kStatus, {37});
    allow(kNew | kCancel | kReplace, {38, 58, 60, 152, 354, 355, 376, 468, 469, 516, 581});
    allow(kNew | kReplace, {12,  13,  15,  18,  21,  40,  44,  59,  63,  64,  70,  75,  77,  78,  99,  100,
                            110, 111, 114, 120, 121, 126, 168, 192, 193, 203, 210, 211, 218, 220, 221, 222,
                            229, 235, 236, 377, 386, 388, 389, 423, 427, 432, 479, 480, 481, 494, 497, 513,
                            528, 529, 544, 582, 589, 590, 591, 635, 640, 662, 663, 696, 697, 698, 699, 701,
                            761, 775, 835, 836, 837, 838, 840, 841, 842, 843, 844, 846, 847, 848, 849, 854});
    allow(kCancel | kReplace, {41, 66, 586});
    allow(kNew, {23, 81, 117, 140, 232});
    allow(kStatus, {790});
  }

  constexpr void add_honoured_terms() {
    honour({kAccount, kClOrdId, kOrderQty, kOrdType, kOrigClOrdId, kPrice, kSide, kSymbol, kTimeInForce});
    // These describe the order, its owner or its symbol, and do not bear on how it trades or settles.
    honour({21,  22,  37,  58,  60,  66,  106, 107, 229, 348, 349, 350, 351, 354, 355,
            376, 377, 453, 470, 471, 472, 481, 526, 528, 529, 543, 581, 582, 583, 660});
    honour_only(63, '0');   // SettlType: regular
    honour_only(81, '0');   // ProcessCode: regular
    honour_only(114, 'N');  // LocateReqd
    honour_only(121, 'N');  // ForexReq
    honour_only(423, '2');  // PriceType: per unit
    honour_only(460, '5');  // Product: equity
    honour_only(544, '1');  // CashMargin: cash
    honour_only(775, '0');  // BookingType: regular
    honour_only(854, '0');  // QtyType: units
  }

  constexpr void honour(Tags tags) {
    for (const Tag tag : tags) rules_[tag].honours = FieldRule::Term::kAnyValue;
  }

  constexpr void honour_only(Tag tag, char value) {
    rules_[tag].honours = FieldRule::Term::kOnlyDefault;
    rules_[tag].default_value = value;
  }

  constexpr void add_groups() {
    group(78, {79, 661, 736, 467, 539, 80});  // NoAllocs
    group(232, {233, 234});                   // NoStipulations
    group(384, {372, 385});                   // NoMsgTypes
    group(386, {336, 625});                   // NoTradingSessions
    group(453, {448, 447, 452, 802});         // NoPartyIDs
    group(454, {455, 456});                   // NoSecurityAltID
    group(457, {458, 459});                   // NoUnderlyingSecurityAltID
    group(539, {524, 525, 538, 804});         // NoNestedPartyIDs
    group(627, {628, 629, 630});              // NoHops
    group(711, {311, 312, 309, 305, 457, 462, 463, 310, 763, 313, 542, 315, 241, 242, 243, 244,
                245, 246, 256, 595, 592, 593, 594, 247, 316, 941, 317, 436, 435, 308, 306, 362,
                363, 307, 364, 365, 877, 878, 318, 879, 810, 882, 883, 884, 885, 886, 887});  // NoUnderlyings
    group(802, {523, 803});                                                                   // NoPartySubIDs
    group(804, {545, 805});            // NoNestedPartySubIDs
    group(864, {865, 866, 867, 868});  // NoEvents
    group(887, {888, 889});            // NoUnderlyingStips
  }

  constexpr void allow(int messages, Tags tags, Section section = Section::kBody) {
    for (const Tag tag : tags) {
      rules_[tag].messages |= messages;
      rules_[tag].section = section;
    }
  }

  constexpr void group(uint16_t counter, Tags members) {
    rules_[counter].counts_group = true;
    for (uint8_t place = 0; const Tag tag : members) {
      rules_[tag].group = counter;
      rules_[tag].place = place++;
    }
  }

  constexpr void format(Format format, Tags tags) {
    for (const Tag tag : tags) rules_[tag].format = format;
  }

  std::array<FieldRule, fix::kLastStandardTag + 1> rules_{};
};

constexpr FieldRules kFieldRules;

template <Tag... kTags>
constexpr std::array<Tag, sizeof...(kTags) + 3> kRequired{kSenderCompId, kTargetCompId, kSendingTime,
                                                          kTags...};

}  // namespace

const FieldRule& field_rule(Tag standard_tag) { return kFieldRules[standard_tag]; }

// A group stands or falls with the field that counts it.
bool is_honoured(const fix::Message& order, Tag standard_tag, std::string_view value) {
  constexpr size_t kDateDigits = 8;
  switch (standard_tag) {
    case 48:  // SecurityID
      return value == order.text(kSymbol);
    case 75:  // TradeDate
      return value == order.text(kSendingTime).substr(0, kDateDigits);
    case 100:  // ExDestination
    case 207:  // SecurityExchange
      return value == order.text(kTargetCompId);
    case 167:  // SecurityType: common stock
      return value == "CS";
    case 461:  // CFICode: ordinary shares
      return value.starts_with("ES");
    default:
      break;
  }
  const FieldRule& rule = kFieldRules[standard_tag];
  if (rule.honours == FieldRule::Term::kOnlyDefault) return value == std::string_view(&rule.default_value, 1);
  return rule.honours == FieldRule::Term::kAnyValue || rule.section != Section::kBody || rule.group != 0;
}

MessageRule message_rule(char type) {
  switch (type) {
    case fix::msg_type::kHeartbeat:
      return {kHeartbeat, kRequired<>};
    case fix::msg_type::kTestRequest:
      return {kTestRequest, kRequired<kTestReqId>};
    case fix::msg_type::kResendRequest:
      return {kResendRequest, kRequired<kBeginSeqNo, kEndSeqNo>};
    case fix::msg_type::kReject:
      return {kReject, kRequired<kRefSeqNum>};
    case fix::msg_type::kSequenceReset:
      return {kSequenceReset, kRequired<kNewSeqNo>};
    case fix::msg_type::kLogout:
      return {kLogout, kRequired<>};
    case fix::msg_type::kLogon:
      return {kLogon, kRequired<kEncryptMethod, kHeartBtInt>};
    case fix::msg_type::kNewOrderSingle:
      return {kNew, kRequired<kClOrdId, kSymbol, kSide, kTransactTime, kOrderQty, kOrdType>};
    case fix::msg_type::kOrderCancelRequest:
      return {kCancel, kRequired<kOrigClOrdId, kClOrdId, kSymbol, kSide, kTransactTime>};
    case fix::msg_type::kOrderCancelReplaceRequest:
      return {kReplace,
              kRequired<kOrigClOrdId, kClOrdId, kSymbol, kSide, kTransactTime, kOrderQty, kOrdType>};
    case fix::msg_type::kOrderStatusRequest:
      return {kStatus, kRequired<kClOrdId, kSymbol, kSide>};
    default:
      return {0, kRequired<>};
  }
}

std::string_view defined_characters(Tag tag) {
  switch (tag) {
    case kSide:
      return "123456789ABCDEFG";
    case kOrdType:
      return "12346789DEGIJKLMP";
    case kTimeInForce:
      return "01234567";
    default:
      return "YN";
  }
}

bool is_defined_type(std::string_view type) {
  constexpr std::string_view kOneLetter = "0123456789ABCDEFGHJKLMNPQRSTVWXYZabcdefghijklmnopqrstuvwxyz";
  if (type.size() == 1) return kOneLetter.find(type[0]) != std::string_view::npos;
  return type.size() == 2 && type >= "AA" && type <= "BH" && type[1] >= 'A' && type[1] <= 'Z';
}

}  // namespace ccr::matcher
