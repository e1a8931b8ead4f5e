// Decides when a workload's client sockets are looked at. It belongs to that workload's thread.
//
// A request that comes alone is taken at once. Waking a gateway, a host, a guest and two replicas costs far
// more than serving a request does, so while requests come thick they are taken together, on a tick. Every
// gateway derives the tick from the wall clock and the workload's port: one workload's batches then meet in
// one epoch, and those of neighbours take turns at the link and the disk. A wrong clock only costs that.
#pragma once

#include "net/loop.h"

namespace ccr::gateway {

class Intake {
 public:
  // `sockets` is a loop for this alone, which `loop` then drives.
  Intake(net::Loop& loop, std::unique_ptr<net::Loop> sockets, uint16_t port);

  [[nodiscard]] net::Watch watch(int fd, uint32_t events, std::function<void(uint32_t)> callback);

 private:
  size_t poll();
  void on_readable();
  void on_tick(Time due);
  void adapt(Duration lateness);
  void await_tick();

  net::Loop& loop_;
  const std::unique_ptr<net::Loop> sockets_;
  const Duration phase_;
  Duration period_;
  uint64_t ticks_ = 0;
  Duration total_lateness_{};
  net::Watch readable_;
  net::Timer tick_;
  size_t events_ = 0;
  Time counting_since_{};
  size_t counted_events_ = 0;
};

}  // namespace ccr::gateway
