#include "net/datagrams.h"

#include "net/socket.h"

namespace ccr::net {
namespace {

constexpr std::string_view kMagic = "CCRD";

}  // namespace

Datagrams::Datagrams(Fd socket, Security security)
    : socket_(std::make_shared<const Fd>(std::move(socket))), security_(std::move(security)) {}

Result<Datagrams> Datagrams::open(const Address& address, const Security& security) {
  const SocketAddress local = CCR_TRY(resolve(address));
  Fd socket(::socket(local.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket || ::bind(socket.get(), local.get(), local.size) != 0) {
    return fail_errno("cannot listen on {} for UDP", address.text());
  }
  return Datagrams(std::move(socket), security);
}

Address Datagrams::address() const { return local_address(socket_->get()); }

void Datagrams::send(const Address& to, ByteView message) const {
  CCR_CHECK(message.size() <= kMaxSize);
  Bytes packet;
  append(packet, as_bytes(kMagic));
  append(packet, security_.sign(message));
  append(packet, message);
  resolve_in_background(to, [socket = socket_, packet](const Result<SocketAddress>& found) {
    if (found) ::sendto(socket->get(), packet.data(), packet.size(), MSG_DONTWAIT, found->get(), found->size);
  });
}

void Datagrams::receive(const std::function<void(ByteView)>& on_message, const std::stop_token& stop) const {
  // On a socket that is not connected this reports ENOTCONN, and still ends a recv().
  const std::stop_callback wake(stop, [this] { ::shutdown(socket_->get(), SHUT_RD); });
  constexpr size_t kHeadSize = kMagic.size() + sizeof(Signature);
  std::array<uint8_t, kHeadSize + kMaxSize> buffer{};
  while (!stop.stop_requested()) {
    const ssize_t size = ::recv(socket_->get(), buffer.data(), buffer.size(), 0);
    if (size < static_cast<ssize_t>(kHeadSize) || !as_text(buffer).starts_with(kMagic)) continue;
    const ByteView signature = ByteView(buffer).subspan(kMagic.size(), sizeof(Signature));
    const ByteView message = ByteView(buffer).first(size).subspan(kHeadSize);
    if (security_.accepts(message, signature)) on_message(message);
  }
}

}  // namespace ccr::net
