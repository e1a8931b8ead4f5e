// The rack's traffic between clients and gateways with nothing else: no FIX, no checks and no links. It gives
// the least CPU that they could take, and tries the ways that gained too little (journal/edge.md).
//
//     experiment-bare-edge RATE INTERVAL_US SERVERS WAY...
//
// Each way gets that many servers, and all run at once. A way joins any of these with "+": plain, reno,
// buffers (of fixed size), files (a descriptor table for each thread), poll (in place of the gateway's
// epoll), ride (replies just before the next read), pin (the client), follow (gateways on that core too),
// spin.
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>

#include <atomic>
#include <deque>
#include <thread>

#include "base/bytes.h"
#include "bench/load/random.h"
#include "net/socket.h"

namespace ccr {
namespace {

constexpr uint32_t kSessions = 200;
constexpr uint32_t kGateways = 2;
constexpr size_t kRequestBytes = 170;
constexpr size_t kMostAtOnce = 40'000;
constexpr Duration kTick = 16ms;
constexpr Duration kRunTime = 1500ms;

Duration thread_cpu() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Which of some sockets have input.
class Readiness {
 public:
  explicit Readiness(bool polls) : polls_(polls) {}

  void add(const Fd& socket) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = socket.get()}};
    if (polls_) return questions_.push_back({.fd = socket.get(), .events = POLLIN, .revents = 0});
    CCR_CHECK(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event) == 0);
  }

  std::span<const int> look() {
    ready_.clear();
    if (polls_) {
      ::poll(questions_.data(), questions_.size(), 0);
      for (const pollfd& question : questions_) {
        if (question.revents != 0) ready_.push_back(question.fd);
      }
    } else {
      const int count = ::epoll_wait(epoll_.get(), events_.data(), kSessions, 0);
      for (int index = 0; index < count; ++index) ready_.push_back(events_[index].data.fd);
    }
    return ready_;
  }

 private:
  bool polls_;
  Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, kSessions> events_{};
  std::vector<pollfd> questions_;
  std::vector<int> ready_;
};

struct Way {
  std::string name;
  std::atomic<int64_t> client_ns = 0;
  std::atomic<int64_t> gateway_ns = 0;
  std::atomic<int64_t> requests = 0;
  std::atomic<int64_t> sends = 0;

  bool has(std::string_view word) const { return name.find(word) != std::string::npos; }
};

