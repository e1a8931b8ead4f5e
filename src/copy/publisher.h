// Sends a primary's released datagrams to the destinations of --publish. The guest is not trusted, so this is
// the check that counts. It belongs to the copy's thread, which calls it after the replies have gone.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/fd.h"
#include "net/socket.h"
#include "protocol/streams/datagrams.h"

namespace ccr::copy {

class Publisher {
 public:
  explicit Publisher(std::function<void(const std::string&)> note) : note_(std::move(note)) {}

  // Returns when to call again.
  Time send(protocol::Datagrams& datagrams, const std::vector<std::string>& listed, Time now);

 private:
  struct Destination {
    net::SocketAddress address;
    Fd socket;
    int hops = -1;
  };

  Result<Destination*> open(const std::string& name);
  bool send_to(const std::string& name, const Datagram& datagram);  // false if its socket has no room
  void note_once(const std::string& text);

  std::function<void(const std::string&)> note_;
  std::map<std::string, Destination> destinations_;
  std::set<std::string> noted_;
  size_t next_destination_ = 0;  // of the first datagram
};

}  // namespace ccr::copy
