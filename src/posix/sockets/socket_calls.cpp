// The system calls on sockets, but for their options.
#include <climits>

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/descriptors/transfer.h"
#include "posix/sockets/datagrams.h"
#include "posix/sockets/ports.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

constexpr int kTypeFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

long check_kind(int family, int type_and_flags, int protocol) {
  const int type = type_and_flags & ~kTypeFlags;
  const uint32_t kind = type << 16 | (family & UINT16_MAX);
  if (family != AF_INET && family != AF_INET6 && family != AF_UNIX)
    return refuse(EAFNOSUPPORT, Reason::kSocketKind, kind);
  if (type == SOCK_DGRAM && family != AF_UNIX)
    return protocol == 0 || protocol == IPPROTO_UDP ? 0 : refuse_variant(EPROTONOSUPPORT, protocol);
  if (type != SOCK_STREAM) return refuse(EPROTONOSUPPORT, Reason::kSocketKind, kind);
  return protocol == 0 || protocol == IPPROTO_TCP ? 0 : refuse_variant(EPROTONOSUPPORT, protocol);
}

long create_socket(int family, int type, int protocol) {
  if (const long result = check_kind(family, type, protocol)) return result;
  const auto socket = make<Socket>(family);
  socket->is_udp = (type & ~kTypeFlags) == SOCK_DGRAM;
  return install(socket, type);
}

long create_pair(int family, int type, int protocol, int* fds) {
  if (const long result = check_kind(family, type, protocol)) return result;
  if (family != AF_UNIX) return -EOPNOTSUPP;
  const auto one = make<Socket>(family), other = make<Socket>(family);
  std::tie(one->stream, other->stream) = make_local_streams(*one, *other, false);
  return install_pair(one, other, type, fds);
}

long bind_to(Socket& socket, const sockaddr* wish, socklen_t size) {
  if (socket.is_unix() && size == sizeof(sa_family_t))
    return refuse_variant(EINVAL, AF_UNIX);  // with no name
  Address address{socket.local.family};
  const long result = address.read(wish, size);
  if (result != 0 || !socket.is_udp) return result != 0 ? result : bind_socket(socket, address);
  if (socket.local.port != 0) return -EINVAL;
  if (address.port != 0) report(Reason::kIncomingDatagram);
  socket.local = address;
  give_port(socket);
  return 0;
}

long connect_to(Socket& socket, const sockaddr* wish, socklen_t size) {
  if (socket.is_udp && size >= sizeof wish->sa_family && wish->sa_family == AF_UNSPEC)
    return socket.peer = Address::any(socket.local.family), 0;
  Address address{socket.local.family};
  if (const long result = address.read(wish, size)) return result;
  return socket.is_udp ? connect_datagrams(socket, address) : connect_socket(socket, address);
}

long listen_on(Socket& socket) { return socket.is_udp ? -EOPNOTSUPP : start_listening(socket); }

long accept_with(Socket& listener, sockaddr* peer, socklen_t* size, int flags) {
  if ((flags & ~kTypeFlags) != 0) return -EINVAL;
  const std::shared_ptr<File> held = listener.shared_from_this();
  for (const Moment deadline = deadline_of(listener.read_limit); listener.arrivals.empty();) {
    if (!listener.listens) return -EINVAL;
    if (!listener.is_blocking()) return note_fruitless_call(), -EAGAIN;
    if (const long result = listener.wait(kReadable, deadline))
      return result == -ETIMEDOUT ? -EAGAIN : result;
  }
  const long fd = install(listener.arrivals.front(), flags);
  if (fd < 0) return fd;
  listener.arrivals.front()->peer.tell(peer, size);
  listener.arrivals.front()->awaits_accept = false;
  listener.arrivals.pop_front();
  return fd;
}

long accept_plainly(Socket& listener, sockaddr* peer, socklen_t* size) {
  return accept_with(listener, peer, size, 0);
}

long shut_down(Socket& socket, int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (socket.is_udp && socket.peer.port != 0) return refuse_variant(ENOTCONN, how);
  if (!socket.stream && !socket.listens) return -ENOTCONN;
  if (how != SHUT_WR) socket.stream ? socket.stream->shut_input() : stop_listening(socket);
  if (how != SHUT_RD && socket.stream) socket.stream->shut_output();
  socket.changed();
  return 0;
}

long tell_own_address(Socket& socket, sockaddr* to, socklen_t* size) {
  return socket.local.tell(to, size), 0;
}

long tell_peer(Socket& socket, sockaddr* to, socklen_t* size) {
  if (socket.is_udp ? socket.peer.port == 0 : !socket.stream || socket.stream->dial_status() != 0)
    return -ENOTCONN;
  socket.peer.tell(to, size);
  return 0;
}

