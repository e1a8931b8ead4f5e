// Cases of a guest's flow control, its dials and its end. They never run natively.
#include <netdb.h>
#include <poll.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

// Until the input ends, which it then passes on. Returns how much came.
long pump(int from, int to) {
  char bytes[5000];
  long total = 0;
  for (long size = 0; (size = read(from, bytes, sizeof bytes)) > 0; total += size) {
    if (to >= 0 && write(to, bytes, size) != size) break;
  }
  shutdown(to, SHUT_WR);
  return total;
}

CASE(late_reply) {
  const long total = pump(client(), -1);
  usleep(20'000);
  note(std::to_string(total) + " bytes");
}

long heard_after_shutdown;

CASE(shut_first) {
  shutdown(client(), SHUT_WR);
  heard_after_shutdown = pump(client(), -1);
}
CASE(heard_after_shutdown) { SHOW(heard_after_shutdown); }

long flooded;

// As many bytes as the next line says.
CASE(flood) {
  const std::string bytes(std::stol(hear()), 'x');
  flooded = write(client(), bytes.data(), bytes.size());
}
CASE(flooded) { SHOW(flooded); }

CASE(fill_without_waiting) {
  const std::string bytes(1 << 20, 'x');
  long total = 0;
  for (long size = 0; (size = send(client(), bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;) total += size;
  note(std::to_string(total) + " then " + strerrorname_np(errno) + ", " +
       std::to_string(events_of(client())));
}

// To the host and the port on the next two lines.
int dial(int fd) {
  const std::string host = hear(), port = hear();
  const addrinfo wish{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), port.c_str(), &wish, &found) != 0) return errno = ENOENT, -1;
  const int result = connect(fd, found->ai_addr, found->ai_addrlen);
  freeaddrinfo(found);
  return result;
}

CASE(proxy) {
  const int upstream = socket(AF_INET, SOCK_STREAM, 0);
  if (SHOW(dial(upstream)) == 0) {
    const std::jthread back(pump, upstream, client());
    pump(client(), upstream);
  }
  close(upstream);
}

CASE(dial_on_sigterm) {
  static sockaddr_in peer{AF_INET, htons(std::stoi(hear())), {htonl(INADDR_LOOPBACK)}};
  std::signal(SIGTERM, [](int) {
    const int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    _exit(connect(fd, reinterpret_cast<sockaddr*>(&peer), sizeof peer) + 1);
  });
}

CASE(dial_or_exit) {
  if (dial(socket(AF_INET, SOCK_STREAM, 0)) != 0) std::exit(1);
}

CASE(dial_without_waiting) {
  const int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  const auto is_connected = [&] { return getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0; };
  std::string text = strerrorname_np(dial(fd) == -1 ? errno : EINVAL);
  text += " " + std::to_string(events_of(fd)) + " " + take(fd) + (is_connected() ? " early" : "");
  pollfd entry{fd, POLLOUT};
  poll(&entry, 1, -1);
  int error = 0;
  getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &(size = sizeof error));
  note(text + ", then " + (is_connected() && error == 0 ? "connected" : strerrorname_np(error)));
  close(fd);
}

CASE(reset) {
  const ::linger at_once{1, 0};
  setsockopt(client(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  write(client(), "a part", 6);
  dup2(open("/dev/null", O_RDWR), client());
}

// As a proxy does while its other side takes nothing.
int events_without_reading;

CASE(watch_without_reading) {
  pollfd entry{client(), 0};
  poll(&entry, 1, -1);
  events_without_reading = entry.revents;
  pump(client(), -1);
}
CASE(events_without_reading) { SHOW(events_without_reading); }

CASE(exit) {
  std::atexit([] { std::ofstream("farewell") << "written at exit"; });
  write(client(), "bye\n", 4);
  std::exit(0);
}

CASE(exit_with_3) {
  std::atexit([] { pause(); });
  std::exit(3);
}

CASE(exit_at_once_with_3) { _exit(3); }
CASE(raise_sigalrm) { std::raise(SIGALRM); }

CASE(fail_on_sigterm) {
  std::signal(SIGTERM, [](int) { std::exit(143); });
}

CASE(decline_sigterm) {
  std::signal(SIGTERM, [](int) {});
}

CASE(fail_on_sighup) {
  std::signal(SIGHUP, [](int) { std::exit(1); });
}

// From now on SIGTERM has it save the next line, and exit.
CASE(save_on_sigterm) {
  static std::string memory;
  memory = hear();
  std::signal(SIGTERM, [](int) {
    mkdir("data", 0700);
    std::ofstream("data/saved") << memory;
    link("data/saved", "linked");
    symlink("data", "shortcut");
    pwrite(creat("sparse", 0400), "end", 3, 1L << 32);
    _exit(0);
  });
}

CASE(saved_files) {
  struct stat saved{}, sparse{};
  stat("linked", &saved);
  stat("sparse", &sparse);
  const int fd = open("sparse", O_RDONLY);
  lseek(fd, -3, SEEK_END);
  note(take(open("shortcut/saved", O_RDONLY)) + " " + std::to_string(saved.st_nlink) + " " + take(fd) + " " +
       std::to_string(sparse.st_size) + " " + std::to_string(sparse.st_mode & ALLPERMS));
}

CASE(ignore_sigterm) { std::signal(SIGTERM, SIG_IGN); }

CASE(crash_later) {
  std::ofstream("kept") << "before the crash";
  std::signal(SIGALRM, [](int) { std::abort(); });  // in the first thread, which serves no client
  alarm(1);
}

}  // namespace
}  // namespace cases
