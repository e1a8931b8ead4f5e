// Real links over loopback, each served on a thread of its own.
#pragma once

#include <thread>

#include "net/blocking_link.h"

namespace ccr::resync {

class Loopback {
 public:
  using Serve = std::function<void(net::BlockingLink&)>;

  explicit Loopback(Serve serve);  // the destructor waits for every call of it

  Result<net::BlockingLink> dial() const;

 private:
  Path secret_file_;
  std::shared_ptr<const void> remove_secret_file_;
  net::Security security_;
  Serve serve_;
  std::vector<std::jthread> threads_;
  std::unique_ptr<net::Server> server_;
};

}  // namespace ccr::resync
