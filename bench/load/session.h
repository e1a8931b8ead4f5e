// The initiator's side of one FIX session, without I/O. It outlives its connections: requests are kept
// until they are answered, and after a new logon each side asks the other for what it has missed.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/error.h"
#include "bench/load/messages.h"
#include "guests/fix/builder.h"
#include "guests/fix/message.h"

namespace ccr::load {

class Session {
 public:
  enum class State : uint8_t { kLoggingOn, kActive, kLoggedOut };

  explicit Session(std::string sender, std::string password = {})
      : sender_(std::move(sender)), password_(std::move(password)) {}

  // Begins a connection. Output that the last one did not take is dropped, and resent when asked for.
  void log_on(Time now);
  // Does nothing while a logon or a resend is under way, or once it has been done.
  void log_out(Time now);
  void submit(Request request, Time now);
  void keep_alive(Time now);

  // Handles the session layer, and yields each application message once and in order.
  Result<std::optional<Report>> receive(const fix::Message& message, Time now);

  const Request* oldest_request() const { return unanswered_.empty() ? nullptr : &unanswered_.front(); }
  const std::deque<Request>& unanswered() const { return unanswered_; }
  void prefetch_for_submit() const;
  void retire_oldest_request() { unanswered_.pop_front(); }

  const std::string& sender() const { return sender_; }
  State state() const { return state_; }
  std::string& output() { return output_; }  // the caller erases what it has sent

 private:
  fix::Header header(uint64_t sequence, Time now) const;
  void send(fix::Builder& message, Time now);
  void write_gap_fill(uint64_t from, uint64_t to, Time now);
  void resend_from(uint64_t sequence, Time now);
  Result<> accept_logon(const fix::Message& message, uint64_t sequence, Time now);
  Result<bool> is_next(const fix::Message& message, uint64_t sequence) const;
  bool is_old_fill(const fix::Message& message) const;
  Result<std::optional<Report>> dispatch(const fix::Message& message, Time now);

  std::string sender_;
  State state_ = State::kLoggingOn;
  bool resumed_ = false;  // this connection continues the sequence numbers of an earlier one
  bool leaving_ = false;
  uint64_t next_out_ = 1;
  uint64_t next_in_ = 1;
  uint64_t missing_until_ = 0;     // the number of a Logon that came ahead of its turn
  uint64_t latest_execution_ = 0;  // the highest ExecID so far
  Time last_sent_;
  std::deque<Request> unanswered_;
  std::string output_;
  std::string password_;
};

}  // namespace ccr::load
