// IP addresses as values.
#pragma once

#include <array>
#include <compare>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::protocol::tcp {

struct Ip {
  static Result<Ip> parse(std::string_view text);  // 10.0.5.17 or fd00::17
  static Ip from_wire(ByteView bytes);             // 4 or 16 of them
  ByteView wire() const { return ByteView(bytes).last(is_v4() ? 4 : 16); }
  bool is_v4() const;
  bool is_link_local() const { return bytes[0] == 0xfe && (bytes[1] & 0xc0) == 0x80; }  // in IPv6
  bool is_unicast() const;  // and neither loopback nor link-local in IPv6
  std::string text() const;
  std::string text(uint16_t port) const;  // 10.0.5.17:9000 or [fd00::17]:9000

  auto operator<=>(const Ip&) const = default;

  std::array<uint8_t, 16> bytes{};  // IPv4 is mapped into IPv6
};

// A workload's address, with the length of its subnet's prefix.
struct Subnet {
  static Result<Subnet> parse(std::string_view text);  // 10.0.5.17/24. It refuses what no host may have
  bool contains(const Ip& other) const;
  std::string text() const;

  auto operator<=>(const Subnet&) const = default;

  Ip ip;
  uint8_t prefix = 0;  // as it is written: up to 32 for IPv4
};

// Tells one connection of an address from the others.
struct Tuple {
  Ip peer;
  uint16_t peer_port = 0;
  uint16_t own_port = 0;

  auto operator<=>(const Tuple&) const = default;
};

}  // namespace ccr::protocol::tcp
