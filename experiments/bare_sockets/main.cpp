// The least that a request costs a server in system calls: one read and one send for each of many sockets,
// by plain calls or in one io_uring call for them all. journal/a-requests-cost.md has the figures.
//
// One thread plays both sides on the loopback device, so a send includes the peer's receiving and wakes
// nobody. The ways take turns, and each figure is the median round, which stolen CPU time hardly moves.
#include <fmt/format.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/fd.h"
#include "base/time.h"

namespace ccr {
namespace {

constexpr int kSockets = 64;
constexpr int kRounds = 3000;
constexpr int kRequestBytes = 200;
constexpr int kReplyBytes = 400;

class Way {
 public:
  Way(std::string congestion, bool is_batched) : congestion_(std::move(congestion)), is_batched_(is_batched) {
    const Fd listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    CCR_CHECK(::bind(listener.get(), name, size) == 0 && ::listen(listener.get(), 1) == 0 &&
              ::getsockname(listener.get(), name, &size) == 0);
    std::vector<int> descriptors;
    for (uint32_t i = 0; i < kSockets; ++i) {
      CCR_CHECK(::connect(clients_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get(), name, size) == 0);
      const int served =
          served_.emplace_back(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)).get();
      const int on = 1;
      for (const int socket : {clients_.back().get(), served})
        ::setsockopt(socket, SOL_TCP, TCP_NODELAY, &on, sizeof on);
      CCR_CHECK(::setsockopt(served, SOL_TCP, TCP_CONGESTION, congestion_.data(), congestion_.size()) == 0);
      epoll_event event{EPOLLIN | EPOLLET, {.u32 = i}};
      CCR_CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, served, &event) == 0);
      descriptors.push_back(served);
    }
    CCR_CHECK(io_uring_queue_init(kSockets, &ring_, 0) == 0);
    CCR_CHECK(io_uring_register_files(&ring_, descriptors.data(), kSockets) == 0);
  }
  Way(const Way&) = delete;
  Way& operator=(const Way&) = delete;
  ~Way() { io_uring_queue_exit(&ring_); }

  void play_round() {
    for (const Fd& client : clients_)
      CCR_CHECK(::send(client.get(), buffer_.data(), kRequestBytes, 0) == kRequestBytes);
    std::array<epoll_event, kSockets> events;
    const Time began = Clock::now();
    for (int found = 0; found < kSockets;) found += ::epoll_wait(epoll_.get(), events.data(), kSockets, -1);
    const Time polled = Clock::now();
    for_all(::recv, io_uring_prep_recv, kRequestBytes);
    const Time read = Clock::now();
    for_all(::send, io_uring_prep_send, kReplyBytes);
    sends_.push_back(Clock::now() - read);
    reads_.push_back(read - polled);
    polls_.push_back(polled - began);
    for (const Fd& client : clients_)
      CCR_CHECK(::recv(client.get(), buffer_.data(), kReplyBytes, MSG_WAITALL) == kReplyBytes);
  }

  void print() {
    const auto median_us = [](std::vector<Duration>& rounds) {
      std::ranges::sort(rounds);
      return to_seconds(rounds[rounds.size() / 2]) * 1e6 / kSockets;
    };
    fmt::print("{:5} {:8}  epoll {:.2f}  read {:.2f}  send {:.2f} us\n", congestion_,
               is_batched_ ? "io_uring" : "plain", median_us(polls_), median_us(reads_), median_us(sends_));
  }

 private:
  void for_all(auto call, auto prepare, int bytes) {
    if (!is_batched_) {
      for (const Fd& socket : served_) CCR_CHECK(call(socket.get(), buffer_.data(), bytes, 0) == bytes);
      return;
    }
    for (int i = 0; i < kSockets; ++i) {
      io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
      prepare(entry, i, buffer_.data(), bytes, MSG_DONTWAIT);
      entry->flags |= IOSQE_FIXED_FILE;
    }
    CCR_CHECK(io_uring_submit_and_wait(&ring_, kSockets) == kSockets);
    std::array<io_uring_cqe*, kSockets> results;
    CCR_CHECK(io_uring_peek_batch_cqe(&ring_, results.data(), kSockets) == kSockets);
    for (const io_uring_cqe* result : results) CCR_CHECK(result->res == bytes);
    io_uring_cq_advance(&ring_, kSockets);
  }

  const std::string congestion_;
  const bool is_batched_;
  const Fd epoll_{::epoll_create1(0)};
  std::vector<Fd> clients_, served_;
  io_uring ring_{};
  std::array<char, kReplyBytes> buffer_{};
  std::vector<Duration> polls_, reads_, sends_;
};

}  // namespace
}  // namespace ccr

int main() {
  std::array<ccr::Way, 4> ways{{{"bbr", false}, {"bbr", true}, {"cubic", false}, {"reno", false}}};
  for (int round = 0; round < ccr::kRounds; ++round) {
    for (ccr::Way& way : ways) way.play_round();
  }
  for (ccr::Way& way : ways) way.print();
}
