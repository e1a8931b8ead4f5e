// Seeded runs of calls on descriptors of every kind, with signals between them. None of them waits.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <csignal>
#include <random>
#include <vector>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

constexpr size_t kMostOpen = 6;

volatile sig_atomic_t handled;

class Run {
 public:
  explicit Run(unsigned seed) : random_(seed) {}
  ~Run() {
    for (const int fd : open_) close(fd);
    close(poller_);
    unlink("file");
  }

  void step() {
    if (open_.size() < 2 || (open_.size() < kMostOpen && below(8) == 0)) return open_more();
    const size_t place = below(open_.size());
    note(std::to_string(place));
    const size_t choice = below(20);
    if (choice < 10) transfer(open_[place]);
    if (choice >= 10 && choice < 16) inspect(open_[place]);
    if (choice >= 16 && choice < 19) play_with_signals(open_[place]);
    if (choice < 19) return;
    close(open_[place]);
    open_.erase(open_.begin() + static_cast<long>(place));
  }

 private:
  int below(size_t end) { return static_cast<int>(random_() % end); }

  void open_more() {
    int ends[2] = {-1, -1};
    const int kind = below(6), access = below(3);
    if (kind == 0) pipe2(ends, O_NONBLOCK);
    if (kind == 1 || kind == 2) socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
    if (kind == 3) ends[0] = eventfd(access, EFD_NONBLOCK | below(2) * EFD_SEMAPHORE);
    if (kind == 4) ends[0] = open("file", O_CREAT | access | below(2) * O_APPEND, 0600);
    if (kind == 5 && !open_.empty()) ends[0] = dup(open_.back());
    note("kind " + std::to_string(kind));
    for (const int fd : ends) {
      if (fd >= 0) open_.push_back(fd);
    }
  }

  void transfer(int fd) {
    char bytes[32] = {};
    const uint64_t number = random_() % 200;
    const size_t size = below(4) * sizeof number, first = below(9);
    note("sizes " + std::to_string(size) + " " + std::to_string(first));
    const iovec parts[] = {{bytes, first}, {bytes + first, 8}};
    const int choice = below(9), flags = below(2) * MSG_PEEK;
    if (choice < 2) SHOW(write(fd, &number, sizeof number));
    if (choice == 2) SHOW(send(fd, &number, first, below(2) * MSG_NOSIGNAL));
    if (choice == 3) SHOW(read(fd, bytes, size + 1));
    if (choice == 4) SHOW(recv(fd, bytes, size, flags));
    if (choice == 5) SHOW(readv(fd, parts, 2));
    if (choice == 6) SHOW(pwrite(fd, &number, sizeof number, below(5000)));
    if (choice == 7) SHOW(ftruncate(fd, below(100)));
    if (choice == 8 && first < 3) SHOW(shutdown(fd, first));
    note("#" + std::to_string(std::hash<std::string_view>()({bytes, sizeof bytes}) % 1000));
  }

  void inspect(int fd) {
    int value = 0;
    socklen_t size = sizeof value;
    const uint32_t modes[] = {0, EPOLLONESHOT, EPOLLOUT | EPOLLONESHOT};
    epoll_event events[2 * kMostOpen] = {{EPOLLIN | EPOLLRDHUP | modes[below(3)]}};
    const int choice = below(5);
    if (choice == 0) SHOW(events_of(fd));
    if (choice == 1) SHOW(getsockopt(fd, SOL_SOCKET, SO_ERROR, &value, &size));
    if (choice == 2) SHOW(fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_NONBLOCK));
    if (choice == 3) SHOW(epoll_ctl(poller_, EPOLL_CTL_ADD + below(3), fd, events));
    for (int left = choice == 4 ? epoll_wait(poller_, events, std::size(events), 0) : 0; left-- > 0;)
      value += static_cast<int>(events[left].events);
    SHOW(value);
  }

  void play_with_signals(int fd) {
    const int number = std::array{SIGUSR1, SIGPIPE, SIGRTMIN}[below(3)], choice = below(5);
    sigset_t set{};
    sigaddset(&set, number);
    pollfd entry{fd, POLLIN};
    const timespec at_once{};
    if (choice == 0) SHOW(raise(number));
    if (choice == 1) SHOW(sigprocmask(below(3), &set, nullptr));
    if (choice == 2) SHOW(ppoll(&entry, 1, &at_once, &set));
    if (choice == 3) SHOW(sigtimedwait(&set, nullptr, &at_once));
    if (choice == 4 && sigpending(&set) == 0) SHOW(sigismember(&set, number));
    SHOW(handled);
  }

  std::mt19937 random_;
  std::vector<int> open_;
  const int poller_ = epoll_create1(0);
};

CASE(random_calls) {
  for (const int number : {SIGUSR1, SIGPIPE, SIGRTMIN})
    std::signal(number, [](int signal) { handled = handled + signal; });
  for (unsigned seed = 1; seed <= 100; ++seed) {
    Run run(seed);
    for (int step = 0; step < 400; ++step) {
      run.step();
      if (step == 200 && seed % 40 == 0) linger();
    }
  }
}

// Through a file, a private mapping that is only read, and one that is written too.
CASE(random_views) {
  constexpr size_t kSize = 16 << 12;
  std::mt19937 random(1);
  const int file = open("file", O_CREAT | O_RDWR, 0600);
  ftruncate(file, kSize);
  const auto map = [=](int protection) {
    return static_cast<char*>(mmap(nullptr, kSize, protection, MAP_PRIVATE, file, 0));
  };
  char *const seen = map(PROT_READ), *const changed = map(PROT_READ | PROT_WRITE);
  for (int step = 1; step < 120; ++step) {
    const size_t choice = random() % 10, offset = random() % kSize;
    const std::string bytes(std::min<size_t>(random() % 6000, kSize - offset), static_cast<char>(step));
    if (choice < 8) pwrite(file, bytes.data(), bytes.size(), static_cast<long>(offset));
    if (choice == 8 && ftruncate(file, static_cast<long>(offset)) == 0) ftruncate(file, kSize);
    if (choice == 9 && step > 100) changed[offset % 4096] = -1;
    if (step == 60) linger();
    for (const char* view : {seen, changed}) SHOW(std::hash<std::string_view>()({view, kSize}) / 2);
  }
}

}  // namespace
}  // namespace cases
