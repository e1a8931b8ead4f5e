// One TCP connection of an address: its two byte streams, and what its peer may be told of them. Its Service
// owns it, and the application may use it from Listener::on_opened, Service::dial or Service::find until its
// own call of close(). No call here calls the Listener.
#pragma once

#include "base/time.h"
#include "protocol/tcp/budget.h"
#include "protocol/tcp/byte_run.h"
#include "protocol/tcp/kernel.h"
#include "protocol/tcp/urgent_bytes.h"

namespace ccr::protocol::tcp {

class Connection;

inline constexpr uint64_t kStandingBytes = 4 * kMiB;      // of all windows that are not lent
inline constexpr uint64_t kMostParkedToLend = 64 * kMiB;  // of all connections. Beyond it, no window is lent

// Cheap, and always on.
struct Counters {
  uint64_t accepted = 0;
  uint64_t refused = 0;     // SYNs, for lack of room
  uint64_t challenged = 0;  // SYNs, in a flood
  uint64_t rollbacks = 0;   // peers that had more than the checkpoint
  uint64_t evicted = 0;     // peers, since too much output was held
  uint64_t late_acks = 0;
  uint64_t parked_bytes = 0;
  uint64_t stored_bytes = 0;
};

// What a peer has shown that a checkpoint which has gone back would explain.
struct RollbackSign {
  enum class Kind : uint8_t {
    kHasOutput,          // it has twice acknowledged more than the checkpoint has produced
    kUnknownConnection,  // it has sent data on one
  };
  Kind kind;
  Tuple tuple;

  bool operator==(const RollbackSign&) const = default;
};

// What the connections of one Service share. A connection puts itself in line for the Service's attention.
struct Commons {
  enum Line : uint8_t {
    kToRecord,  // in the next commit
    kToMark,    // its output has changed since the last mark
    kToOpen,    // its window, as the budget allows
    kToFlush,
    kToDrain,  // it has much to send, and waits for its turn
    kToWatch,  // it has a timer
    kToTell,   // the application
    kLines,
  };

  void want_commit(Duration within) { commit_due = std::min(commit_due, now + within); }
  static constexpr Duration kSoon = 10ms;  // for what the guest's next epoch is likely to carry
  static constexpr Duration kLazily = 1s;  // for what only frees memory

  Kernel& kernel;
  uint16_t mss = 0;
  Time now{};  // as of the Service's last call
  Time commit_due = Time::max();
  Time watch_due = Time::max();
  Time behind_at{};  // as in Service::put_off_parking
  std::array<std::vector<Connection*>, kLines> lines{};
  uint64_t output_calls = 0;
  uint64_t written_bytes = 0;  // ever. A multicast counts once
  uint64_t parked_bytes = 0;   // now
  uint64_t stored_bytes = 0;
  uint64_t output_weight = 0;  // the memory that all connections' output takes
  int64_t sendable_bytes = 0;  // of backlogs, in this tick
  uint64_t standing_bytes = kStandingBytes;
  Budget budget{};
  bool is_gathering = false;  // as in Service::set_gathering
  size_t half_open = 0;
  size_t live = 0;  // not yet over
  Counters counters{};
  std::vector<RollbackSign> signs{};
  Bytes read_buffer = Bytes(kMaxEventData);
  Bytes write_buffer{};
};

class Connection {
 public:
  ConnectionId id() const { return id_; }
  const Tuple& tuple() const { return handshake_.tuple; }
  const std::string& destination() const { return destination_; }
  Phase phase() const { return status_.phase; }
  bool was_open() const { return status_.was_open; }  // or else a dial that is over has failed
  int error() const { return status_.error; }         // an errno value, in kReset
  Ending ending() const { return status_.ending; }
  int descriptor() const { return socket_ ? socket_->descriptor() : -1; }  // only to ask it for TCP_INFO

  // Input. A successor's reads go on from what was consumed.

