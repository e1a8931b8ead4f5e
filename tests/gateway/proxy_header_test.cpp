#include "gateway/proxy_header.h"

#include <gmock/gmock.h>

namespace ccr::gateway {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// Checks too that it takes all of the header and no more, and waits for all of it.
std::string client_in(const std::string& header) {
  const auto parsed = parse_proxy_header(as_bytes(header + "and input\r\n"));
  if (!parsed) return parsed.error().message;
  const ProxyHeader whole = parsed->value_or(ProxyHeader());
  EXPECT_EQ(whole.size, header.size());
  for (size_t size = 0; size < header.size(); ++size) {
    const auto part = parse_proxy_header(as_bytes(header).first(size));
    EXPECT_TRUE(part && !part->has_value()) << size;
  }
  return whole.client ? whole.client->text() : "the proxy";
}

std::string binary(char command, char protocol, const std::string& body) {
  return "\r\n\r\n\0\r\nQUIT\n"s + command + protocol + static_cast<char>(body.size() / 256) +
         static_cast<char>(body.size() % 256) + body;
}

TEST(ProxyHeader, ALineNamesTheClient) {
  EXPECT_EQ(client_in("PROXY TCP4 192.0.2.1 192.0.2.2 65535 443\r\n"), "192.0.2.1:65535");
  EXPECT_EQ(client_in("PROXY TCP6 2001:DB8:0::1 ::1 7 443\r\n"), "[2001:db8::1]:7");
  EXPECT_EQ(client_in("PROXY UNKNOWN\r\n"), "the proxy");
  EXPECT_EQ(client_in("PROXY UNKNOWN " + std::string(91, 'f') + "\r\n"), "the proxy");
}

TEST(ProxyHeader, ABlockNamesTheClient) {
  const std::string four = "\xc0\0\2\1\xc0\0\2\2\1\2\0\7"s;
  const std::string six = "\x20\1\x0d\xb8" + std::string(11, 0) + '\1' + std::string(16, 2) + "\1\2\0\7"s;
  EXPECT_EQ(client_in(binary(0x21, 0x11, four)), "192.0.2.1:258");
  EXPECT_EQ(client_in(binary(0x21, 0x11, four + std::string(kMaxProxyHeader - 28, 4))), "192.0.2.1:258");
  EXPECT_EQ(client_in(binary(0x21, 0x21, six)), "[2001:db8::1]:258");
  EXPECT_EQ(client_in(binary(0x20, 0x11, four)), "the proxy");
  EXPECT_EQ(client_in(binary(0x20, 0, "")), "the proxy");
  EXPECT_EQ(client_in(binary(0x21, 0x31, std::string(216, 'u'))), "the proxy");
}

TEST(ProxyHeader, AllElseIsRefused) {
  EXPECT_THAT(client_in("8=FIX.4.4"), HasSubstr("has not begun"));
  EXPECT_THAT(client_in(binary(0x21, 0x11, std::string(kMaxProxyHeader - 15, 0))), HasSubstr("longer"));
  for (const std::string& header :
       {"PROXY \r\n"s, "PROXY TCP5 1.1.1.1 1.1.1.1 1 1\r\n"s, "PROXY TCP4 ::1 ::1 1 1\r\n"s,
        "PROXY TCP4 1.1.1.1 host 1 1\r\n"s, "PROXY TCP4 1.1.1.1\0 1.1.1.1 1 1\r\n"s,
        "PROXY TCP4 1.1.1.1 1.1.1.1 65536 1\r\n"s, "PROXY TCP4 1.1.1.1 1.1.1.1 1\r\n"s,
        "PROXY TCP4 1.1.1.1 1.1.1.1 1 1 1\r\n"s, "PROXY TCP4 1.1.1.1 1.1.1.1 1 1\n"s,
        "PROXY UNKNOWN " + std::string(92, 'f') + "\r\n", binary(0x21, 0x11, std::string(11, 1)),
        binary(0x21, 0x21, std::string(35, 1)), binary(0x22, 0, ""), binary(0x31, 0, ""),
        binary(0x21, 0x41, ""), binary(0x21, 0x13, "")})
    EXPECT_THAT(client_in(header), HasSubstr("malformed")) << header;
}

TEST(Network, HoldsItsAddressesAndNoOthers) {
  const auto holds = [](const std::string& network, const std::string& host) {
    return Network::parse(network).value().contains(host);
  };
  EXPECT_TRUE(holds("10.0.4.0/22", "10.0.7.255"));
  EXPECT_TRUE(holds("10.0.4.0/22", "::ffff:10.0.4.0"));
  EXPECT_FALSE(holds("10.0.4.0/22", "10.0.8.0"));
  EXPECT_FALSE(holds("10.0.4.0/22", "10.0.3.255"));
  EXPECT_TRUE(holds("10.0.0.1", "10.0.0.1"));
  EXPECT_FALSE(holds("10.0.0.1", "10.0.0.0"));
  EXPECT_TRUE(holds("0.0.0.0/0", "192.0.2.1"));
  EXPECT_FALSE(holds("0.0.0.0/0", "::1"));
  EXPECT_TRUE(holds("fe80::/10", "febf::1%eth0"));
  EXPECT_FALSE(holds("fe80::/10", "fec0::1"));
  for (const char* text :
       {"", "proxy", "10.0.0/24", "10.0.0.0/", "10.0.0.0/33", "::/129", "10.0.0.1/24", "10.0.0.1:80"})
    EXPECT_FALSE(Network::parse(text)) << text;
}

}  // namespace
}  // namespace ccr::gateway
