// TCP sockets as ccr sets them up: non-blocking, closed on exec, and without Nagle's delay.
#pragma once

#include "base/bytes.h"
#include "base/fd.h"
#include "base/time.h"
#include "net/loop.h"
#include "net/resolver.h"

namespace ccr::net {

inline constexpr Duration kUnansweredTimeout = 2s;

Result<Fd> start_connecting(const SocketAddress& address);
Result<Fd> listen_on(const SocketAddress& address);
Address local_address(int socket);

// Accepted sockets inherit these four from their listener.
void probe_when_idle(int socket, std::chrono::seconds idle);
void probe_at_least_every(int socket, Duration interval);  // while data is unacknowledged or the window shut
void give_up_unanswered(int socket, Duration after);       // also when the peer's window stays shut
void tune_for_peers(int socket);                           // for a link between two of ccr's nodes

struct Delivery {
  uint64_t acknowledged_bytes = 0;
  uint64_t outstanding_bytes = 0;  // written, and not yet acknowledged
  uint64_t segment_bytes = 0;
  Duration quickest_round_trip{};
  uint64_t peer_window_bytes = 0;
};
Delivery delivery_of(int socket);
struct Silence {
  Duration length{};      // since the peer's machine last acknowledged anything
  bool is_asked = false;  // data or probes have gone unanswered
};
Silence silence_of(int socket);
uint64_t arrived_bytes(int socket);
uint64_t arrived_packets(int socket);  // with data, repeated ones too
uint64_t early_packets(int socket);    // that arrived while an earlier one was missing

// Returns how many bytes the socket took.
Result<size_t> send_in_pieces(int socket, ByteView bytes);

// The peer sees an error, and not an orderly end, also if this process dies.
void reset_on_close(int socket, bool resets = true);
void reset_now(int socket);  // it stays open, as one that its peer has reset
bool is_over(int socket);    // it was reset, has timed out, or both sides have closed

// Accepts connections on a Loop, a few at each wake-up. While descriptors or memory have run out it
// rests, and connections wait in the kernel's backlog. The callback must not drop the acceptor.
class Acceptor {
 public:
  using OnAccepted = std::function<void(Fd socket, const SocketAddress& peer)>;
  Acceptor(Loop& loop, Fd listener, OnAccepted on_accepted);

  void set_paused(bool paused);
  bool is_paused() const { return paused_; }
  void accept_some(int most);  // without waiting for a wake-up
  int listener() const { return listener_.get(); }

 private:
  void set_resting(bool resting);
  void update_watch();

  Loop& loop_;
  Fd listener_;
  OnAccepted on_accepted_;
  Watch watch_;
  Timer rest_;
  bool paused_ = false;
  bool resting_ = false;
};

}  // namespace ccr::net
