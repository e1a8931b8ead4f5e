// The FIX 4.4 names that this project uses.
#pragma once

#include <cstdint>
#include <string_view>

namespace ccr::fix {

using Tag = uint32_t;

inline constexpr char kSoh = '\x01';
inline constexpr std::string_view kVersion = "FIX.4.4";
inline constexpr Tag kLastStandardTag = 956;
inline constexpr Tag kFirstUserTag = 5000;

namespace tag {
enum : Tag {
  kAccount = 1,
  kAvgPx = 6,
  kBeginSeqNo = 7,
  kBeginString = 8,
  kClOrdId = 11,
  kCumQty = 14,
  kEndSeqNo = 16,
  kExecId = 17,
  kLastPx = 31,
  kLastQty = 32,
  kLinesOfText = 33,
  kMsgSeqNum = 34,
  kMsgType = 35,
  kNewSeqNo = 36,
  kOrderId = 37,
  kOrderQty = 38,
  kOrdStatus = 39,
  kOrdType = 40,
  kOrigClOrdId = 41,
  kPossDupFlag = 43,
  kPrice = 44,
  kRefSeqNum = 45,
  kSenderCompId = 49,
  kSendingTime = 52,
  kSide = 54,
  kSymbol = 55,
  kTargetCompId = 56,
  kText = 58,
  kTimeInForce = 59,
  kTransactTime = 60,
  kPossResend = 97,
  kEncryptMethod = 98,
  kCxlRejReason = 102,
  kOrdRejReason = 103,
  kHeartBtInt = 108,
  kTestReqId = 112,
  kOrigSendingTime = 122,
  kGapFillFlag = 123,
  kResetSeqNumFlag = 141,
  kHeadline = 148,
  kExecType = 150,
  kLeavesQty = 151,
  kRefTagId = 371,
  kRefMsgType = 372,
  kSessionRejectReason = 373,
  kBusinessRejectRefId = 379,
  kBusinessRejectReason = 380,
  kCxlRejResponseTo = 434,
  kPassword = 554,
  kNextExpectedMsgSeqNum = 789,
  kOrdStatusReqId = 790,
};
}  // namespace tag

namespace msg_type {
enum : char {
  kHeartbeat = '0',
  kTestRequest = '1',
  kResendRequest = '2',
  kReject = '3',
  kSequenceReset = '4',
  kLogout = '5',
  kExecutionReport = '8',
  kOrderCancelReject = '9',
  kLogon = 'A',
  kNews = 'B',
  kNewOrderSingle = 'D',
  kOrderCancelRequest = 'F',
  kOrderCancelReplaceRequest = 'G',
  kOrderStatusRequest = 'H',
  kBusinessMessageReject = 'j',
};
}  // namespace msg_type

// Values of SessionRejectReason.
enum class RejectReason : uint8_t {
  kInvalidTag = 0,
  kRequiredTagMissing = 1,
  kTagNotForMessageType = 2,
  kTagWithoutValue = 4,
  kValueOutOfRange = 5,
  kIncorrectFormat = 6,
  kCompIdProblem = 9,
  kSendingTimeAccuracy = 10,
  kInvalidMsgType = 11,
  kTagRepeated = 13,
  kTagOutOfOrder = 14,
  kGroupFieldOutOfOrder = 15,
  kIncorrectGroupCount = 16,
  kOther = 99,
};

// Why a well-framed message is invalid. The tag is 0 where no field is to blame.
struct Violation {
  RejectReason reason;
  Tag tag = 0;
  std::string_view text{};  // if the reason's own does not say it
};

}  // namespace ccr::fix
