#include "net/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <optional>

namespace ccr::net {
namespace {

bool is_host_character(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view(".-_:%").find(character) != std::string_view::npos;
}

std::optional<in6_addr> as_ipv6(const std::string& host) {
  in6_addr address{};
  if (::inet_pton(AF_INET6, host.substr(0, host.find('%')).c_str(), &address) != 1) return std::nullopt;
  return address;
}

}  // namespace

Result<Address> Address::parse(std::string_view text) {
  const auto malformed = [&] { return fail("'{}' is not HOST:PORT or [IPV6]:PORT", text); };
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return malformed();

  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  if (host.empty() || !std::ranges::all_of(host, is_host_character)) return malformed();
  if (bracketed != (host.find(':') != std::string_view::npos)) return malformed();

  Address address{std::string(host)};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc() || stop != end) return fail("the port in '{}' is not a number up to 65535", text);
  return address;
}

std::string Address::text() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

bool Address::is_ipv6() const { return as_ipv6(host).has_value(); }

bool Address::is_wildcard() const {
  if (const std::optional<in6_addr> six = as_ipv6(host))
    return IN6_IS_ADDR_UNSPECIFIED(&*six) || (IN6_IS_ADDR_V4MAPPED(&*six) && six->s6_addr32[3] == 0);
  in_addr four{};
  return ::inet_aton(host.c_str(), &four) != 0 && four.s_addr == 0;
}

bool is_host(const std::string& text) {
  if (text.find(':') != std::string::npos) return as_ipv6(text).has_value();
  return !text.empty() && std::ranges::all_of(text, is_host_character);
}

}  // namespace ccr::net
