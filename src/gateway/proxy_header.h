// The PROXY protocol, versions 1 and 2, by which a load balancer tells whose connection it passes on, and the
// networks from which that is believed.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "base/bytes.h"
#include "net/address.h"

namespace ccr::gateway {

inline constexpr size_t kMaxProxyHeader = 4096;

struct ProxyHeader {
  size_t size = 0;
  std::optional<net::Address> client{};  // none in a health check, or if it has not come by TCP
};

// Nothing while `received` is only the beginning of a header.
Result<std::optional<ProxyHeader>> parse_proxy_header(ByteView received);

class Network {
 public:
  static Result<Network> parse(const std::string& text);  // 10.0.0.0/24, fd00::/8, or one address
  bool contains(const std::string& host) const;

 private:
  Network(const in6_addr& prefix, unsigned bits) : prefix_(prefix), bits_(bits) {}

  in6_addr prefix_;  // IPv4 is mapped into IPv6
  unsigned bits_;
};

}  // namespace ccr::gateway
