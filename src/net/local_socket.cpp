#include "net/local_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "net/resolver.h"

namespace ccr::net {
namespace {

constexpr size_t kDescriptorsPerPacket = 253;  // the kernel's limit
constexpr size_t kMaxMessageBytes = 4096;
constexpr std::string_view kMoreFollows = "+";

struct alignas(cmsghdr) ControlRoom {
  std::array<char, CMSG_SPACE(kDescriptorsPerPacket * sizeof(int))> bytes{};
};

// A name that starts with @ is abstract.
Result<SocketAddress> address_of(std::string_view name) {
  sockaddr_un local{.sun_family = AF_UNIX};
  if (name.size() >= sizeof local.sun_path) return fail("the socket's name {} is too long", name);
  name.copy(local.sun_path, name.size());
  if (name.starts_with('@')) local.sun_path[0] = 0;
  SocketAddress address{.size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + name.size())};
  std::memcpy(&address.storage, &local, sizeof local);
  return address;
}

Fd new_socket(int type) { return Fd(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0)); }

std::vector<Fd> descriptors_in(const msghdr& packet) {
  std::vector<Fd> descriptors;
  const cmsghdr* header = CMSG_FIRSTHDR(&packet);
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) return descriptors;
  for (size_t at = 0; CMSG_LEN(at) < header->cmsg_len; at += sizeof(int)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header) + at, sizeof descriptor);
    descriptors.emplace_back(descriptor);
  }
  return descriptors;
}

}  // namespace

Result<Fd> listen_locally(const std::string& name) {
  const SocketAddress address = CCR_TRY(address_of(name));
  Fd socket = new_socket(SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (!socket || ::bind(socket.get(), address.get(), address.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0)
    return fail_errno("cannot listen on {}", name);
  return socket;
}

Result<LocalSocket> LocalSocket::connect(const std::string& name) {
  const SocketAddress address = CCR_TRY(address_of(name));
  Fd socket = new_socket(SOCK_SEQPACKET | SOCK_NONBLOCK);
  if (!socket || ::connect(socket.get(), address.get(), address.size) != 0)
    return fail_errno("cannot connect to {}", name);
  return LocalSocket(std::move(socket));
}

Result<> LocalSocket::check_same_user() const {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    return fail_errno("cannot tell the other process's user");
  if (peer.uid != ::geteuid())
    return fail("process {} runs as user {}, and this one as user {}", peer.pid, peer.uid, ::geteuid());
  return {};
}

Result<> LocalSocket::await(short events, Time deadline) const {
  while (Clock::now() < deadline) {
    pollfd waiting{socket_.get(), events, 0};
    if (::poll(&waiting, 1, static_cast<int>(std::max<int64_t>((deadline - Clock::now()) / 1ms, 1))) > 0)
      return {};
  }
  return fail("the other process did not answer in time");
}

Result<> LocalSocket::send(const nlohmann::json& message, Time deadline, std::span<const int> descriptors) {
  for (; descriptors.size() > kDescriptorsPerPacket; descriptors = descriptors.subspan(kDescriptorsPerPacket))
    CCR_TRY(send_packet(kMoreFollows, descriptors.first(kDescriptorsPerPacket), deadline));
  return send_packet(message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), descriptors,
                     deadline);
}

Result<> LocalSocket::send_packet(std::string_view text, std::span<const int> descriptors, Time deadline) {
  iovec part{const_cast<char*>(text.data()), text.size()};
  msghdr packet{.msg_iov = &part, .msg_iovlen = 1};
  ControlRoom control;
  if (!descriptors.empty()) {
    packet.msg_control = control.bytes.data();
    packet.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    const cmsghdr header{CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(control.bytes.data(), &header, sizeof header);
    std::memcpy(control.bytes.data() + CMSG_LEN(0), descriptors.data(), descriptors.size_bytes());
  }
  while (::sendmsg(socket_.get(), &packet, MSG_NOSIGNAL) < 0) {
    if (errno != EAGAIN) return fail_errno("cannot send to the other process");
    CCR_TRY(await(POLLOUT, deadline));
  }
  return {};
}

Result<nlohmann::json> LocalSocket::receive(Time deadline, std::vector<Fd>* descriptors) {
  while (true) {
    CCR_TRY(await(POLLIN, deadline));
    std::array<char, kMaxMessageBytes> text;
    iovec part{text.data(), text.size()};
    ControlRoom control;
    msghdr packet{.msg_iov = &part,
                  .msg_iovlen = 1,
                  .msg_control = control.bytes.data(),
                  .msg_controllen = control.bytes.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &packet, MSG_CMSG_CLOEXEC);
    if (size == 0 || (size < 0 && errno == ECONNRESET)) return fail("the other process has hung up");
    if (size < 0) return fail_errno("cannot receive from the other process");
    std::vector<Fd> received = descriptors_in(packet);
    if ((packet.msg_flags & MSG_CTRUNC) != 0) return fail("cannot take more sockets: too many open files");
    if (descriptors != nullptr) std::ranges::move(received, std::back_inserter(*descriptors));
    if (std::string_view(text.data(), size) == kMoreFollows) continue;
    nlohmann::json message = nlohmann::json::parse(text.data(), text.data() + size, nullptr, false);
    if (!message.is_object()) return fail("the other process sent a malformed message");
    return message;
  }
}

Result<> notify_service_manager(std::string_view assignment) {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return {};
  const SocketAddress address = CCR_TRY(address_of(name));
  const Fd socket = new_socket(SOCK_DGRAM);
  if (::sendto(socket.get(), assignment.data(), assignment.size(), 0, address.get(), address.size) < 0)
    return fail_errno("cannot tell systemd at {}", name);
  return {};
}

}  // namespace ccr::net