  ByteView read(size_t most);  // the next bytes, or none. They last until the Service's or its next call
  bool may_read() const;       // if not, Listener::on_ready will say when
  size_t count_readable();     // by the next read
  bool has_input_ended() const { return status_.input_ended; }  // by a FIN. Bytes may be left to read
  bool is_at_end() const;                                       // all is read, up to a FIN or a reset
  void consume(uint64_t bytes);  // the guest has, in the epoch whose changes are taken next
  uint64_t consumed() const { return input_.begin(); }
  bool is_held_back() const;  // by its window, or was just now. So its peer may have more, and an end
  // After an outage. A backlog comes in rounds, as the peer's congestion window and its own one grow.
  bool may_send_another_round() const { return commons_.now < next_round_by_; }
  Duration round_trip() const {
    return round_trip_;
  }  // of a successor's first probe, so it errs on the long side
  bool take_wait_for_window() { return std::exchange(has_waited_for_window_, false); }  // since the last call
  void set_input_note(uint64_t note);  // it is committed with the next changes
  uint64_t input_note() const { return input_note_; }

  // Output, which must be released. These calls are committed with the mark that follows them, and a
  // successor repeats those after the last mark. Once the connection is over, bytes are dropped.

  void write(ByteView bytes);                              // it takes them all. They leave at Service::tick
  void write_shared(const Blob& bytes, size_t receivers);  // likewise, with no copy. At most 64 KiB
  void shut_down();                                        // a FIN follows the bytes
  void close();  // likewise. Input is dropped from now on, and the application is done
  void set_output_note(uint64_t note);
  uint64_t output_note() const { return output_note_; }
  uint64_t taken() const { return sent_; }  // by the socket. A successor's count may start lower
  uint64_t unsent() const { return output_.end() - sent_; }
  // And not for this side to offer it output.
  bool waits_for_peer() const { return is_socket_full_ && (lines_ & 1 << Commons::kToDrain) == 0; }

  // It goes into the next commit, and the peer is reset after its release. It also fails a dial.
  void abort(int error);  // close() must still follow

 private:
  friend class Service;
  friend class OutputMarks;

  // The output calls, as of a mark.
  struct Marked {
    uint64_t end = 0;
    Ending ending = Ending::kNone;
    uint64_t note = 0;
  };
  // What a commit lets the peer know, once it is released.
  struct Promise {
    uint64_t consumed = 0;
    uint64_t received = 0;
    uint64_t urgent = 0;
    Phase phase = Phase::kResolving;
    bool input_ended = false;
    bool is_closed = false;

    bool operator==(const Promise&) const = default;
  };
  // The table's record without its bytes, as of the last changes taken.
  struct Recorded {
    bool exists = false;
    Status status;
    uint64_t consumed = 0;
    uint64_t received = 0;
    uint64_t urgent = 0;  // bytes that were left out of those. Each moves the record's `peer_first` on
    uint64_t acknowledged = 0;
    uint64_t stored_end = 0;
    uint64_t resumes_at = 0;
    uint64_t input_note = 0;
    uint64_t output_note = 0;
  };
  enum class Readiness : uint8_t { kEmpty, kReadable, kHungUp };  // the last is read until it says so
  enum class Peer : uint8_t { kUnheard, kUnheardSinceTakeover, kAhead, kHeard };

  Connection(Commons& commons, ConnectionId id, const ConnectionRecord& record, bool is_inherited);

  // connection.cpp: the streams.
  void line_up(Commons::Line line);
  void watch_at(Time time);
  void record_within(Duration delay);
  void note_output_call();
  void set_phase(Phase phase);
  void on_socket_ready(bool is_readable, bool is_writable, bool has_hung_up, bool has_failed);
  bool fill();
  void fail(int error);
  void drop_input();
  size_t begin_write(size_t size);
  void end_write(uint64_t weight);
  void drop_output_before(uint64_t offset);
  void flush();
  void drain(uint64_t most_bytes);
  int send_output(uint64_t most_bytes);
  void learn_acknowledged(bool asks_kernel);
  Time follow_input();
  Time follow_output();

  // connection_commits.cpp
  Change take_change(size_t& room);
  Promise promise() const;
  void act_on_release();
  void park(Change& change, size_t& room);
  void store(Change& change);
  uint64_t stored() const { return recorded_.stored_end - recorded_.acknowledged; }
  void end_if_finished();

  // connection_window.cpp
  uint64_t arrived() const;
  uint64_t invited() const { return std::max(edge_, former_edge_); }
  uint64_t standing_window() const;
  uint64_t due_window(bool is_filled) const;
  bool has_filled_window() const;
  void charge();
  void open_window();
  Time follow_loan();

  // connection_resending.cpp
  void hold_last_ack();
  void end_hold();
  void on_heard_again();
  void tell_window();
  bool owes_input() const;
  void hasten();
  Time follow_resending();

