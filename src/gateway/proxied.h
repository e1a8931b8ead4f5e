// A load balancer's connections, from their arrival until their PROXY header is whole. It belongs to their
// workload's thread.
//
// A header stays in its socket until it is whole, so a successor needs nothing but the socket.
#pragma once

#include <map>

#include "gateway/metrics.h"
#include "gateway/proxy_header.h"
#include "net/socket.h"

namespace ccr::gateway {

struct Proxies {
  std::vector<Network> networks{};
  Duration patience = 10s;  // for a header
};

class Proxied {
 public:
  using OnClient = std::function<void(Fd socket, const std::string& address)>;

  struct Waiting {
    Fd socket;
    std::string proxy;
    net::Watch watch;
    net::Timer timer;
  };

  Proxied(net::Loop& loop, Proxies proxies, WorkloadCounters& counters, OnClient on_client)
      : loop_(loop), proxies_(std::move(proxies)), counters_(counters), on_client_(std::move(on_client)) {}

  bool is_proxy(const net::Address& peer) const;
  void add(Fd socket, std::string proxy);
  const std::map<int, Waiting>& waiting() const { return waiting_; }  // by descriptor

 private:
  void read_header(int socket, bool has_hung_up);
  void refuse(int socket, const std::string& reason);
  void drop(int socket);

  net::Loop& loop_;
  const Proxies proxies_;
  WorkloadCounters& counters_;
  OnClient on_client_;
  std::map<int, Waiting> waiting_;
  Time next_warning_{};
};

}  // namespace ccr::gateway
