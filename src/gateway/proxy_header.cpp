#include "gateway/proxy_header.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/wire.h"

namespace ccr::gateway {
namespace {

using Parsed = Result<std::optional<ProxyHeader>>;

constexpr std::string_view kTextMark = "PROXY ";
constexpr size_t kLongestLine = 107;

constexpr std::string_view kBinaryMark{"\r\n\r\n\0\r\nQUIT\n", 12};
constexpr uint8_t kLocal = 0x20;
constexpr uint8_t kRelayed = 0x21;
constexpr uint8_t kTcp4 = 0x11;
constexpr uint8_t kTcp6 = 0x21;
constexpr int kLastFamily = 3;
constexpr int kLastTransport = 2;

constexpr unsigned kIpv4Bits = 32;
constexpr unsigned kIpv6Bits = 128;

Parsed incomplete() { return std::optional<ProxyHeader>(); }
Parsed malformed() { return fail("its PROXY header is malformed"); }

std::optional<uint16_t> number_of(std::string_view text) {
  uint16_t number = 0;
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || stop != text.end()) return std::nullopt;
  return number;
}

std::string text_of(int family, const void* address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(family, address, text.data(), text.size());
  return text.data();
}

Parsed parse_text(std::string_view received) {
  const size_t end = received.substr(0, kLongestLine).find("\r\n");
  if (end == std::string_view::npos) return received.size() < kLongestLine ? incomplete() : malformed();
  std::string_view rest = received.substr(0, end).substr(kTextMark.size());
  if (rest.starts_with("UNKNOWN")) return ProxyHeader{end + 2};
  if (rest.find('\0') != std::string_view::npos) return malformed();
  const auto word = [&] {
    const std::string_view first = rest.substr(0, rest.find(' '));
    rest.remove_prefix(std::min(first.size() + 1, rest.size()));
    return std::string(first);
  };
  const std::string protocol = word();
  if (protocol != "TCP4" && protocol != "TCP6") return malformed();
  const int family = protocol == "TCP4" ? AF_INET : AF_INET6;
  std::array<in6_addr, 2> ends{};
  for (in6_addr& address : ends) {
    if (::inet_pton(family, word().c_str(), &address) != 1) return malformed();
  }
  const std::optional<uint16_t> port = number_of(word());
  if (!port || !number_of(rest)) return malformed();
  return ProxyHeader{end + 2, net::Address{text_of(family, ends.data()), *port}};
}

Parsed parse_binary(ByteView received) {
  Reader reader(received.subspan(kBinaryMark.size()));
  const auto command = reader.fixed<uint8_t>();
  const auto protocol = reader.fixed<uint8_t>();
  const size_t length = ntohs(reader.fixed<uint16_t>());
  if (!reader.ok()) return incomplete();
  if (command != kLocal && command != kRelayed) return malformed();
  const size_t size = received.size() - reader.remaining() + length;
  if (size > kMaxProxyHeader) return fail("its PROXY header is longer than {} bytes", kMaxProxyHeader);
  if (size > received.size()) return incomplete();
  if (command == kLocal) return ProxyHeader{size};
  if (protocol / 16 > kLastFamily || protocol % 16 > kLastTransport) return malformed();
  if (protocol != kTcp4 && protocol != kTcp6) return ProxyHeader{size};

  Reader body(reader.raw(length));
  const ByteView ends = body.raw(2 * (protocol == kTcp4 ? sizeof(in_addr) : sizeof(in6_addr)));
  const auto ports = body.fixed<std::array<uint16_t, 2>>();
  if (!body.ok()) return malformed();
  const int family = protocol == kTcp4 ? AF_INET : AF_INET6;
  return ProxyHeader{size, net::Address{text_of(family, ends.data()), ntohs(ports[0])}};
}

bool looks_like_ipv6(const std::string& host) { return host.find(':') != std::string::npos; }

std::optional<in6_addr> mapped(const std::string& host) {
  const std::string six = looks_like_ipv6(host) ? host : "::ffff:" + host;
  in6_addr address{};
  if (::inet_pton(AF_INET6, six.c_str(), &address) != 1) return std::nullopt;
  return address;
}

}  // namespace

Parsed parse_proxy_header(ByteView received) {
  const std::string_view text = as_text(received);
  if (text.starts_with(kTextMark)) return parse_text(text);
  if (text.starts_with(kBinaryMark)) return parse_binary(received);
  if (kTextMark.starts_with(text) || kBinaryMark.starts_with(text)) return incomplete();
  return fail("it has not begun with a PROXY header");
}

Result<Network> Network::parse(const std::string& text) {
  const size_t slash = text.find('/');
  const std::string host = text.substr(0, slash);
  const std::optional<in6_addr> prefix = mapped(host);
  const unsigned most = looks_like_ipv6(host) ? kIpv6Bits : kIpv4Bits;
  const unsigned bits =
      slash == std::string::npos ? most : number_of(text.substr(slash + 1)).value_or(UINT16_MAX);
  if (!prefix || bits > most)
    return fail("'{}' is not an IP address, or a network such as 10.0.0.0/24", text);
  const Network network(*prefix, kIpv6Bits - most + bits);
  if (!network.contains(host))
    return fail("'{}' is not the start of a network: for that one address, leave out the /{}", text, bits);
  return network;
}

bool Network::contains(const std::string& host) const {
  std::optional<in6_addr> address = mapped(host.substr(0, host.find('%')));
  if (!address) return false;
  for (unsigned bit = bits_; bit < kIpv6Bits; ++bit) address->s6_addr[bit / 8] &= ~(0x80U >> (bit % 8));
  return std::ranges::equal(address->s6_addr, prefix_.s6_addr);
}

}  // namespace ccr::gateway
