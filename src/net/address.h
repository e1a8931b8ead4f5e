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
  bool is_wildcard() const;  // 0.0.0.0 or ::, which can be listened on but not advertised

  auto operator<=>(const Address&) const = default;
};

}  // namespace ccr::net
