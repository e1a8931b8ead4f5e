#include "gateway/listeners.h"

#include <algorithm>

namespace ccr::gateway {

Result<std::vector<Fd>> open_ports(const net::SocketAddress& first, const protocol::Spec& spec) {
  std::vector<Fd> listeners;
  for (const uint16_t port : spec.ports()) {
    const Result<net::SocketAddress> address =
        listeners.empty() ? first : net::resolve({first.numeric().host, port});
    listeners.push_back(CCR_TRY(address.and_then(net::listen_on)));
  }
  return listeners;
}

void Listeners::add(Fd listener) { acceptors_.emplace_back(loop_, std::move(listener), on_arrival_); }

void Listeners::keep_only(const protocol::Spec& spec) {
  acceptors_.remove_if([&](const net::Acceptor& acceptor) {
    const uint16_t port = net::local_address(acceptor.listener()).port;
    if (std::ranges::count(spec.ports(), port) != 0) return false;
    ::shutdown(acceptor.listener(), SHUT_RD);
    return true;
  });
}

void Listeners::close() {
  for (const net::Acceptor& acceptor : acceptors_) ::shutdown(acceptor.listener(), SHUT_RD);
  acceptors_.clear();
}

void Listeners::set_paused(bool paused) {
  for (net::Acceptor& acceptor : acceptors_) acceptor.set_paused(paused);
}

void Listeners::take_arrivals(int most_each) {
  set_paused(false);
  for (net::Acceptor& acceptor : acceptors_) acceptor.accept_some(most_each);
}

void Listeners::list_sockets(std::vector<int>& sockets) const {
  for (const net::Acceptor& acceptor : acceptors_) sockets.push_back(acceptor.listener());
}

}  // namespace ccr::gateway
