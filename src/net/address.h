// Where a process listens, as people write it.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/error.h"

namespace ccr::net {

struct Address {
  std::string host;  // an IPv4 address, an IPv6 address without brackets, or a name
  uint16_t port = 0;

  static Result<Address> parse(std::string_view text);  // 10.0.0.1:7000, [::1]:7000 or name:7000
  std::string text() const;
  bool is_ipv6() const;
  bool is_wildcard() const;  // 0.0.0.0 or :: in any spelling, which can be listened on but not advertised

  auto operator<=>(const Address&) const = default;
};

bool is_host(const std::string& text);  // whether it has the form of Address::host

}  // namespace ccr::net
