// A workload's listening ports at one gateway. It belongs to that workload's thread.
#pragma once

#include <list>

#include "net/socket.h"
#include "protocol/record/record.h"

namespace ccr::gateway {

// `first` has the workload's first port.
Result<std::vector<Fd>> open_ports(const net::SocketAddress& first, const protocol::Spec& spec);

class Listeners {
 public:
  using OnArrival = std::function<void(Fd socket, const net::SocketAddress& peer)>;

  Listeners(net::Loop& loop, OnArrival on_arrival) : loop_(loop), on_arrival_(std::move(on_arrival)) {}

  void add(Fd listener);
  void keep_only(const protocol::Spec& spec);  // its ports
  void close();                                // also for any other process that has them
  void set_paused(bool paused);
  bool are_paused() const { return !acceptors_.empty() && acceptors_.front().is_paused(); }
  void take_arrivals(int most_each);  // and it ends a pause
  void list_sockets(std::vector<int>& sockets) const;

 private:
  net::Loop& loop_;
  OnArrival on_arrival_;
  std::list<net::Acceptor> acceptors_;
};

}  // namespace ccr::gateway
