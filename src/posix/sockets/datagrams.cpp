#include "posix/sockets/datagrams.h"

#include <arpa/inet.h>

#include <charconv>

#include "base/datagram.h"
#include "posix/base/runtime.h"
#include "posix/descriptors/transfer.h"
#include "posix/sockets/ports.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

constexpr size_t kIpv4Offset = 12;

// As --publish lists it. libc's function is too slow for each datagram of IPv4.
std::string_view write_destination(const Address& address, std::span<char> room) {
  char* end = room.data();
  if (address.is_ipv4()) {
    for (size_t index = kIpv4Offset; index < address.host.size(); ++index) {
      end = std::to_chars(end, end + 3, address.host[index]).ptr;
      *end++ = '.';
    }
    --end;
  } else {
    *end++ = '[';
    end += std::strlen(::inet_ntop(AF_INET6, address.host.data(), end, INET6_ADDRSTRLEN));
    *end++ = ']';
  }
  *end++ = ':';
  return {room.data(), std::to_chars(end, end + 5, address.port).ptr};
}

}  // namespace

long connect_datagrams(Socket& socket, const Address& peer) {
  socket.peer = peer;
  if (socket.local.is_any()) socket.local.host = peer.dialled();
  give_port(socket);
  return 0;
}

long send_datagram(Socket& socket, Parts parts, const Address& to) {
  if (to.port == 0) return &to == &socket.peer ? -EDESTADDRREQ : -EINVAL;
  if (size_of(parts) > Datagram::kMaxPayload) return -EMSGSIZE;
  give_port(socket);
  const int hops = to.is_ipv4() ? socket.option(IPPROTO_IP, IP_MULTICAST_TTL)
                                : socket.option(IPPROTO_IPV6, IPV6_MULTICAST_HOPS);
  uint8_t* const buffer = scratch().datagram;
  uint8_t* end =
      Datagram{static_cast<uint8_t>(hops < 0 ? 1 : hops), write_destination(to, scratch().destination)}
          .write_head(buffer);
  for (const iovec& part : parts) end = std::ranges::copy(buffer_of(part), end).out;
  runtime::publish({buffer, end});
  note_progress();
  return static_cast<long>(size_of(parts));
}

}  // namespace ccr::posix
