// Programs for a restart, which come to the file "journal" only after something else. Their load then fails.
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <chrono>
#include <semaphore>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

using namespace std::chrono_literals;

void fail_to_load() {
  take(open("journal", O_RDONLY));
  _exit(3);
}

void listen_beside(void (*engine)()) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  listen(listener, 1);
  std::thread(engine).detach();
  accept(listener, nullptr, nullptr);
}

CASE(load_in_another_thread) {
  listen_beside([] {
    for (uint64_t step = 0; step < 200'000'000; ++step) asm volatile("" : "+r"(step));
    fail_to_load();
  });
}

CASE(load_after_a_sleep) {
  std::this_thread::sleep_for(200ms);
  fail_to_load();
}

CASE(load_after_a_timed_wait) {
  listen_beside([] {
    if (!std::binary_semaphore(0).try_acquire_for(200ms)) fail_to_load();
  });
}

void read_and_watch_the_clock(std::chrono::milliseconds length) {
  take(open("journal", O_RDONLY));
  for (const auto end = std::chrono::steady_clock::now() + length; std::chrono::steady_clock::now() < end;) {
  }
}

CASE(replay_by_the_clock) {
  listen_beside([] {
    read_and_watch_the_clock(1500ms);
    fail_to_load();
  });
}

CASE(replay_between_naps) {
  listen_beside([] {
    take(open("journal", O_RDONLY));
    for (int batch = 0; batch < 60; ++batch) {
      std::this_thread::sleep_for(20ms);
      SHOW(mmap(nullptr, 1 << 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    }
    fail_to_load();
  });
}

CASE(replay_for_good) {
  listen_beside([] {
    take(open("journal", O_RDONLY));
    for (uint64_t step = 0;; step = step * 5 + 1) asm volatile("" : "+r"(step));
  });
}

CASE(load_after_a_long_sleep) {
  listen_beside([] {
    std::this_thread::sleep_for(1h);
    fail_to_load();
  });
}

CASE(load_after_many_refusals) {
  execl("/loader", "loader", nullptr);
  for (uint16_t port = 100; port < 400; ++port) {
    const sockaddr_in unlisted{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const int fd = socket(AF_INET, SOCK_STREAM, 0);
    SHOW(connect(fd, reinterpret_cast<const sockaddr*>(&unlisted), sizeof unlisted));
    close(fd);
  }
  listen_beside([] {});
}

// This one and give_a_peer_a_second do start.
CASE(log_for_good) {
  listen_beside([] {
    const int journal = open("journal", O_RDONLY), log = open("log", O_WRONLY | O_CREAT, 0600);
    for (std::string line(4096, '.');; std::this_thread::sleep_for(20ms)) {
      pread(journal, line.data(), 1, 0);
      write(log, line.data(), line.size());
    }
  });
}

bool does_a_peer_answer_in_a_second() {
  const sockaddr_in address{AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
  pollfd peer{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), POLLIN};
  SHOW(connect(peer.fd, reinterpret_cast<const sockaddr*>(&address), sizeof address));
  return poll(&peer, 1, 1000) != 0;
}

CASE(give_a_peer_a_second) {
  if (!does_a_peer_answer_in_a_second()) _exit(3);
  pause();
}

CASE(hold_a_dial) {
  std::thread(does_a_peer_answer_in_a_second).detach();
  listen_beside([] { read_and_watch_the_clock(1500ms); });
}

void dial_and_fail_to_load() {
  const sockaddr_in peer{AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), reinterpret_cast<const sockaddr*>(&peer), sizeof peer));
  fail_to_load();
}

CASE(load_after_a_dial) { dial_and_fail_to_load(); }

CASE(replay_after_a_dial) {
  take(open("journal", O_RDONLY));
  dial_and_fail_to_load();
}

CASE(listen_and_replay_after_a_dial) {
  listen(socket(AF_INET, SOCK_STREAM, 0), 1);
  run_replay_after_a_dial();
}

}  // namespace
}  // namespace cases
