// Turns an Address into what the kernel takes. Any thread may call these.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <vector>

#include "net/address.h"

namespace ccr::net {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  Address numeric() const;
};

// May wait for DNS. A name with several addresses means its first IPv4 one, if it has any.
Result<SocketAddress> resolve(const Address& address);

// Never waits. `done` runs inside the call for a numeric address, and for a name that has resolved
// before: that gets its last answer, refreshed for the next call, so a failover does not depend on DNS.
// Otherwise it runs on another thread.
using OnResolved = std::function<void(const Result<SocketAddress>&)>;
void resolve_in_background(const Address& address, OnResolved done);

// The same, but a name is always looked up first: for a peer that no handshake checks.
void resolve_afresh(const Address& address, OnResolved done);

// Never waits. Every numeric host in a name's last answer, which is refreshed every few seconds while it is
// asked for. Empty for a numeric address, and until the name has resolved.
std::vector<std::string> last_answers(const Address& address);

}  // namespace ccr::net
