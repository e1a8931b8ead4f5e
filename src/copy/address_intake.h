// Looks at the sockets of an address's clients: at once while all input is answered, and otherwise after a
// gap. An AddressServer owns it, and calls read and then settle in each turn of the copy's loop.
#pragma once

#include "net/socket_set.h"

namespace ccr::copy {

class AddressIntake {
 public:
  AddressIntake(net::Loop& loop, std::unique_ptr<net::Loop> sockets) : sockets_(loop, std::move(sockets)) {}

  net::SocketSet& sockets() { return sockets_; }

  // `gap` is 0 once all input is answered. This runs the sockets' callbacks, if it is time to.
  void read(Duration gap, Time now);
  Time settle(Duration gap, Time now);  // returns when to read, unless a socket wakes the loop

 private:
  net::SocketSet sockets_;
  net::Watch readable_;
  bool is_listening_ = false;  // so the loop tells of a ready socket
  bool is_readable_ = false;
  size_t found_ = 0;  // by the last look
  Time last_found_{};
};

}  // namespace ccr::copy
