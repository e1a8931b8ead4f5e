#include "gateway/proxied.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace ccr::gateway {
namespace {

constexpr Duration kWarningInterval = 10s;

}  // namespace

bool Proxied::is_proxy(const net::Address& peer) const {
  return std::ranges::any_of(proxies_.networks,
                             [&](const Network& network) { return network.contains(peer.host); });
}

void Proxied::add(Fd socket, std::string proxy) {
  const int descriptor = socket.get();
  Waiting& one = waiting_[descriptor];
  one.socket = std::move(socket);
  one.proxy = std::move(proxy);
  one.watch = loop_.watch(descriptor, EPOLLIN | EPOLLRDHUP | EPOLLET, [this, descriptor](uint32_t events) {
    read_header(descriptor, (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0);
  });
  one.timer = loop_.at(Clock::now() + proxies_.patience,
                       [this, descriptor] { refuse(descriptor, "its PROXY header has not come"); });
}

void Proxied::read_header(int socket, bool has_hung_up) {
  std::array<uint8_t, kMaxProxyHeader> buffer{};
  const ssize_t count = ::recv(socket, buffer.data(), buffer.size(), MSG_PEEK);
  const auto parsed = parse_proxy_header(ByteView(buffer).first(std::max<ssize_t>(count, 0)));
  if (!parsed) return refuse(socket, parsed.error().message);
  const std::optional<ProxyHeader>& header = *parsed;
  if (!header) {
    if (has_hung_up) drop(socket);  // as a check of the port does
    return;
  }
  if (std::cmp_not_equal(::recv(socket, buffer.data(), header->size, 0), header->size)) return drop(socket);
  Waiting one = std::move(waiting_.extract(socket).mapped());
  one.watch = {};
  on_client_(std::move(one.socket), header->client ? header->client->text() : one.proxy);
}

void Proxied::refuse(int socket, const std::string& reason) {
  counters_.refused.add();
  if (loop_.woke_at() >= next_warning_) {
    next_warning_ = loop_.woke_at() + kWarningInterval;
    spdlog::warn("{}: refused a connection from {}, which --proxy-from lists: {}", counters_.workload,
                 waiting_.at(socket).proxy, reason);
  }
  drop(socket);
}

void Proxied::drop(int socket) {
  net::reset_now(socket);
  waiting_.erase(socket);
}

}  // namespace ccr::gateway