class Server {
 public:
  Server(Way& way, uint32_t index) : way_(way), index_(index) {
    net::SocketAddress address = net::resolve({"127.0.0.1", 0}).value();
    const Fd listener = net::listen_on(address).value();
    address = net::resolve(net::local_address(listener.get())).value();
    while (clients_.size() < kSessions) {
      tune(clients_.emplace_back(net::start_connecting(address).value()));
      pollfd waiting{.fd = listener.get(), .events = POLLIN, .revents = 0};
      ::poll(&waiting, 1, -1);
      tune(accepted_.emplace_back(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)));
    }
  }

  void trade(Time start, double rate, Duration interval) {
    settle(way_.has("pin"));
    const bool spins = way_.has("spin");
    Readiness readiness(false);
    for (const Fd& socket : clients_) readiness.add(socket);
    load::Random random(1, index_, 0);
    const load::Skew skew(kSessions, 0.7);
    Bytes buffer(2 * kMostAtOnce);
    std::array<size_t, kSessions> due_bytes{};
    std::vector<uint32_t> due;
    int64_t requests = 0;
    int64_t sends = 0;
    std::this_thread::sleep_until(start);
    Duration left_out = thread_cpu();
    for (Time next = start; next < start + kRunTime; next = std::max(next + interval, Clock::now())) {
      if (spins) left_out += std::max(next - Clock::now(), 0ns);
      while (Clock::now() < next) {
        if (!spins) std::this_thread::sleep_until(next);
      }
      for (const int socket : readiness.look()) ::recv(socket, buffer.data(), buffer.size(), 0);
      for (const auto wanted = std::lround(to_seconds(Clock::now() - start) * rate); requests < wanted;
           ++requests) {
        const uint32_t session = skew.draw(random);
        if (due_bytes[session] == 0) due.push_back(session);
        due_bytes[session] = std::min(due_bytes[session] + kRequestBytes, kMostAtOnce);
      }
      for (const uint32_t session : due)
        ::send(clients_[session].get(), buffer.data(), std::exchange(due_bytes[session], 0), 0);
      sends += std::ssize(due);
      due.clear();
    }
    way_.client_ns += (thread_cpu() - left_out) / 1ns;
    way_.requests += requests;
    way_.sends += sends;
  }

  void answer(Time start, uint32_t gateway) {
    settle(way_.has("follow"));
    Readiness readiness(way_.has("poll"));
    for (uint32_t session = gateway; session < kSessions; session += kGateways)
      readiness.add(accepted_[session]);
    Bytes buffer(2 * kMostAtOnce);
    std::vector<std::pair<int, ssize_t>> owed;
    const Duration before = thread_cpu();
    for (Time tick = start + index_ * 800us; tick < start + kRunTime; tick += kTick) {
      std::this_thread::sleep_until(tick);
      for (const int socket : readiness.look())
        owed.emplace_back(socket, ::recv(socket, buffer.data(), kMostAtOnce, 0));
      std::this_thread::sleep_until(tick + (way_.has("ride") ? kTick : kTick / 2));
      for (const auto& [socket, size] : owed) {
        if (size > 0) ::send(socket, buffer.data(), size * 3 / 2, 0);
      }
      owed.clear();
    }
    way_.gateway_ns += (thread_cpu() - before) / 1ns;
  }

 private:
  void tune(const Fd& socket) const {
    CCR_CHECK(socket);
    if (way_.has("reno")) ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    if (!way_.has("buffers")) return;
    for (const auto& [option, bytes] : {std::pair(SO_SNDBUF, 65'536), {SO_RCVBUF, 16'384}})
      ::setsockopt(socket.get(), SOL_SOCKET, option, &bytes, sizeof bytes);
  }

  void settle(bool pins) const {
    ::prctl(PR_SET_TIMERSLACK, 1);
    if (way_.has("files")) CCR_CHECK(::unshare(CLONE_FILES) == 0);
    cpu_set_t core{};
    CPU_SET(index_ % std::thread::hardware_concurrency(), &core);
    if (pins) CCR_CHECK(::sched_setaffinity(0, sizeof core, &core) == 0);
  }

  Way& way_;
  uint32_t index_;
  std::vector<Fd> clients_;
  std::vector<Fd> accepted_;
};

void run(double rate, Duration interval, int servers_each, std::deque<Way>& ways) {
  std::deque<Server> servers;
  for (int round = 0; round < servers_each; ++round) {
    for (Way& way : ways) servers.emplace_back(way, servers.size());
  }
  const Time start = Clock::now() + 50ms;
  std::vector<std::jthread> threads;
  for (Server& server : servers) {
    threads.emplace_back(&Server::trade, &server, start, rate, interval);
    for (uint32_t gateway = 0; gateway < kGateways; ++gateway)
      threads.emplace_back(&Server::answer, &server, start, gateway);
  }
}

}  // namespace
}  // namespace ccr

int main(int argc, char** argv) {
  if (argc < 5) {
    fmt::print(stderr, "usage: experiment-bare-edge RATE INTERVAL_US SERVERS WAY...\n");
    return 2;
  }
  std::deque<ccr::Way> ways;
  for (const char* name : std::span(argv, argc).subspan(4)) ways.emplace_back().name = name;
  ccr::run(std::stod(argv[1]), std::chrono::microseconds(std::stoi(argv[2])), std::stoi(argv[3]), ways);
  for (const ccr::Way& way : ways) {
    const auto requests = static_cast<double>(way.requests);
    fmt::print("{}: client {:.2f} µs, gateway {:.2f} µs and {:.2f} client's sends a request\n", way.name,
               way.client_ns / 1e3 / requests, way.gateway_ns / 1e3 / requests, way.sends / requests);
  }
}
