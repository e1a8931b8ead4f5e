// Sockets that are looked at only when their owner asks, so that a packet need wake no thread. It belongs to
// the thread of the Loop that it is made for, and outlives its watches.
#pragma once

#include "net/loop.h"

namespace ccr::net {

class SocketSet {
 public:
  SocketSet(Loop& loop, std::unique_ptr<Loop> sockets) : loop_(loop), sockets_(std::move(sockets)) {}

  [[nodiscard]] Watch watch(int fd, uint32_t events, std::function<void(uint32_t)> callback) {
    return sockets_->watch(fd, events, [this, callback = std::move(callback)](uint32_t ready) {
      ++events_;
      callback(ready);
    });
  }

  // Runs the callbacks of all that are ready, and returns their number.
  size_t poll() {
    events_ = 0;
    for (size_t full = 0; events_ == full; full += Loop::kEventsPerWait) sockets_->run_once(Time::min());
    return events_;
  }

  // The callback runs while any is ready. Making that watch visits every socket, and even one for no events
  // costs each packet a call in the kernel.
  [[nodiscard]] Watch watch_all(std::function<void(uint32_t)> callback) {
    return loop_.watch(sockets_->fd(), EPOLLIN, std::move(callback));
  }

 private:
  Loop& loop_;
  const std::unique_ptr<Loop> sockets_;
  size_t events_ = 0;
};

}  // namespace ccr::net
