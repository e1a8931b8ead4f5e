#include "bench/load/worker.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <thread>

#include "base/bytes.h"
#include "bench/load/heap.h"

namespace ccr::load {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr int kTriesOfADeadGateway = 4;  // about three seconds of resends
constexpr size_t kEventsAtOnce = 256;
constexpr size_t kEventsWhileSpinning = 8;  // so that a batch of answers holds up no request
constexpr Duration kLongestSpin = 1ms;      // at a low rate, a core is not worth it

Result<> set_tcp_option(const Fd& socket, int option, int value) {
  if (::setsockopt(socket.get(), IPPROTO_TCP, option, &value, sizeof value) == 0) return {};
  return fail_errno("set TCP option {}", option);
}

// Not TCP_USER_TIMEOUT, which also gives up on a live gateway that has only stopped reading.
bool is_unanswered(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return socket && ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         std::max(info.tcpi_retransmits, info.tcpi_probes) >= kTriesOfADeadGateway;
}

}  // namespace

Worker::Server::Server(const Settings& settings, const Timetable& timetable, uint32_t index)
    : port(settings.ports[index]),
      traders(settings, timetable, index, Clock::now()),
      connections(settings.sessions) {
  for (size_t session = 0; session < connections.size(); ++session) {
    connections[session].gateway =
        settings.has_own_addresses ? index : (index + session) % settings.gateways.size();
  }
}

Worker::Worker(const Settings& settings, const Cadence& cadence, Timetable& timetable,
               std::vector<in_addr> gateways)
    : settings_(settings),
      cadence_(cadence),
      timetable_(timetable),
      gateways_(std::move(gateways)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      buffer_(64 * kKiB),
      events_(kEventsAtOnce) {
  CCR_CHECK(epoll_);
}

const Worker::Server& Worker::add_server(uint32_t index) {
  return servers_.emplace_back(settings_, timetable_, index);
}

// The thread that trades takes over this one's heap.
void Worker::log_on() {
  prepare_this_threads_heap();
  run_until(Traders::Phase::kReady);
}

void Worker::trade() {
  ::prctl(PR_SET_TIMERSLACK, 1);  // the default would add 50 µs to every wait
  for (Server& server : servers_) server.traders.start();
  const Time began = Clock::now();
  waited_ = {};
  run_until(Traders::Phase::kFinished);
  const Time ended = Clock::now();
  busy_share_ = to_seconds(ended - began - waited_) / std::max(to_seconds(ended - timetable_.begin()), 1e-3);
}

void Worker::run_until(Traders::Phase goal) {
  for (Time next_tick;;) {
    const bool ticking = Clock::now() >= next_tick;
    if (ticking) next_tick = Clock::now() + kTickInterval;
    Time due = next_tick;
    bool done = true;
    for (uint32_t index = 0; index < servers_.size(); ++index) {
      Server& server = servers_[index];
      if (server.error.empty()) note(server, serve(index, Clock::now(), ticking));
      if (!server.error.empty()) continue;
      due = std::min(due, server.traders.next_due());
      done = done && server.traders.phase() == goal;
    }
    if (done) return;
    read_all(wait(due));
  }
}

Result<> Worker::serve(uint32_t index, Time now, bool ticking) {
  Server& server = servers_[index];
  if (ticking) {
    CCR_TRY(server.traders.tick(now));
    for (uint32_t session = 0; session < server.connections.size(); ++session) {
      if (settings_.reconnect && is_unanswered(server.connections[session].socket)) {
        CCR_TRY(drop(server, session, ETIMEDOUT));
      }
      if (server.connections[session].wanted) CCR_TRY(open(index, session, now));
    }
  }
  CCR_TRY(server.traders.advance(now));
  if (server.traders.unflushed().empty()) return {};
  for (const uint32_t session : server.traders.unflushed()) CCR_TRY(write(server, session));
  server.traders.flushed(Clock::now());
  return {};
}

// While requests are close together, the thread spins or sleeps on a timer. Either way it does not sleep on
// its sockets, so the gateway need not wake it. The delay counts as latency.
std::span<const epoll_event> Worker::wait(Time until) {
  const Time began = Clock::now();
  const Duration left = std::max(until - began, 0ns);
  std::span<const epoll_event> events;
  if (cadence_.spins() && left <= kLongestSpin) {
    const size_t most = answers_wait_ ? kEventsAtOnce : kEventsWhileSpinning;
    while ((events = poll(0ns, most)).empty() && Clock::now() < until) std::this_thread::yield();
    answers_wait_ = events.size() >= kEventsWhileSpinning;
  } else if (const Duration interval = cadence_.interval(began - timetable_.measure_from());
             left <= interval) {
    std::this_thread::sleep_until(last_poll_ + interval);
    events = poll(0ns, kEventsAtOnce);
  } else {
    events = poll(left, kEventsAtOnce);
  }
  last_poll_ = Clock::now();
  waited_ += last_poll_ - began;
  return events;
}

std::span<const epoll_event> Worker::poll(Duration timeout, size_t most) {
  const timespec limit{.tv_sec = 0, .tv_nsec = timeout.count()};
  const int count = ::epoll_pwait2(epoll_.get(), events_.data(), most, &limit, nullptr);
  CCR_CHECK(count >= 0 || errno == EINTR);
  return std::span(events_).first(std::max(count, 0));
}

std::pair<Worker::Server&, uint32_t> Worker::session_of(const epoll_event& event) {
  return {servers_[event.data.u64 >> 32], static_cast<uint32_t>(event.data.u64)};
}

// What the answers will be checked against has left the cache. Each step of the way to it is taken for all
// sessions, so that the misses overlap.
void Worker::read_all(std::span<const epoll_event> events) {
  for (const auto step : {&Traders::prefetch_session, &Traders::prefetch_requests}) {
    for (const epoll_event& event : events) {
      const auto [server, session] = session_of(event);
      (server.traders.*step)(session);
    }
  }
  for (const epoll_event& event : events) {
    const auto [server, session] = session_of(event);
    server.traders.prefetch_orders(session);
    if (server.error.empty()) note(server, read(server, session, event.events));
    if (server.error.empty()) note(server, write(server, session));
  }
}

Result<> Worker::open(uint32_t index, uint32_t session, Time now) {
  Server& server = servers_[index];
  Connection& connection = server.connections[session];
  connection.wanted = false;
  connection.socket = Fd(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!connection.socket) return fail_errno("open a socket");
  CCR_TRY(set_tcp_option(connection.socket, TCP_NODELAY, 1));
  server.traders.connected(session, now);

  const int fd = connection.socket.get();
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(server.port), .sin_addr = gateways_[connection.gateway]};
  if (::connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return drop(server, session, errno);
  }
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                    .data = {.u64 = uint64_t{index} << 32 | session}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) return fail_errno("watch a socket");
  return {};
}

