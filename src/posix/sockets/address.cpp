#include "posix/sockets/address.h"

#include <arpa/inet.h>
#include <sys/un.h>

#include <charconv>

namespace ccr::posix {
namespace {

constexpr size_t kIpv4Offset = 12, kIpv4Size = 4;
constexpr Address::Host kAnyIpv4{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr size_t kPathOffset = offsetof(sockaddr_un, sun_path);

}  // namespace

Address Address::any(sa_family_t family) { return {family, 0, family == AF_INET ? kAnyIpv4 : Host()}; }

// One that cannot be read stays 0.0.0.0, which no program takes for its own machine.
Address Address::of_client(std::string_view peer) {
  const size_t colon = peer.rfind(':');
  const bool is_ipv6 = peer.starts_with('[');
  Address address = any(is_ipv6 ? AF_INET6 : AF_INET);
  if (colon == std::string_view::npos) return address;
  std::from_chars(peer.begin() + colon + 1, peer.end(), address.port);
  const String host(is_ipv6 ? peer.substr(1, peer.find_first_of("%]") - 1) : peer.substr(0, colon));
  ::inet_pton(address.family, host.c_str(), address.host.data() + (is_ipv6 ? 0 : kIpv4Offset));
  return address;
}

long Address::read(const sockaddr* from, socklen_t size) {
  const size_t least = family == AF_INET    ? sizeof(sockaddr_in)
                       : family == AF_INET6 ? sizeof(sockaddr_in6)
                                            : kPathOffset + 1;
  if (size < least || size > sizeof(sockaddr_storage)) return -EINVAL;
  if (from->sa_family != family) return family == AF_UNIX ? -EINVAL : -EAFNOSUPPORT;
  if (family == AF_UNIX) {
    if (size > sizeof(sockaddr_un)) return -EINVAL;
    const std::string_view name(reinterpret_cast<const sockaddr_un*>(from)->sun_path, size - kPathOffset);
    path = name[0] == '\0' ? name : name.substr(0, name.find('\0'));
  } else if (family == AF_INET) {
    const auto& four = *reinterpret_cast<const sockaddr_in*>(from);
    *this = {family, ntohs(four.sin_port), kAnyIpv4};
    std::memcpy(&host[kIpv4Offset], &four.sin_addr, kIpv4Size);
  } else {
    const auto& six = *reinterpret_cast<const sockaddr_in6*>(from);
    *this = {family, ntohs(six.sin6_port), std::to_array(six.sin6_addr.s6_addr)};
  }
  return 0;
}

void Address::tell(sockaddr* to, socklen_t* size) const {
  if (to == nullptr) return;
  const auto give = [=](const auto& address, size_t length) {
    std::memcpy(to, &address, std::min<size_t>(std::exchange(*size, length), length));
  };
  if (family == AF_UNIX) {
    sockaddr_un local{AF_UNIX};
    const size_t ending = !path.empty() && path[0] != '\0' ? 1 : 0;
    const size_t length = kPathOffset + path.copy(local.sun_path, sizeof local.sun_path) + ending;
    give(local, std::min(length, sizeof local));
  } else if (family == AF_INET) {
    sockaddr_in four{AF_INET, htons(port)};
    if (is_ipv4()) std::memcpy(&four.sin_addr, &host[kIpv4Offset], kIpv4Size);
    give(four, sizeof four);
  } else {
    sockaddr_in6 six{AF_INET6, htons(port)};
    std::memcpy(&six.sin6_addr, host.data(), host.size());
    give(six, sizeof six);
  }
}

bool Address::is_ipv4() const {
  return std::equal(host.begin(), host.begin() + kIpv4Offset, kAnyIpv4.begin());
}
bool Address::is_any() const { return host == kAnyIpv4 || host == Host(); }
bool Address::is_loopback() const {
  return is_ipv4() ? host[kIpv4Offset] == IN_LOOPBACKNET : host == loopback().host;
}

Address Address::loopback() const {
  Address address{family, port, is_ipv4() ? kAnyIpv4 : Host()};
  if (is_ipv4()) address.host[kIpv4Offset] = IN_LOOPBACKNET;
  address.host.back() = 1;
  return address;
}

// IANA keeps both for an address that must be given, and leads nowhere.
Address::Host Address::dialled() const {
  if (is_loopback() || is_any()) return loopback().host;
  return of_client(is_ipv4() ? "192.0.0.8:0" : "[100::1]:0").host;
}

void Address::fit_into_ipv4() {
  constexpr uint32_t kReservedRange = 0xf8000000;
  if (is_ipv4()) return;
  const uint32_t stand_in = htonl(kReservedRange | std::hash<std::string_view>()(as_text(host)));
  host = kAnyIpv4;
  std::memcpy(&host[kIpv4Offset], &stand_in, kIpv4Size);
}

}  // namespace ccr::posix
