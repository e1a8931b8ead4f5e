// An ordinary TCP socket at the other end of a stand-in guest. It sends messages, and checks their echo.
#pragma once

#include <string>

#include "net/loop.h"

namespace ccr::edge {

class Peer {
 public:
  struct Habits {
    size_t message_bytes = 100;
    Duration interval{};           // between messages. With none, each waits for the echo of the last
    uint64_t total = UINT64_MAX;   // then it shuts down
    uint64_t echoed = UINT64_MAX;  // what the guest answers at most
    bool reads = true;
    bool shuts_down = true;
  };
  enum class State : uint8_t { kRunning, kEnded, kFailed };

  Peer(net::Loop& loop, Fd socket, Habits habits, uint64_t stream);

  void step(Time now);
  void finish() { habits_.total = std::min(habits_.total, wanted_); }
  void allow(uint64_t total) { habits_.total = total; }
  void begin_reading() { habits_.reads = is_readable_ = true; }

  State state() const { return state_; }
  int error() const { return error_; }  // EILSEQ for a wrong byte, and ENODATA for an early end
  bool has_seen_end() const { return has_seen_end_; }
  uint64_t sent() const { return sent_; }
  uint64_t received() const { return received_; }
  uint64_t unacknowledged() const;
  bool has_reached(uint64_t echo) const {  // or never will
    return state_ != State::kRunning || !habits_.reads ||
           received_ >= std::min({echo, habits_.echoed, habits_.total});
  }
  Duration take_longest_wait() {
    return std::exchange(longest_wait_, {});
  }  // for a whole echo, or with an interval its next byte
  const Fd& socket() const { return socket_; }

 private:
  void write(Time now);
  void read(Time now);
  void fail(int error);

  Fd socket_;
  net::Watch watch_;
  Habits habits_;
  const uint64_t stream_;
  State state_ = State::kRunning;
  int error_ = 0;
  uint64_t wanted_ = 0;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  bool is_readable_ = false;
  bool is_writable_ = false;
  bool has_shut_down_ = false;
  bool has_seen_end_ = false;
  Time next_message_{};
  Time waits_since_{};
  Duration longest_wait_{};
};

}  // namespace ccr::edge
