// ccr-flood: offers requests to ccr-writer or ccr-kv at any rate, and checks that each connection's answers
// count up. bench/overload drives it.
//
// Each line `RATE MOST` on standard input begins a period, and prints the figures of the last as JSON. A
// request that falls due while MOST are unanswered is not sent. Latency runs from when a request was due.
#include <sys/epoll.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>

#include "bench/load/histogram.h"
#include "net/socket.h"

namespace ccr::flood {
namespace {

constexpr size_t kBatchBytes = 64 * kKiB;
constexpr uint32_t kCommands = UINT32_MAX;  // in place of a connection's number

struct Settings {
  std::string host;
  uint16_t port = 0;
  uint32_t connections = 1;
  size_t value_bytes = 0;
  double hot_share = 0;
};

class Flood {
 public:
  explicit Flood(Settings settings) : settings_(std::move(settings)), clients_(settings_.connections) {}

  Result<> run() {
    const net::SocketAddress server = CCR_TRY(net::resolve({settings_.host, settings_.port}));
    for (uint32_t number = 0; number < clients_.size(); ++number) {
      clients_[number].socket = CCR_TRY(net::start_connecting(server));
      clients_[number].key = fmt::format("{}-{}", ::getpid(), number);
      watch(clients_[number].socket.get(), EPOLLIN | EPOLLOUT | EPOLLET, number);
      ::usleep(200);  // so that no listener's queue overflows
    }
    watch(STDIN_FILENO, EPOLLIN, kCommands);
    for (std::array<epoll_event, 512> events;;) {
      CCR_TRY(offer());
      const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (event.data.u32 != kCommands) {
          CCR_TRY(send(clients_[event.data.u32]));
          CCR_TRY(receive(clients_[event.data.u32]));
        } else if (!begin_period()) {
          return {};
        }
      }
    }
  }

 private:
  struct Client {
    Fd socket;
    std::string key;
    std::deque<Time> due;  // of each unanswered request
    uint64_t unwritten = 0;
    uint64_t answered = 0;
    Time heard{};
    std::string out;
    std::string in;
  };
  struct Period {
    Time began = Clock::now();
    load::Histogram waits;
    Duration silence{};  // the longest, of a connection that was owed an answer
  };

  void watch(int fd, uint32_t events, uint32_t number) {
    epoll_event event{events, {.u32 = number}};
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event);
  }

  Result<> offer() {
    const Time now = Clock::now();
    owed_ += to_seconds(now - std::exchange(offered_, now)) * rate_;
    std::vector<Client*> asking;
    for (; owed_ >= 1 && open_ < most_open_; --owed_, ++open_) {
      const bool is_hot = std::bernoulli_distribution(settings_.hot_share)(random_);
      Client& client = clients_[is_hot ? 0 : next_++ % clients_.size()];
      if (client.due.empty()) client.heard = now;
      client.due.push_back(now);
      if (client.unwritten++ == 0) asking.push_back(&client);
    }
    owed_ = std::min(owed_, 1.0);
    for (Client* client : asking) CCR_TRY(send(*client));
    return {};
  }

  void write_request(Client& client) {
    if (settings_.value_bytes == 0) return void(client.out += "1\n");
    std::vector<uint64_t> noise(settings_.value_bytes / sizeof(uint64_t) + 1);
    std::ranges::generate(noise, std::ref(random_));
    const std::string_view value(reinterpret_cast<const char*>(noise.data()), settings_.value_bytes);
    client.out += fmt::format("*3\r\n$3\r\nSET\r\n${}\r\nv{}\r\n${}\r\n{}\r\nINCR {}\r\n",
                              client.key.size() + 1, client.key, value.size(), value, client.key);
  }

  Result<> send(Client& client) {
    while (client.unwritten > 0 || !client.out.empty()) {
      for (; client.unwritten > 0 && client.out.size() < kBatchBytes; --client.unwritten)
        write_request(client);
      const ssize_t count = ::send(client.socket.get(), client.out.data(), client.out.size(), MSG_NOSIGNAL);
      if (count < 0 && errno == EAGAIN) break;
      if (count < 0) return fail("a connection was dropped");
      client.out.erase(0, count);
    }
    return {};
  }

  Result<> receive(Client& client) {
    for (std::array<char, kBatchBytes> buffer;;) {
      const ssize_t count = ::recv(client.socket.get(), buffer.data(), buffer.size(), 0);
      if (count < 0 && errno == EAGAIN) return {};
      if (count <= 0) return fail("a connection was dropped");
      client.in.append(buffer.data(), count);
      std::string_view rest = client.in;
      const Time now = Clock::now();
      for (size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1))
        CCR_TRY(check(client, rest.substr(0, end), now));
      client.in.erase(0, client.in.size() - rest.size());
    }
  }

  Result<> check(Client& client, std::string_view answer, Time now) {
    if (answer == "+OK\r") return {};
    const uint64_t count = ++client.answered;
    const std::string right =
        settings_.value_bytes == 0 ? fmt::format("1 {} ", count) : fmt::format(":{}\r", count);
    if (client.due.empty() || !answer.starts_with(right)) return fail("answer {} was {:?}", count, answer);
    period_.waits.record(now - client.due.front());
    period_.silence = std::max(period_.silence, now - std::exchange(client.heard, now));
    client.due.pop_front();
    --open_;
    return {};
  }

  bool begin_period() {
    if (!(std::cin >> rate_ >> most_open_)) return false;
    Period last = std::exchange(period_, {});
    for (const Client& client : clients_) {
      if (!client.due.empty()) last.silence = std::max(last.silence, period_.began - client.heard);
    }
    const nlohmann::json figures = {
        {"throughput", static_cast<double>(last.waits.count()) / to_seconds(period_.began - last.began)},
        {"p99_ms", static_cast<double>(last.waits.quantile_us(0.99)) / 1000},
        {"max_ms", static_cast<double>(last.waits.max_us()) / 1000},
        {"silence_ms", to_seconds(last.silence) * 1000},
        {"open", open_}};
    std::cout << figures << '\n' << std::flush;
    return true;
  }

  const Settings settings_;
  const Fd epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<Client> clients_;
  std::mt19937_64 random_{std::random_device()()};
  double rate_ = 0;
  uint64_t most_open_ = 0;
  Time offered_ = Clock::now();
  double owed_ = 0;
  uint64_t open_ = 0;
  uint64_t next_ = 0;
  Period period_;
};

}  // namespace
}  // namespace ccr::flood

int main(int argc, char** argv) {
  CLI::App app("Offers requests to ccr-writer or ccr-kv at any rate. bench/overload drives it.");
  ccr::flood::Settings settings;
  app.add_option("--host", settings.host)->required();
  app.add_option("--port", settings.port)->required();
  app.add_option("--connections", settings.connections)->check(CLI::Range(1, 100'000));
  app.add_option("--value-bytes", settings.value_bytes, "Ask ccr-kv, and store this much with each request");
  app.add_option("--hot-share", settings.hot_share, "Of the requests, that go to the first connection")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);

  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  const ccr::Result<> result = ccr::flood::Flood(settings).run();
  if (!result) fmt::print(stderr, "ccr-flood: {}\n", result.error().message);
  return result ? 0 : 1;
}
