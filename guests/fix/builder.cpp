#include "guests/fix/builder.h"

#include <algorithm>

namespace ccr::fix {

Builder::Builder(char type, const Header& header) {
  character(tag::kMsgType, type);
  number(tag::kMsgSeqNum, header.sequence);
  text(tag::kSenderCompId, header.sender);
  timestamp(tag::kSendingTime, header.time_ms);
  text(tag::kTargetCompId, header.target);
  if (header.original_time_ms) {
    character(tag::kPossDupFlag, 'Y');
    timestamp(tag::kOrigSendingTime, *header.original_time_ms);
  }
  header_end_ = end_;
}

Builder& Builder::append(std::string_view fields) {
  check_room(fields.size());
  end_ += fields.copy(buffer_.data() + end_, fields.size());
  return *this;
}

std::string_view Builder::finish() {
  constexpr std::string_view kOpening = "8=FIX.4.4\0019=";
  const size_t body_bytes = end_ - kBodyStart;
  const size_t length_digits = count_digits(body_bytes);
  char* const start = buffer_.data() + kBodyStart - 1 - length_digits - kOpening.size();
  *write_padded(std::ranges::copy(kOpening, start).out, body_bytes, length_digits) = kSoh;

  char* end = buffer_.data() + end_;
  const uint8_t sum = checksum({start, end});
  end = write_padded(std::copy_n("10=", 3, end), sum, 3);
  *end++ = kSoh;
  return {start, end};
}

}  // namespace ccr::fix
