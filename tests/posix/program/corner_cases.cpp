// Calls that once differed from Linux with no word.
#include <arpa/inet.h>
#include <netdb.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <csignal>
#include <future>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

sockaddr* any(sockaddr_in& address) { return reinterpret_cast<sockaddr*>(&address); }

sockaddr_in own_address(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket, any(address), &size);
  return address;
}

// With no wait, and no look at a clock.
void let_time_pass() {
  for (int step = 0; step < 200'000; ++step) asm volatile("" : "+r"(step));
}

CASE(names_of_other_threads) {
  std::promise<void> end;
  std::thread other([&] { end.get_future().wait(); });
  char name[16] = {};
  SHOW(pthread_setname_np(other.native_handle(), "a longer name"));
  SHOW(pthread_setname_np(other.native_handle(), "engine"));
  linger();
  SHOW(pthread_getname_np(other.native_handle(), name, sizeof name));
  note(name);
  end.set_value();
  other.join();
  SHOW(open("/proc/self/task/1/comm", O_RDONLY));
}

CASE(timers_that_are_due) {
  const int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), epoll = epoll_create1(0);
  epoll_event event{EPOLLIN};
  epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &event);
  const itimerspec soon{{}, {0, 1}};
  for (const int flags : {0, +TFD_TIMER_ABSTIME}) {
    const auto set = [&] { timerfd_settime(timer, flags, &soon, nullptr), let_time_pass(); };
    set();
    SHOW(events_of(timer));
    set();
    SHOW(epoll_wait(epoll, &event, 1, 0));
    set();
    SHOW(take(timer).size());
  }
  sigevent silent{.sigev_notify = SIGEV_NONE};
  timer_t other = nullptr;
  timer_create(CLOCK_MONOTONIC, &silent, &other);
  timer_settime(other, 0, &soon, nullptr);
  let_time_pass();
  itimerspec left{};
  timer_gettime(other, &left);
  SHOW(left.it_value.tv_nsec);
}

CASE(ports_of_udp_sockets) {
  sockaddr_in loopback{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  const int bound = socket(AF_INET, SOCK_DGRAM, 0), connected = socket(AF_INET, SOCK_DGRAM, 0);
  SHOW(own_address(bound).sin_port);
  SHOW(bind(bound, any(loopback), sizeof loopback));
  sockaddr_in given = own_address(bound);
  SHOW(given.sin_port != 0);
  SHOW(bind(bound, any(loopback), sizeof loopback));
  SHOW(connect(connected, any(given), sizeof given));
  SHOW(own_address(connected).sin_port != 0);
}

CASE(names_of_services) {
  const addrinfo wish{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  for (const char* service : {"http", "https", "postgresql", "no-such-service"}) {
    addrinfo* found = nullptr;
    if (SHOW(getaddrinfo("127.0.0.1", service, &wish, &found)) == 0)
      SHOW(ntohs(reinterpret_cast<sockaddr_in*>(found->ai_addr)->sin_port));
  }
}

}  // namespace
}  // namespace cases