  // connection_segments.cpp: what the owner says itself.
  void take_options(const Segment& syn);
  bool on_segment(const Segment& segment);  // false if it calls for a reset
  void on_data_beyond_hole(uint32_t seq);
  void open_socket();
  void listen(uint64_t unconfirmed_bytes);
  void begin_speaking();
  void set_limits();
  void narrow_window_after_timeout(uint32_t newly_acknowledged);
  Time follow_window();
  void begin_calling(bool is_urgent);
  void begin_finishing();
  void call_peer();
  void call_again();
  void look_at_gate();
  Time follow_peer();
  void acknowledge_if_owed();
  void send_syn();
  void send_ack();
  void send_probe();
  void send(const Header& header);
  void say_goodbye();
  uint32_t seq_at(uint64_t offset) const { return handshake_.own_first + 1 + offset; }
  uint32_t ack_at(uint64_t offset) const { return handshake_.peer_first + 1 + offset; }
  uint32_t released_ack() const {
    return ack_at(released_.received + released_.urgent) + released_.input_ended;
  }
  uint32_t released_edge() const { return ack_at(edge_ + released_.urgent); }
  uint8_t own_scale() const { return handshake_.peer_scale ? kOwnScale : 0; }
  bool is_settled();

  Commons& commons_;
  const ConnectionId id_;
  Handshake handshake_;
  Status status_;
  std::string destination_;
  std::unique_ptr<Socket> socket_;
  Gate* gate_ = nullptr;     // the socket's
  bool has_spoken_ = false;  // through that socket
  uint8_t lines_ = 0;        // a bit for each that it is in

  ByteRun input_;  // from what is consumed to what the socket has given
  UrgentBytes urgent_;
  uint64_t read_ = 0;
  uint64_t input_note_ = 0;
  Readiness readiness_ = Readiness::kEmpty;
  Time input_waits_since_ = Time::max();
  uint64_t sent_when_heard_ = 0;  // the end of the peer's first segment, as an offset with urgent bytes
  bool wants_parking_ = false;
  bool awaits_resent_input_ = false;     // the first since a takeover
  std::pair<uint32_t, int> repeated_{};  // meanwhile: a segment's number beyond the hole, and how often
  Time narrow_until_ = Time::max();      // while the window is kept narrow

  uint64_t edge_ = 0;         // of the window, as an offset. At most kWindow past the released `consumed`
  uint64_t former_edge_ = 0;  // of a loan that was taken back. What the peer sent by then may be parked
  uint64_t expected_ = 0;     // the end of a fresh loan
  uint64_t charged_ = 0;      // to the budget
  Time lent_at_ = Time::min();
  Time used_at_ = Time::min();  // the loan
  bool is_borrower_ = false;
  bool has_waited_for_window_ = false;

  Time first_probed_{};
  Duration round_trip_{};
  uint64_t round_end_ = 0;  // of the input, when that last grew by a segment
  Time next_round_by_ = Time::min();

  Time next_look_at_resending_ = Time::max();
  uint64_t arrived_before_ = 0;  // at the last such look
  int looks_at_resending_ = 0;
  std::vector<uint32_t> earlier_acks_;  // that the peer may have had last, newest first
  uint32_t held_ack_ = 0;
  bool holds_ack_ = false;

  PieceRun output_;       // from what the peer is known to have
  uint64_t written_ = 0;  // by the application. A successor's may lag the output that it has inherited
  uint64_t sent_ = 0;
  uint64_t checked_ = 0;  // inherited output is known to be sound up to here
  uint64_t inherited_end_ = 0;
  uint64_t weighed_ = 0;  // its part of Commons::output_weight
  uint64_t output_note_ = 0;
  bool is_socket_full_ = false;
  Marked marked_;
  uint64_t store_until_ = 0;
  Time next_output_look_{};
  Time progressed_{};  // when it was closed, or the peer last took output

  Recorded recorded_;
  Promise promised_;  // by the last commit
  Promise released_;
  Peer peer_;
  bool is_inherited_;
  bool owns_tuple_ = false;  // until a newer connection has the same ports
  bool is_introduced_;       // the application knows that it was open
  enum class Leaving : uint8_t { kNotYet, kSaidGoodbye, kLingering, kForgotten } leaving_ = Leaving::kNotYet;
  int calls_ = 0;  // of the peer, that it has not answered
  Time next_call_ = Time::max();
};

}  // namespace ccr::protocol::tcp
