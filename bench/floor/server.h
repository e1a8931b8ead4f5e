// Runs a guest's callbacks straight off TCP sockets, with no replication: the least that a reply can cost.
// For benchmarks only. One thread.
#pragma once

#include <ccr/guest.h>

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/error.h"
#include "base/fd.h"
#include "base/time.h"

namespace ccr::floor {

class Server {
 public:
  // `address` is IPv4, as ADDR:PORT.
  Result<> listen(const std::string& address);

  // Returns only on an error.
  Result<> run();

  void send(ccr_conn id, std::string_view bytes);
  void close(ccr_conn id);
  void set_timer(Duration after) { timer_ = Clock::now() + after; }

 private:
  struct Client {
    Fd socket;
    std::string output;
    size_t sent = 0;
    bool closing = false;  // no more input or new output; the socket closes once the output is gone
    bool blocked = false;  // waits for room in the socket
  };

  Result<> watch(int operation, const Fd& socket, ccr_conn id, uint32_t events);
  Result<> accept_clients();
  void read_from(ccr_conn id);
  Result<> flush_clients();
  Result<> flush(ccr_conn id, Client& client);
  int timeout_ms() const;

  Fd epoll_;
  Fd listener_;
  std::unordered_map<ccr_conn, Client> clients_;
  std::vector<ccr_conn> to_flush_;
  ccr_conn last_id_ = 0;
  std::optional<Time> timer_;
};

}  // namespace ccr::floor
