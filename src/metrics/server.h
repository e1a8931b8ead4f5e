// Serves /metrics and /health over HTTP, from threads of its own, until it is dropped.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "metrics/page.h"
#include "net/address.h"

struct MHD_Daemon;

namespace ccr::metrics {

// Several of the server's threads may call these at once.
struct Source {
  std::function<Page()> page;
  std::function<Result<>()> health;
};

class Server {
 public:
  // Without an address it serves nothing.
  static Result<Server> start(const std::optional<net::Address>& address, Source source);

 private:
  struct Stop {
    void operator()(MHD_Daemon* daemon) const;
  };
  class Connections;

  std::unique_ptr<Source> source_;
  std::shared_ptr<Connections> connections_;
  std::unique_ptr<MHD_Daemon, Stop> daemon_;
};

}  // namespace ccr::metrics
