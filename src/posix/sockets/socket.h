// A TCP or Unix stream socket: new, listening, or connected. Or a UDP one, as datagrams.h describes.
#pragma once

#include <list>

#include "posix/base/calls.h"
#include "posix/sockets/address.h"
#include "posix/sockets/stream.h"

namespace ccr::posix {

struct Node;
struct Socket;
using SocketQueue = std::list<std::shared_ptr<Socket>, Allocator<std::shared_ptr<Socket>>>;

struct Socket final : File {
  static constexpr Kind kKind = Kind::kSocket;

  struct Option {
    int level, name;
    std::array<int, 2> value;
  };

  explicit Socket(sa_family_t family) : File(kKind), local(Address::any(family)), peer(local) {}
  ~Socket() override;

  long read(Buffer to, Peek peek) override {
    return stream ? stream->read(to, peek) : is_udp ? refuse(EAGAIN, Reason::kIncomingDatagram) : -ENOTCONN;
  }
  long write(ByteView bytes) override {
    return stream ? stream->write(bytes) : is_unix() ? -ENOTCONN : -EPIPE;
  }
  bool raises_sigpipe() const override { return !stream || stream->raises_sigpipe(); }
  long unread() const override {
    return listens ? -EINVAL : stream ? static_cast<long>(stream->unread()) : 0;
  }
  void describe(struct stat& status) const override { status.st_mode = S_IFSOCK | ACCESSPERMS; }
  uint32_t events() const override {
    if (stream) return stream->events();
    if (is_udp) return kWritable;
    return !listens ? kWritable | POLLHUP : arrivals.empty() ? 0 : kReadable;
  }

  bool is_unix() const { return local.family == AF_UNIX; }
  int option(int level, int name) const;       // its value, or its default
  bool has_option(int level, int name) const;  // it is set, and not to 0
  bool resets_on_close() const;

  std::shared_ptr<Stream> stream;
  bool is_udp = false;
  bool listens = false;
  bool awaits_accept = false;
  bool is_dialling = false;  // until connect has told how that ended
  Address local, peer;
  uint16_t wanted_port = 0;    // of a client that waits for a listener; 0 with a lone --port
  std::shared_ptr<Node> node;  // where a Unix socket is bound
  Link<Socket> in_bound;
  SocketQueue arrivals;
  Vector<Option> options;
};

}  // namespace ccr::posix
