#include "bench/floor/server.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <charconv>
#include <span>

#include "base/bytes.h"

namespace ccr::floor {
namespace {

constexpr ccr_conn kListenerId = 0;
constexpr size_t kMaxOutputBytes = 64 * kMiB;

Result<sockaddr_in> parse_address(const std::string& text) {
  const size_t colon = text.find(':');
  const char* const end = text.data() + text.size();
  sockaddr_in address{.sin_family = AF_INET};
  uint16_t port = 0;
  if (colon == std::string::npos || std::from_chars(&text[colon + 1], end, port).ptr != end || port == 0 ||
      inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    return fail("--listen takes ADDR:PORT, not '{}'", text);
  }
  address.sin_port = htons(port);
  return address;
}

}  // namespace

Result<> Server::listen(const std::string& address) {
  const sockaddr_in parsed = CCR_TRY(parse_address(address));
  const int on = 1;
  epoll_ = Fd(epoll_create1(0));
  listener_ = Fd(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  // Accepted sockets inherit TCP_NODELAY.
  if (!epoll_ || !listener_ || setsockopt(listener_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      setsockopt(listener_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
      bind(listener_.get(), reinterpret_cast<const sockaddr*>(&parsed), sizeof parsed) != 0 ||
      ::listen(listener_.get(), SOMAXCONN) != 0) {
    return fail_errno("listen on {}", address);
  }
  return watch(EPOLL_CTL_ADD, listener_, kListenerId, EPOLLIN);
}

Result<> Server::run() {
  std::array<epoll_event, 256> events;
  while (true) {
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms());
    if (count < 0 && errno != EINTR) return fail_errno("wait for sockets");
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const ccr_conn id = event.data.u64;
      if (id == kListenerId) {
        CCR_TRY(accept_clients());
      } else {
        to_flush_.push_back(id);
        if ((event.events & ~EPOLLOUT) != 0) read_from(id);
      }
      CCR_TRY(flush_clients());
    }
    if (timer_ && *timer_ <= Clock::now()) {
      timer_.reset();
      ccr_on_timer();
      CCR_TRY(flush_clients());
    }
  }
}

void Server::send(ccr_conn id, std::string_view bytes) {
  const auto found = clients_.find(id);
  if (found == clients_.end() || found->second.closing) return;
  if (found->second.output.empty() || found->second.blocked) to_flush_.push_back(id);
  found->second.output += bytes;
}

void Server::close(ccr_conn id) {
  const auto found = clients_.find(id);
  if (found == clients_.end()) return;
  found->second.closing = true;
  to_flush_.push_back(id);
}

Result<> Server::watch(int operation, const Fd& socket, ccr_conn id, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = id}};
  if (epoll_ctl(epoll_.get(), operation, socket.get(), &event) != 0) return fail_errno("watch a socket");
  return {};
}

Result<> Server::accept_clients() {
  while (Fd socket{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK)}) {
    const ccr_conn id = ++last_id_;
    CCR_TRY(watch(EPOLL_CTL_ADD, socket, id, EPOLLIN));
    clients_[id].socket = std::move(socket);
    ccr_on_open(id);
  }
  if (errno != EAGAIN && errno != ECONNABORTED) return fail_errno("accept a client");
  return {};
}

void Server::read_from(ccr_conn id) {
  const auto found = clients_.find(id);
  if (found == clients_.end() || found->second.closing) return;
  std::array<char, 64 * kKiB> input;
  const ssize_t size = recv(found->second.socket.get(), input.data(), input.size(), 0);
  if (size > 0) {
    ccr_on_data(id, input.data(), size);
  } else if (size == 0 || errno != EAGAIN) {
    close(id);
  }
}

Result<> Server::flush_clients() {
  while (!to_flush_.empty()) {
    const auto found = clients_.find(to_flush_.back());
    to_flush_.pop_back();
    if (found != clients_.end()) CCR_TRY(flush(found->first, found->second));
  }
  return {};
}

Result<> Server::flush(ccr_conn id, Client& client) {
  const std::string_view unsent = std::string_view(client.output).substr(client.sent);
  const ssize_t sent =
      unsent.empty() ? 0 : ::send(client.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  const bool broken = sent < 0 && errno != EAGAIN;
  client.sent += std::max<ssize_t>(sent, 0);
  const size_t left = client.output.size() - client.sent;
  if (broken || left > kMaxOutputBytes || (client.closing && left == 0)) {
    clients_.erase(id);
    ccr_on_close(id);
    return {};
  }
  if (client.sent >= left) client.output.erase(0, std::exchange(client.sent, 0));
  if (left == 0 && !client.blocked) return {};
  client.blocked = left > 0;
  const uint32_t input = client.closing ? 0 : uint32_t{EPOLLIN};
  return watch(EPOLL_CTL_MOD, client.socket, id, client.blocked ? input | EPOLLOUT : input);
}

int Server::timeout_ms() const {
  if (!timer_) return -1;
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(*timer_ - Clock::now());
  return static_cast<int>(std::clamp<int64_t>(wait.count(), 0, 60'000));
}

}  // namespace ccr::floor
