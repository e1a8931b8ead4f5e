// Decides when a workload's client sockets are looked at. It belongs to that workload's thread.
//
// A request that comes alone is taken at once. Waking a gateway, a host, a guest and two replicas costs far
// more than serving a request does, so while requests come thick they are taken together, on a tick. The
// primary sets the tick on its own clock, so that all its gateways' batches meet in one epoch.
#pragma once

#include <array>

#include "net/socket_set.h"
#include "pacing/polling.h"
#include "pacing/reading.h"
#include "protocol/messages.h"

namespace ccr::gateway {

class Intake {
 public:
  // `sockets` is a loop for this alone, which `loop` then drives.
  Intake(net::Loop& loop, std::unique_ptr<net::Loop> sockets, uint16_t port);

  [[nodiscard]] net::Watch watch(int fd, uint32_t events, std::function<void(uint32_t)> callback) {
    return sockets_.watch(fd, events, std::move(callback));
  }

  void on_cadence(protocol::PeerId primary, const protocol::Cadence& cadence, Time now);
  void on_replies();  // before they are written
  void set_oldest_unanswered(std::optional<Time> read_at) { reading_.set_oldest(read_at); }
  bool affords_polling() const { return period_ <= pacing::kLongestTickToPoll; }
  void set_polling(bool polls) { polls_ = polls; }

 private:
  bool wants_tick() const { return period_ > 0ns || !polls_; }
  void await_request();
  void on_readable();
  void await_tick();
  void on_tick();
  void take_batch();

  net::Loop& loop_;
  net::SocketSet sockets_;
  const double phase_;  // a part of the period, so that neighbours take turns at the link and the disk
  Duration period_ = 1ms;
  bool polls_ = false;
  protocol::PeerId primary_ = 0;
  // This clock less the primary's, by its last few messages. The least was delayed the least.
  std::array<Duration, 8> clock_offsets_{};
  size_t cadences_ = 0;

  net::Watch readable_;  // while it does not tick
  net::Timer tick_;
  pacing::Reading reading_;
  Time counting_since_{};
  size_t counted_events_ = 0;
};

}  // namespace ccr::gateway