[[gnu::noinline]] long discard_input(Socket& socket, Parts parts, int flags) {
  size_t size = size_of(parts);
  Vector<uint8_t> waste(std::min(size, kPageSize));
  Vector<iovec> pieces;
  for (; size != 0 && pieces.size() < IOV_MAX; size -= pieces.back().iov_len)
    pieces.push_back({waste.data(), std::min(size, kPageSize)});
  return read_from(&socket, pieces, flags);
}

long receive_parts(Socket& socket, Parts parts, int flags) {
  constexpr int kKnown = MSG_PEEK | MSG_WAITALL | MSG_DONTWAIT | MSG_NOSIGNAL | MSG_CMSG_CLOEXEC | MSG_TRUNC;
  if ((flags & ~kKnown) != 0) return refuse_variant(EINVAL, flags & ~kKnown);
  if (char unused = 0; size_of(parts) == 0)
    return std::min(read_from(&socket, {{iovec{&unused, 1}}}, flags | MSG_PEEK), 0L);
  return (flags & MSG_TRUNC) != 0 && !socket.is_unix() ? discard_input(socket, parts, flags)
                                                       : read_from(&socket, parts, flags);
}

long receive(Socket& socket, void* to, size_t size, int flags, const sockaddr* sender,
             socklen_t* sender_size) {
  if (sender != nullptr) *sender_size = 0;
  return receive_parts(socket, {{iovec{to, size}}}, flags);
}

long receive_message(Socket& socket, msghdr* message, int flags) {
  const long result = receive_parts(socket, {message->msg_iov, message->msg_iovlen}, flags);
  if (result >= 0) message->msg_controllen = message->msg_namelen = message->msg_flags = 0;
  return result;
}

long send_parts(Socket& socket, Parts parts, int flags, const sockaddr* to, socklen_t to_size) {
  constexpr int kKnown = MSG_DONTWAIT | MSG_NOSIGNAL | MSG_EOR | MSG_DONTROUTE;
  if (const int unknown = flags & ~(kKnown | (socket.is_udp ? MSG_CONFIRM : MSG_MORE)))
    return refuse_variant(EOPNOTSUPP, unknown);
  if (!socket.is_udp || to == nullptr) return write_to(&socket, parts, flags);
  Address address{socket.local.family};
  const long result = address.read(to, to_size);
  return result != 0 ? result : send_datagram(socket, parts, address);
}

long send_bytes(Socket& socket, void* from, size_t size, int flags, const sockaddr* to, socklen_t to_size) {
  return send_parts(socket, {{iovec{from, size}}}, flags, to, to_size);
}

long send_message(Socket& socket, const msghdr* message, int flags) {
  if (const cmsghdr* control = CMSG_FIRSTHDR(message)) return refuse_variant(EINVAL, control->cmsg_type);
  return send_parts(socket, {message->msg_iov, message->msg_iovlen}, flags,
                    static_cast<const sockaddr*>(message->msg_name), message->msg_namelen);
}

long send_messages(Socket& socket, mmsghdr* messages, unsigned count, int flags) {
  if (!socket.is_udp) return refuse_variant(EOPNOTSUPP, SOCK_STREAM);
  for (unsigned done = 0; done < count; ++done) {
    const long result = send_message(socket, &messages[done].msg_hdr, flags);
    if (result < 0) return done != 0 ? done : result;
    messages[done].msg_len = result;
  }
  return count;
}

template <auto kFunction>
void define_on_socket(int number, AfterSignal after = AfterSignal::kFails) {
  define(number, by_descriptor<kFunction, ENOTSOCK>(kFunction), after);
}

}  // namespace

void define_socket_calls() {
  define(SYS_socket, create_socket);
  define(SYS_socketpair, create_pair);
  define_on_socket<bind_to>(SYS_bind);
  define_on_socket<listen_on>(SYS_listen);
  define_on_socket<connect_to>(SYS_connect, AfterSignal::kRestarts);
  define_on_socket<shut_down>(SYS_shutdown);
  define_on_socket<tell_own_address>(SYS_getsockname);
  define_on_socket<tell_peer>(SYS_getpeername);
  define_on_socket<accept_plainly>(SYS_accept, AfterSignal::kRestarts);
  define_on_socket<accept_with>(SYS_accept4, AfterSignal::kRestarts);
  define_on_socket<receive>(SYS_recvfrom, AfterSignal::kRestarts);
  define_on_socket<receive_message>(SYS_recvmsg, AfterSignal::kRestarts);
  define_on_socket<send_bytes>(SYS_sendto, AfterSignal::kRestarts);
  define_on_socket<send_messages>(SYS_sendmmsg, AfterSignal::kRestarts);
  define_on_socket<send_message>(SYS_sendmsg, AfterSignal::kRestarts);
}

}  // namespace ccr::posix
