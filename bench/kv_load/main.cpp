// ccr-kv-load: a closed loop of SETs that checks every answer. Unlike redis-benchmark, it can follow each SET
// with a WAIT, which Valkey and Redis need before a write may be taken as replicated.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/fd.h"
#include "bench/load/histogram.h"
#include "bench/load/random.h"

namespace ccr::load {
namespace {

constexpr int kTimeoutMs = 20'000;
constexpr std::string_view kWait = "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n";

struct Options {
  std::string address = "127.0.0.1";
  uint16_t port = 0;
  uint32_t clients = 1;
  uint32_t rounds = 2000;
  uint32_t keys = 100'000;
  bool wait = false;
};

struct Client {
  Fd socket;
  uint32_t rounds = 0;
  Time sent;
  std::string answer;
};

class SetLoop {
 public:
  explicit SetLoop(const Options& options) : options_(options), clients_(options.clients) {}

  Result<> run() {
    for (Client& client : clients_) CCR_TRY(connect(client));
    const Time began = Clock::now();
    for (Client& client : clients_) CCR_TRY(ask(client));
    std::vector<epoll_event> events(clients_.size());
    while (latency_.count() < uint64_t{options_.rounds} * options_.clients) {
      const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), kTimeoutMs);
      if (count == 0) return fail("no answer in {} s", kTimeoutMs / 1000);
      for (int index = 0; index < count; ++index)
        CCR_TRY(read(*static_cast<Client*>(events[index].data.ptr)));
    }
    fmt::print("rps,p50_latency_ms,p99_latency_ms\n{:.1f},{:.3f},{:.3f}\n",
               latency_.count() / to_seconds(Clock::now() - began), latency_.quantile_us(0.5) / 1e3,
               latency_.quantile_us(0.99) / 1e3);
    return {};
  }

 private:
  Result<> connect(Client& client) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(options_.port)};
    if (::inet_pton(AF_INET, options_.address.c_str(), &address.sin_addr) != 1)
      return fail("'{}' is not an IPv4 address", options_.address);
    client.socket = Fd(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int fd = client.socket.get();
    const int yes = 1;
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &client}};
    if (::connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
        ::setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes) != 0 ||
        ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) {
      return fail_errno("connect to port {}", options_.port);
    }
    return {};
  }

  // The WAIT goes out with its SET, so it costs no second round trip.
  Result<> ask(Client& client) {
    const std::string request =
        fmt::format("*3\r\n$3\r\nSET\r\n$16\r\nkey:{:012}\r\n$3\r\n{:03}\r\n{}", random_.below(options_.keys),
                    random_.below(1000), options_.wait ? kWait : "");
    client.answer.clear();
    client.sent = Clock::now();
    if (::send(client.socket.get(), request.data(), request.size(), MSG_NOSIGNAL) != std::ssize(request))
      return fail_errno("send a SET");
    return {};
  }

  Result<> read(Client& client) {
    std::array<char, 256> bytes;
    const ssize_t size = ::recv(client.socket.get(), bytes.data(), bytes.size(), 0);
    if (size <= 0) return fail("the server closed a connection");
    client.answer.append(bytes.data(), size);
    const std::string_view expected = options_.wait ? "+OK\r\n:1\r\n" : "+OK\r\n";
    if (!expected.starts_with(client.answer)) return fail("a wrong answer: {}", client.answer);
    if (client.answer != expected) return {};
    latency_.record(Clock::now() - client.sent);
    return ++client.rounds < options_.rounds ? ask(client) : Result<>();
  }

  const Options& options_;
  Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<Client> clients_;
  Random random_{std::random_device()(), 0, 0};  // a repeat must not find its values set already
  Histogram latency_;
};

}  // namespace
}  // namespace ccr::load

int main(int argc, char** argv) {
  CLI::App app("Sends SETs in a closed loop, checks every answer, and prints the rate and latencies as CSV.");
  ccr::load::Options options;
  app.option_defaults()->always_capture_default();
  app.add_option("--address", options.address, "IPv4");
  app.add_option("--port", options.port)->required();
  app.add_option("--clients", options.clients)->check(CLI::Range(1, 1000));
  app.add_option("--rounds", options.rounds, "SETs of each client")->check(CLI::PositiveNumber);
  app.add_option("--keys", options.keys)->check(CLI::PositiveNumber);
  app.add_flag("--wait", options.wait, "Follow each SET with WAIT 1 0");
  CLI11_PARSE(app, argc, argv);

  const ccr::Result<> result = ccr::load::SetLoop(options).run();
  if (!result) fmt::print(stderr, "ccr-kv-load: {}\n", result.error().message);
  return result ? 0 : 1;
}
