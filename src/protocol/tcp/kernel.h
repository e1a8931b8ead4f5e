// What a Service needs of its machine. edge::Edge is the real one. No call may call back.
#pragma once

#include "protocol/tcp/gate.h"
#include "protocol/tcp/table.h"

namespace ccr::protocol::tcp {

inline constexpr uint8_t kOwnScale = 7;
static_assert(kWindowBytes == kWindow);

// One that the owner sends itself, or that the filter has told it of. Any data is left out, or is zeros.
struct Segment {
  Tuple tuple;
  Header header{};
  std::optional<uint16_t> mss;  // these three are a SYN's
  std::optional<uint8_t> scale;
  bool permits_sack = false;
  uint8_t sack_words = 0;  // as in a Gate
  std::array<uint32_t, kMaxSackWords> sack{};
};

// A machine of the subnet that asks who has the address.
struct Neighbour {
  std::array<uint8_t, 6> mac{};
  Ip ip;

  bool operator==(const Neighbour&) const = default;
};

// An established socket that never waits. It goes in silence.
class Socket {
 public:
  struct Transfer {
    size_t bytes = 0;
    int error = 0;  // EAGAIN too. A read with neither is the end of input
  };

  virtual ~Socket() = default;
  virtual Gate& gate() = 0;
  // It sends the one byte before `gate.first_unacked`, so that the peer's answer brings the real window and
  // the round trip's time. Until then it only receives, and runs no timer. Returns an errno value, or 0.
  virtual int begin() = 0;
  virtual Transfer read(std::span<uint8_t> into) = 0;
  virtual Transfer write(ByteView bytes) = 0;
  virtual uint64_t count_unacknowledged() = 0;  // of the bytes written; a system call
  virtual int descriptor() const { return -1; }
};

class Kernel {
 public:
  virtual ~Kernel() = default;

  // The socket expects `gate.ack_limit` next.
  virtual Result<std::unique_ptr<Socket>> open_socket(ConnectionId id, const Handshake& handshake,
                                                      const Gate& gate) = 0;
  // Segments to strangers must not crowd out the others, since a flood's senders may not exist.
  enum class Recipient : uint8_t { kPeer, kStranger };
  virtual void send(const Segment& segment, Recipient recipient) = 0;

  virtual bool can_reach(const Ip& ip) = 0;

  virtual void announce() = 0;  // that the address is here
  virtual void answer(const Neighbour& neighbour) = 0;
  // Asks the filters of earlier owners, and this one, for the segments that no socket here has had (T7).
  virtual void recall() {}
  // An ICMP error about the peer's segment of that number, at which it undoes one backoff (RFC 6069).
  virtual void send_unreachable(const Tuple& /*tuple*/, uint32_t /*seq*/) {}
  virtual uint64_t random() = 0;  // that a peer cannot guess
};

}  // namespace ccr::protocol::tcp
