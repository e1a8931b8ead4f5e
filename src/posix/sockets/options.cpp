// Sockets' options. Those that only tune TCP are kept and can be read back, while the gateway's own settings
// apply. Any that would change what is sent or received, and is not built, is refused.
#include <netinet/tcp.h>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/sockets/pipe.h"
#include "posix/sockets/socket.h"

namespace ccr::posix {
namespace {

using Option = Socket::Option;

// With their defaults.
constexpr Option kKept[] = {{SOL_SOCKET, SO_REUSEADDR},
                            {SOL_SOCKET, SO_REUSEPORT},
                            {SOL_SOCKET, SO_KEEPALIVE},
                            {SOL_SOCKET, SO_LINGER},
                            {SOL_SOCKET, SO_PRIORITY},
                            {SOL_SOCKET, SO_BUSY_POLL},
                            {SOL_SOCKET, SO_SNDBUF, {Pipe::kSocketCapacity}},
                            {SOL_SOCKET, SO_RCVBUF, {Pipe::kSocketCapacity}},
                            {IPPROTO_TCP, TCP_NODELAY},
                            {IPPROTO_TCP, TCP_CORK},
                            {IPPROTO_TCP, TCP_QUICKACK, {1}},
                            {IPPROTO_TCP, TCP_KEEPIDLE, {7200}},
                            {IPPROTO_TCP, TCP_KEEPINTVL, {75}},
                            {IPPROTO_TCP, TCP_KEEPCNT, {9}},
                            {IPPROTO_TCP, TCP_DEFER_ACCEPT},
                            {IPPROTO_TCP, TCP_USER_TIMEOUT},
                            {IPPROTO_TCP, TCP_NOTSENT_LOWAT},
                            {SOL_SOCKET, SO_BROADCAST},
                            {IPPROTO_IP, IP_TOS},
                            {IPPROTO_IP, IP_MULTICAST_IF},
                            {IPPROTO_IP, IP_MULTICAST_LOOP, {1}},
                            {IPPROTO_IP, IP_MULTICAST_TTL, {1}},
                            {IPPROTO_IPV6, IPV6_MULTICAST_IF},
                            {IPPROTO_IPV6, IPV6_MULTICAST_LOOP, {1}},
                            {IPPROTO_IPV6, IPV6_MULTICAST_HOPS, {1}},
                            {IPPROTO_IPV6, IPV6_TCLASS},
                            {IPPROTO_IPV6, IPV6_V6ONLY}};

auto* find_option(auto& options, int level, int name) {
  const auto found = std::ranges::find_if(
      options, [=](const Option& one) { return one.level == level && one.name == name; });
  return found != std::end(options) ? &*found : nullptr;
}

size_t size_of(const Option& option) {
  return option.level == SOL_SOCKET && option.name == SO_LINGER ? sizeof(linger) : sizeof(int);
}

Duration* find_limit(Socket& socket, int level, int name) {
  if (level != SOL_SOCKET) return nullptr;
  return name == SO_RCVTIMEO ? &socket.read_limit : name == SO_SNDTIMEO ? &socket.write_limit : nullptr;
}

std::optional<int> find_fact(const Socket& socket, int name) {
  switch (name) {
    case SO_TYPE:
      return socket.is_udp ? SOCK_DGRAM : SOCK_STREAM;
    case SO_DOMAIN:
      return socket.local.family;
    case SO_PROTOCOL:
      return socket.is_unix() ? 0 : socket.is_udp ? int{IPPROTO_UDP} : int{IPPROTO_TCP};
    case SO_ACCEPTCONN:
      return socket.listens;
    case SO_ERROR:
      return socket.stream ? socket.stream->take_error() : 0;
    default:
      return std::nullopt;
  }
}

long refuse_option(int level, int name) { return refuse_variant(ENOPROTOOPT, level << 16 | name); }

long set_option(Socket& socket, int level, int name, const void* value, socklen_t size) {
  if (Duration* limit = find_limit(socket, level, name)) {
    if (size < sizeof(timeval)) return -EINVAL;
    const timespec wish = as_timespec(*static_cast<const timeval*>(value));
    if (!is_valid(wish)) return -EDOM;
    *limit = length_of(wish);
    return 0;
  }
  if (level != SOL_SOCKET && socket.is_unix()) return -EOPNOTSUPP;
  const Option* const known = find_option(kKept, level, name);
  if (known == nullptr) return refuse_option(level, name);
  const bool is_one_byte = level == IPPROTO_IP && size != 0 && size < sizeof(int);
  if (size < size_of(*known) && !is_one_byte) return -EINVAL;
  Option* option = find_option(socket.options, level, name);
  if (option == nullptr) option = &socket.options.emplace_back(*known);
  option->value = {};
  std::memcpy(option->value.data(), value, is_one_byte ? 1 : size_of(*known));
  return 0;
}

long get_option(Socket& socket, int level, int name, void* to, socklen_t* size) {
  const auto give = [=](const auto& value, size_t length) {
    *size = std::min<size_t>(*size, length);
    std::memcpy(to, &value, *size);
    return 0;
  };
  if (const Duration* limit = find_limit(socket, level, name))
    return give(as_timeval(*limit), sizeof(timeval));
  if (const auto fact = level == SOL_SOCKET ? find_fact(socket, name) : std::nullopt)
    return give(*fact, sizeof *fact);
  const Option* option = find_option(socket.options, level, name);
  if (option == nullptr) option = find_option(kKept, level, name);
  return option != nullptr ? give(option->value, size_of(*option)) : refuse_option(level, name);
}

}  // namespace

int Socket::option(int level, int name) const {
  const Option* const set = find_option(options, level, name);
  return (set != nullptr ? set : find_option(kKept, level, name))->value[0];
}

bool Socket::has_option(int level, int name) const {
  const Option* const option = find_option(options, level, name);
  return option != nullptr && option->value[0] != 0;
}

bool Socket::resets_on_close() const {
  return !is_unix() && has_option(SOL_SOCKET, SO_LINGER) &&
         find_option(options, SOL_SOCKET, SO_LINGER)->value[1] == 0;
}

void define_socket_option_calls() {
  define(SYS_setsockopt, by_descriptor<set_option, ENOTSOCK>(set_option));
  define(SYS_getsockopt, by_descriptor<get_option, ENOTSOCK>(get_option));
}

}  // namespace ccr::posix