Result<> Worker::read(Server& server, uint32_t session, uint32_t events) {
  const Fd& socket = server.connections[session].socket;
  const bool ending = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  while (socket) {
    const ssize_t size = ::recv(socket.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && errno == EAGAIN) break;
    if (size <= 0) return drop(server, session, size < 0 ? errno : 0);
    CCR_TRY(server.traders.receive(session, {buffer_.data(), static_cast<size_t>(size)}, Clock::now()));
    if (static_cast<size_t>(size) < buffer_.size() && !ending) break;
  }
  return {};
}

Result<> Worker::write(Server& server, uint32_t session) {
  const Fd& socket = server.connections[session].socket;
  std::string& output = server.traders.output(session);
  if (!socket || output.empty()) return {};
  const ssize_t size = ::send(socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN ? Result<>() : drop(server, session, errno);
  output.erase(0, size);
  return {};
}

Result<> Worker::drop(Server& server, uint32_t session, int code) {
  Connection& connection = server.connections[session];
  connection.socket = {};
  const Result<bool> again = server.traders.disconnected(session);
  if (!again) {
    return fail("{} to {}: {}", again.error().message, settings_.gateways[connection.gateway],
                code == 0 ? "closed by the other side" : std::generic_category().message(code));
  }
  connection.wanted = *again;
  if (!settings_.has_own_addresses) connection.gateway = (connection.gateway + 1) % gateways_.size();
  return {};
}

void Worker::note(Server& server, const Result<>& result) {
  if (result) return;
  server.error = result.error().message;
  server.connections.clear();
  timetable_.end_by(Clock::now());
}

}  // namespace ccr::load
