#include "bench/load/session.h"

#include "bench/load/encoding.h"
#include "bench/load/prefetch.h"
#include "bench/load/timetable.h"

namespace ccr::load {
namespace {

namespace tag = fix::tag;
namespace msg_type = fix::msg_type;

constexpr std::string_view kServerName = "TIDEWATER";
constexpr size_t kLongestRequest = 192;
constexpr std::chrono::seconds kHeartbeatInterval{30};

int64_t unix_ms(Time time) { return (time - unix_epoch()) / 1ms; }

}  // namespace

void Session::log_on(Time now) {
  output_.clear();
  state_ = State::kLoggingOn;
  resumed_ = next_in_ > 1;
  if (!resumed_) next_out_ = 1;
  fix::Builder logon(msg_type::kLogon, header(next_out_++, now));
  logon.number(tag::kEncryptMethod, 0).number(tag::kHeartBtInt, kHeartbeatInterval.count());
  if (!resumed_) logon.character(tag::kResetSeqNumFlag, 'Y');
  if (!password_.empty()) logon.text(tag::kPassword, password_);
  send(logon, now);
}

void Session::log_out(Time now) {
  if (leaving_ || state_ != State::kActive || next_in_ <= missing_until_) return;
  leaving_ = true;
  fix::Builder logout(msg_type::kLogout, header(next_out_++, now));
  send(logout, now);
}

void Session::submit(Request request, Time now) {
  request.sequence = next_out_++;
  unanswered_.push_back(request);
  append_request(output_, request, header(request.sequence, now));
  last_sent_ = now;
}

void Session::prefetch_for_submit() const {
  if (!unanswered_.empty()) prefetch(&unanswered_.back() + 1, sizeof(Request));
  prefetch(output_.data() + output_.size(), kLongestRequest);
}

void Session::keep_alive(Time now) {
  if (state_ != State::kActive || now - last_sent_ < kHeartbeatInterval) return;
  fix::Builder heartbeat(msg_type::kHeartbeat, header(next_out_++, now));
  send(heartbeat, now);
}

Result<std::optional<Report>> Session::receive(const fix::Message& message, Time now) {
  if (message.violation()) return fail("tag {} is malformed", message.violation()->tag);
  if (message.text(tag::kSenderCompId) != kServerName || message.text(tag::kTargetCompId) != sender_) {
    return fail("the CompIDs are not this session's");
  }
  const uint64_t sequence = message.number(tag::kMsgSeqNum).value_or(0);
  if (state_ == State::kLoggedOut) return fail("it came after the Logout");
  if (state_ == State::kLoggingOn) {
    CCR_TRY(accept_logon(message, sequence, now));
    return std::nullopt;
  }
  // Both sides may be missing messages, so this is served whether or not its turn has come.
  if (message.type() == msg_type::kResendRequest && !message.flag(tag::kPossDupFlag)) {
    if (!resumed_) return fail("the server lost requests on a connection that never dropped");
    resend_from(message.number(tag::kBeginSeqNo).value_or(1), now);
  }
  if (!CCR_TRY(is_next(message, sequence))) return std::nullopt;
  ++next_in_;
  return dispatch(message, now);
}

fix::Header Session::header(uint64_t sequence, Time now) const {
  return {.sender = sender_, .target = kServerName, .sequence = sequence, .time_ms = unix_ms(now)};
}

void Session::send(fix::Builder& message, Time now) {
  output_ += message.finish();
  last_sent_ = now;
}

void Session::write_gap_fill(uint64_t from, uint64_t to, Time now) {
  if (from >= to) return;
  fix::Header again = header(from, now);
  again.original_time_ms = again.time_ms;
  fix::Builder fill(msg_type::kSequenceReset, again);
  send(fill.character(tag::kGapFillFlag, 'Y').number(tag::kNewSeqNo, to), now);
}

void Session::resend_from(uint64_t sequence, Time now) {
  for (const Request& request : unanswered_) {
    if (request.sequence < sequence) continue;
    write_gap_fill(sequence, request.sequence, now);
    fix::Header again = header(request.sequence, now);
    again.original_time_ms = unix_ms(request.intended);
    append_request(output_, request, again);
    sequence = request.sequence + 1;
  }
  write_gap_fill(sequence, next_out_, now);
}

Result<> Session::accept_logon(const fix::Message& message, uint64_t sequence, Time now) {
  // Until it sees the old connection close, the server refuses a new one and drops it. The next try follows.
  if (message.type() == msg_type::kLogout && resumed_) return {};
  if (message.type() != msg_type::kLogon) return fail("a Logon should come first");
  if (sequence < next_in_ || (sequence > next_in_ && !resumed_))
    return fail("MsgSeqNum should be {}", next_in_);
  state_ = State::kActive;
  if (sequence == next_in_) {
    ++next_in_;
  } else {
    missing_until_ = sequence;
    fix::Builder request(msg_type::kResendRequest, header(next_out_++, now));
    send(request.number(tag::kBeginSeqNo, next_in_).number(tag::kEndSeqNo, 0), now);
  }
  return {};
}

// A message that is ahead of an open-ended resend comes again as part of it. Any other gap, and any
// repeat on a connection that never dropped, means that bytes were lost or doubled.
Result<bool> Session::is_next(const fix::Message& message, uint64_t sequence) const {
  if (sequence == next_in_) return true;
  const bool comes_again = sequence > next_in_ && next_in_ <= missing_until_;
  const bool came_before = sequence < next_in_ && resumed_ && message.flag(tag::kPossDupFlag);
  if (comes_again || came_before) return false;
  return fail("MsgSeqNum should be {}", next_in_);
}

// A fill that had no receipt comes again with its old ExecID. One that precedes every report is an earlier
// run's.
bool Session::is_old_fill(const fix::Message& message) const {
  const bool is_fill = message.character(tag::kExecType) == static_cast<char>(ReportKind::kTrade);
  if (!is_fill || !message.flag(tag::kPossResend)) return false;
  return latest_execution_ == 0 || message.number(tag::kExecId) <= latest_execution_;
}

Result<std::optional<Report>> Session::dispatch(const fix::Message& message, Time now) {
  switch (message.type()) {
    case msg_type::kExecutionReport:
    case msg_type::kOrderCancelReject:
      if (is_old_fill(message)) break;
      latest_execution_ = std::max(latest_execution_, message.number(tag::kExecId).value_or(0));
      return CCR_TRY(parse_report(message));
    case msg_type::kTestRequest: {
      fix::Builder heartbeat(msg_type::kHeartbeat, header(next_out_++, now));
      send(heartbeat.text(tag::kTestReqId, message.text(tag::kTestReqId)), now);
      break;
    }
    case msg_type::kSequenceReset:
      if (!resumed_) return fail("nobody asked for a resend");
      next_in_ = std::max(next_in_, message.number(tag::kNewSeqNo).value_or(0));
      break;
    case msg_type::kLogout:
      if (!leaving_) return fail("the server logged the session out");
      state_ = State::kLoggedOut;
      break;
    case msg_type::kHeartbeat:
    case msg_type::kResendRequest:
      break;
    case msg_type::kNews:  // this client rejects nothing
      if (resumed_ && message.text(tag::kHeadline).find("may have been rejected") != std::string_view::npos)
        break;
      [[fallthrough]];
    default:
      return fail("nothing that was sent calls for this message");
  }
  return std::nullopt;
}

}  // namespace ccr::load
