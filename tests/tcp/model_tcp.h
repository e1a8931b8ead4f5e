// A small TCP after RFC 9293 and 5961. It plays the peers, and the kernel's sockets behind their gates.
#pragma once

#include <functional>

#include "base/time.h"
#include "protocol/tcp/byte_run.h"
#include "protocol/tcp/kernel.h"

namespace ccr::protocol::tcp {

struct Packet {
  Segment segment;
  Bytes data;
};

class ModelTcp {
 public:
  enum class State : uint8_t { kListening, kSynSent, kSynReceived, kEstablished, kTimeWait, kClosed, kReset };
  struct Traits {
    uint16_t mss = 1460;
    std::optional<uint8_t> scale = kOwnScale;
    size_t receive_buffer = 2 * kWindow;
    uint64_t flight_bytes = 24'000;  // its congestion window
    bool delays_acks = false;
    bool keeps_alive = false;
  };
  using Emit = std::function<void(Packet)>;

  ModelTcp(const Tuple& tuple, uint32_t own_first, const Traits& traits, Emit emit);  // it listens
  void connect(Time now);
  void repair(const Gate& gate);  // as Kernel::open_socket says

  void receive(const Packet& packet, Time now);
  void tick(Time now);
  Time due() const;
  void write(ByteView bytes, Time now);
  void shut_down(Time now);
  Bytes read(size_t most);
  void send_reset() { emit({.seq = seq_at(highest_), .flags = kRst}); }

  State state() const { return state_; }
  uint32_t first_unacked() const { return seq_at(acked_); }
  uint32_t next_new() const { return seq_at(highest_); }
  size_t unacknowledged() const { return output_.size(); }
  uint64_t arrived() const { return input_.end(); }
  size_t unread() const { return input_.size(); }
  bool has_fin() const { return has_fin_; }

 private:
  uint32_t seq_at(uint64_t offset) const { return own_first_ + 1 + offset; }
  uint32_t expected() const { return peer_first_ + 1 + input_.end() + has_fin_; }
  uint32_t window() const;
  void emit(Header header, ByteView data = {});
  void send_ack() { emit({.seq = seq_at(highest_), .flags = kAck}); }
  void send_syn();
  void take_syn(const Segment& syn);
  void receive_before_established(const Packet& packet, Time now);
  bool take_ack(const Header& header, Time now);
  void take_data(const Packet& packet, Time now);
  void send_data(Time now);

  const Tuple tuple_;
  const uint32_t own_first_;
  Traits traits_;
  Emit emit_;
  State state_ = State::kListening;
  uint32_t peer_first_ = 0;
  uint8_t peer_scale_ = 0;

  ByteRun output_;
  bool is_shut_down_ = false;
  bool closes_first_ = false;
  uint64_t acked_ = 0;  // these offsets count the FIN too
  uint64_t next_ = 0;
  uint64_t highest_ = 0;
  uint64_t peer_edge_ = 0;
  uint32_t window_seq_ = 0;  // SND.WL1
  Duration timeout_;
  Time resend_at_ = Time::max();

  ByteRun input_;
  std::map<uint64_t, Bytes> early_;
  bool has_fin_ = false;
  Time ack_at_ = Time::max();
  Time heard_{};
};

}  // namespace ccr::protocol::tcp
