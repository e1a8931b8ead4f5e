// UDP sockets, which only send. The host decides what leaves, so the layer keeps no list of --publish.
#pragma once

#include "posix/sockets/socket.h"

namespace ccr::posix {

long connect_datagrams(Socket& socket, const Address& peer);
long send_datagram(Socket& socket, std::span<const iovec> parts, const Address& to);

}  // namespace ccr::posix
