// One thread's share of the servers: it moves bytes between their Traders and their sockets.
// One thread at a time calls it.
#pragma once

#include <netinet/in.h>
#include <sys/epoll.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "base/fd.h"
#include "bench/load/cadence.h"
#include "bench/load/traders.h"

namespace ccr::load {

class Worker {
 public:
  struct Connection {
    Fd socket;
    size_t gateway = 0;
    bool wanted = true;  // the next tick opens it
  };

  struct Server {
    Server(const Settings& settings, const Timetable& timetable, uint32_t index);

    uint16_t port;
    Traders traders;
    std::vector<Connection> connections;  // by session
    std::string error;                    // the first; it ends the whole run
  };

  // The settings, the cadence and the timetable outlive this.
  Worker(const Settings& settings, const Cadence& cadence, Timetable& timetable,
         std::vector<in_addr> gateways);

  const Server& add_server(uint32_t index);
  void log_on();
  // Once every worker has logged on, and the timetable has started.
  void trade();

  double busy_share() const { return busy_share_; }  // of the time that it traded, what it did not wait

 private:
  void run_until(Traders::Phase goal);
  Result<> serve(uint32_t index, Time now, bool ticking);
  std::span<const epoll_event> wait(Time until);
  std::span<const epoll_event> poll(Duration timeout, size_t most);
  std::pair<Server&, uint32_t> session_of(const epoll_event& event);
  void read_all(std::span<const epoll_event> events);
  Result<> open(uint32_t index, uint32_t session, Time now);
  Result<> read(Server& server, uint32_t session, uint32_t events);
  Result<> write(Server& server, uint32_t session);
  Result<> drop(Server& server, uint32_t session, int code);
  void note(Server& server, const Result<>& result);

  const Settings& settings_;
  const Cadence& cadence_;
  Timetable& timetable_;
  std::vector<in_addr> gateways_;
  Fd epoll_;
  std::deque<Server> servers_;
  std::vector<char> buffer_;
  std::vector<epoll_event> events_;
  bool answers_wait_ = false;  // more than a spinning turn takes, so the next takes them all
  Time last_poll_;
  Duration waited_{};
  double busy_share_ = 0;
};

}  // namespace ccr::load
