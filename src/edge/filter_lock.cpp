#include "edge/filter_lock.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "edge/raw_sockets.h"
#include "net/local_socket.h"

namespace ccr::edge {
namespace {

constexpr uint32_t kReservedNetwork = 240U << 24;  // RFC 1112
constexpr uint32_t kLoopbackNetwork = 127U << 24;
constexpr uint16_t kReservedPort = 49151;  // by IANA

}  // namespace

// Linux keeps the addresses and ports of TCP sockets unique. These lead from an address that is not the
// machine's, which takes a capability. In repair mode the socket sends nothing, and no bind keeps it from its
// port.
Result<FilterLock> FilterLock::take(int device_index, uint32_t handle) {
  const sockaddr_in from{
      AF_INET, htons(kReservedPort), {htonl(kReservedNetwork | (device_index & 0x7ffffff))}};
  const sockaddr_in to{AF_INET, htons(1 + (handle & 0x7fff)), {htonl(kLoopbackNetwork + 1 + (handle >> 15))}};
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) return fail_errno("open a socket");
  CCR_TRY(set_option(socket, SOL_TCP, TCP_REPAIR, TCP_REPAIR_ON, "TCP_REPAIR"));
  CCR_TRY(set_option(socket, SOL_IP, IP_TRANSPARENT, 1, "IP_TRANSPARENT"));
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&from), sizeof from) != 0 ||
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) {
    if (errno == EADDRNOTAVAIL) errno = EADDRINUSE;
    return fail_errno("lock the packet filter, which needs the loopback device");
  }
  Result<Fd> name = net::listen_locally(fmt::format("@ccr-address/{}/{:x}", device_index, handle));
  return FilterLock{std::move(socket), std::move(name).value_or(Fd())};
}

}  // namespace ccr::edge
