// One connection as its guest sees it: which events its bytes and its end become, when its input may pass,
// and how much output it may leave unread. It is the same at a gateway and at an address. No I/O; it belongs
// to the thread that has the socket.
//
// On a paced stream a socket is read only as far as the guest has given credit, and the guest gets credit for
// what the socket has taken. The end of input is then a kShutdown, and the kClose waits for the socket's end.
#pragma once

#include <memory>

#include "pacing/turns.h"
#include "protocol/streams/input_stream.h"

namespace ccr::pacing {
class Shares;
}

namespace ccr::protocol {

// What the connections of one stream share.
class ConnectionGroup {
 public:
  explicit ConnectionGroup(InputStream& stream);
  ~ConnectionGroup();

  bool follow_answers(Time now);  // whether more input is released, so that held input may pass
  void forget_turns();
  void inherit_pace(double bytes_per_second);  // as in pacing::Shares

  bool is_paced() const { return is_paced_; }
  uint64_t buffer_limit() const;             // of one connection's unsent output
  bool is_overdrawn(uint64_t unsent) const;  // by all together, so the one with the most must go

 private:
  friend class Connection;

  InputStream& stream_;
  const bool is_paced_;
  pacing::Turns turns_;
  std::unique_ptr<pacing::Shares> shares_;
  uint64_t held_bytes_ = 0;  // the reads of which a connection still holds some
  uint64_t answered_ = 0;
  uint64_t others_progress_ = 0;
};

class Connection {
 public:
  static constexpr Duration kStalledAfter = 250ms;

  enum class Guest : uint8_t { kOpen, kShut, kClosed, kReset };  // what it has said of its output
  enum class Input : uint8_t { kOpen, kEnded };
  enum class Output : uint8_t { kOpen, kEnded, kReset };  // after a reset the input has no orderly end

  // From which a gateway's successor, or a primary's, goes on.
  struct State {
    Guest guest = Guest::kOpen;
    Input input = Input::kOpen;
    Output output = Output::kOpen;
    uint64_t input_credit = kFirstInputWindow;
    int64_t output_taken = 0;  // since the last credit for it; negative where some is sent again
    uint64_t window_bytes = pacing::Ration::kUsualRequest;
    Blob held{};  // input
  };

  Connection(ConnectionGroup& group, ConnectionId id, State state, Time now);
  State state() const;

  ConnectionId id() const { return id_; }
  Guest guest() const { return state_.guest; }
  bool has_guest_closed() const { return state_.guest >= Guest::kClosed; }
  bool has_input_ended() const { return state_.input == Input::kEnded; }
  bool has_output_ended() const { return state_.output != Output::kOpen; }
  bool holds_input() const { return !state_.held.empty(); }
  size_t held_bytes() const { return state_.held.size(); }

  // `unsent` is always the output that its socket has yet to take.

  void on_output(const Event& event);  // released, and before the guest's close
  void on_taken(size_t bytes, Time now);
  bool owes_credit() const;  // as a successor may from the start. on_taken gives it
  void on_all_taken(Time now) { progressed_ = now; }
  Time progressed() const { return progressed_; }  // when the socket last took output, or had none to take
  uint64_t unread_answers(uint64_t unsent) const { return std::min(ration_.owed(), unsent); }
  bool is_stalled(uint64_t unsent, Time now) const;
  bool is_too_slow(uint64_t unsent, Time now) const;  // so it must be disconnected

  void expect_backlog() { ration_.expect_backlog(); }
  void excuse_burst() { ration_.excuse_burst(); }
  size_t input_room() const;  // for one read
  // Both return how many bytes passed. The rest is held. `is_whole`: that read has emptied the socket.
  size_t on_input(ByteView input, bool is_whole, uint64_t unsent, Time now);
  size_t pass_held_input(uint64_t unsent, Time now);
  void hold(ByteView input);   // of any size, behind what is held
  void pass_all_held_input();  // whatever it costs

  void on_dialled(std::string_view peer);
  void fail_dial(int error);
  void end_input();
  void end_output() { state_.output = std::max(state_.output, Output::kEnded); }
  void fail_output(int error);  // EPIPE if a reset followed the client's end of file
  void disconnect();            // it has been reset from this side. on_removed() must still follow
  void on_removed();

 private:
  struct Unbook {
    size_t bytes;
    void operator()(uint64_t* total) const { *total -= bytes; }
  };

  size_t pass(ByteView input, bool is_fresh, uint64_t unsent, Time now);
  void set_held(Blob input);
  void push(EventKind kind, ByteView data = {});

  ConnectionGroup& group_;
  const ConnectionId id_;
  State state_;
  std::unique_ptr<uint64_t, Unbook> booked_{nullptr, {0}};  // in the group's held_bytes_
  pacing::Ration ration_;
  bool holds_whole_read_ = false;
  Time progressed_;
};

}  // namespace ccr::protocol
