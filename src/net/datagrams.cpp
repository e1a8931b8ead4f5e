#include "net/datagrams.h"

#include <cstring>

#include "net/socket.h"

namespace ccr::net {
namespace {

constexpr std::string_view kMagic = "CCRD";
// Datagrams come thickest when a host is in trouble, and their senders must not wait for its disk each time.
constexpr Duration kMaxKeyAge = 250ms;

// The kernel stamps packets by the calendar's clock.
Time arrival_of(msghdr& received) {
  const Time now = Clock::now();
  const cmsghdr* control = CMSG_FIRSTHDR(&received);
  if (control == nullptr) return now;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  const Duration waited =
      std::chrono::system_clock::now().time_since_epoch() - stamp.tv_sec * 1s - stamp.tv_nsec * 1ns;
  return now - std::max(0ns, waited);
}

}  // namespace

Datagrams::Datagrams(Fd socket, Security security)
    : socket_(std::make_shared<const Fd>(std::move(socket))), security_(std::move(security)) {}

Result<Datagrams> Datagrams::open(const Address& address, const Security& security) {
  const SocketAddress local = CCR_TRY(resolve(address));
  Fd socket(::socket(local.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0 ||
      ::bind(socket.get(), local.get(), local.size) != 0) {
    return fail_errno("cannot listen on {} for UDP", address.text());
  }
  return Datagrams(std::move(socket), security);
}

Address Datagrams::address() const { return local_address(socket_->get()); }

void Datagrams::send(const Address& to, ByteView message) const {
  CCR_CHECK(message.size() <= kMaxSize);
  Bytes packet;
  append(packet, as_bytes(kMagic));
  append(packet, security_.sign(message, kMaxKeyAge));
  append(packet, message);
  resolve_in_background(to, [socket = socket_, packet](const Result<SocketAddress>& found) {
    if (found) ::sendto(socket->get(), packet.data(), packet.size(), MSG_DONTWAIT, found->get(), found->size);
  });
}

void Datagrams::receive(const std::function<void(ByteView, Time)>& on_message,
                        const std::stop_token& stop) const {
  // On a socket that is not connected this reports ENOTCONN, and still ends a recv().
  const std::stop_callback wake(stop, [this] { ::shutdown(socket_->get(), SHUT_RD); });
  constexpr size_t kHeadSize = kMagic.size() + sizeof(Signature);
  std::array<uint8_t, kHeadSize + kMaxSize> buffer{};
  while (!stop.stop_requested()) {
    iovec data{buffer.data(), buffer.size()};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr received{
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(socket_->get(), &received, 0);
    if (size < static_cast<ssize_t>(kHeadSize) || !as_text(buffer).starts_with(kMagic)) continue;
    const ByteView signature = ByteView(buffer).subspan(kMagic.size(), sizeof(Signature));
    const ByteView message = ByteView(buffer).first(size).subspan(kHeadSize);
    if (security_.accepts(message, signature, kMaxKeyAge)) on_message(message, arrival_of(received));
  }
}

}  // namespace ccr::net
