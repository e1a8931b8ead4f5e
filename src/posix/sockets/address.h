// A socket's address: IPv4, IPv6, or a Unix one.
#pragma once

#include <netinet/in.h>

#include <array>

#include "posix/base/allocator.h"

namespace ccr::posix {

struct Address {
  using Host = std::array<uint8_t, 16>;  // of IPv4, as IPv6 maps it

  static Address any(sa_family_t family);
  static Address of_client(std::string_view peer);  // as ccr_peer gives it

  long read(const sockaddr* from, socklen_t size);  // one of its own family
  void tell(sockaddr* to, socklen_t* size) const;   // if `to` is not null

  bool is_ipv4() const;
  bool is_any() const;
  bool is_loopback() const;
  Address loopback() const;  // of its own version, and with its port
  Host dialled()
      const;  // by a peer with this address. No gateway says, so it is made up unless that is local
  void fit_into_ipv4();  // one of IPv6 becomes a hash of it, in 248.0.0.0/5

  sa_family_t family = AF_UNSPEC;
  uint16_t port = 0;
  Host host{};
  String path;  // an abstract one begins with a zero
};

}  // namespace ccr::posix
