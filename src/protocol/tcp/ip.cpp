#include "protocol/tcp/ip.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace ccr::protocol::tcp {
namespace {

constexpr std::array<uint8_t, 12> kV4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

bool bit_of(ByteView bytes, size_t bit) { return (bytes[bit / 8] & 0x80 >> bit % 8) != 0; }

}  // namespace

Result<Ip> Ip::parse(std::string_view text) {
  const std::string terminated(text);
  std::array<uint8_t, 16> bytes{};
  if (text.find('\0') == std::string_view::npos) {
    if (inet_pton(AF_INET, terminated.c_str(), bytes.data()) == 1) return from_wire(ByteView(bytes).first(4));
    if (inet_pton(AF_INET6, terminated.c_str(), bytes.data()) == 1) return from_wire(bytes);
  }
  return fail("'{}' is not an IP address", text);
}

Ip Ip::from_wire(ByteView bytes) {
  CCR_CHECK(bytes.size() == 4 || bytes.size() == 16);
  Ip ip;
  std::ranges::copy(kV4Prefix, ip.bytes.begin());
  std::ranges::copy_backward(bytes, ip.bytes.end());
  return ip;
}

bool Ip::is_v4() const { return std::equal(kV4Prefix.begin(), kV4Prefix.end(), bytes.begin()); }

bool Ip::is_unicast() const {
  const uint8_t first = wire()[0];
  if (is_v4()) return first != 0 && first != 127 && first < 224;
  return first != 0 && first != 0xff && !is_link_local();
}

std::string Ip::text() const {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  return inet_ntop(is_v4() ? AF_INET : AF_INET6, wire().data(), buffer.data(), buffer.size());
}

std::string Ip::text(uint16_t port) const {
  return is_v4() ? fmt::format("{}:{}", text(), port) : fmt::format("[{}]:{}", text(), port);
}

Result<Subnet> Subnet::parse(std::string_view text) {
  const size_t slash = text.find('/');
  Subnet subnet;
  subnet.ip = CCR_TRY(Ip::parse(text.substr(0, slash)));
  const size_t bits = 8 * subnet.ip.wire().size();
  if (slash == std::string_view::npos)
    return fail("'{0}' lacks the length of its subnet's prefix, as in {0}/{1}", text, bits == 32 ? 24 : 64);
  const auto [end, error] =
      std::from_chars(text.data() + slash + 1, text.data() + text.size(), subnet.prefix);
  if (error != std::errc() || end != text.data() + text.size() || subnet.prefix == 0 ||
      subnet.prefix > bits - 2)
    return fail("the prefix of '{}' must be from 1 to {} bits long", text, bits - 2);
  if (!subnet.ip.is_unicast()) return fail("{} is not an address that a server can have", subnet.ip.text());
  size_t ones = 0;
  for (size_t bit = subnet.prefix; bit < bits; ++bit) ones += bit_of(subnet.ip.wire(), bit);
  if (ones == 0) return fail("'{}' names a subnet, and not an address in it", text);
  if (subnet.ip.is_v4() && ones == bits - subnet.prefix) return fail("'{}' is a broadcast address", text);
  return subnet;
}

bool Subnet::contains(const Ip& other) const {
  if (other.is_v4() != ip.is_v4()) return false;
  for (size_t bit = 0; bit < prefix; ++bit) {
    if (bit_of(ip.wire(), bit) != bit_of(other.wire(), bit)) return false;
  }
  return true;
}

std::string Subnet::text() const { return fmt::format("{}/{}", ip.text(), prefix); }

}  // namespace ccr::protocol::tcp
