// An order server as one would write it for Linux: it knows nothing of ccr. docs/unchanged-servers.md runs
// it.
//
// A client sends lines such as "BUY 100 7". A reader thread queues them, and an engine that spins numbers
// each, appends it to the journal, publishes it, and answers "OK" and the journal's line. It reads its limit
// again at SIGHUP, and saves its last number at SIGTERM.
#include <arpa/inet.h>
#include <fcntl.h>
#include <immintrin.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <fstream>
#include <map>
#include <string>
#include <thread>
#include <utility>

namespace {

constexpr uint16_t kPort = 7000, kAdminPort = 7001;

struct Task {
  enum class Kind { kOrder, kCount, kClose, kReload, kEnd } kind;
  int client;
  char line[48];
};

class Queue {
 public:
  void push(const Task& task) {
    while (written_ - read_ == tasks_.size()) _mm_pause();
    tasks_[written_ % tasks_.size()] = task;
    ++written_;
  }

  Task pop() {
    while (read_ == written_) _mm_pause();
    const Task task = tasks_[read_ % tasks_.size()];
    ++read_;
    return task;
  }

 private:
  std::array<Task, 4096> tasks_{};
  std::atomic<size_t> written_ = 0, read_ = 0;
} queue;

long require(long result, const char* step) {
  if (result >= 0) return result;
  std::perror(step);
  std::exit(1);
}

long read_number(const char* path) {
  long number = 0;
  std::ifstream(path) >> number;
  return number;
}

// To FEED, which is IP:PORT, if that is set.
int open_feed() {
  const char* const feed = std::getenv("FEED");
  if (feed == nullptr) return -1;
  char host[16] = {};
  uint16_t port = 0;
  sockaddr_in address{AF_INET};
  const bool is_valid =
      std::sscanf(feed, "%15[^:]:%hu", host, &port) == 2 && inet_aton(host, &address.sin_addr) != 0;
  errno = EINVAL;
  require(is_valid ? 0 : -1, "FEED");
  address.sin_port = htons(port);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  require(connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof address), "FEED");
  return fd;
}

class Engine {
 public:
  [[noreturn]] void run() {
    cpu_set_t cores{};
    CPU_SET(2, &cores);
    sched_setaffinity(0, sizeof cores, &cores);
    for (;;) handle(queue.pop());
  }

 private:
  void handle(const Task& task) {
    if (task.kind == Task::Kind::kOrder) answer(task.client, take_order(task.line));
    if (task.kind == Task::Kind::kCount) answer(task.client, std::to_string(last_id_) + "\n");
    if (task.kind == Task::Kind::kClose) close(task.client);
    if (task.kind == Task::Kind::kReload)
      std::printf("the limit is %ld\n", limit_ = read_number("/etc/desk/limit"));
    if (task.kind == Task::Kind::kEnd) std::exit(std::ofstream("last_id") << last_id_ << std::flush ? 0 : 1);
  }

  std::string take_order(const char* line) {
    char side[5] = {}, entry[96];
    long quantity = 0, price = 0;
    if (std::sscanf(line, "%4s %9ld %9ld", side, &quantity, &price) != 3) return "NO malformed\n";
    if (quantity > limit_) return "NO over the limit\n";
    const int size = std::snprintf(entry, sizeof entry, "%ld %s %s %ld %ld\n", last_id_ + 1, local_time(),
                                   side, quantity, price);
    require(write(journal_, entry, size) == size ? 0 : -1, "journal");
    ++last_id_;
    if (feed_ >= 0) send(feed_, entry, size, 0);
    return std::string("OK ") + entry;
  }

  const char* local_time() {
    if (const time_t now = time(nullptr); std::exchange(second_, now) != now)
      strftime(time_text_, sizeof time_text_, "%FT%T%z", localtime(&now));
    return time_text_;
  }

  // No client may hold up the engine.
  static void answer(int client, const std::string& text) {
    if (send(client, text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL) != static_cast<long>(text.size()))
      shutdown(client, SHUT_RDWR);
  }

  const int journal_ = require(open("journal", O_WRONLY | O_CREAT | O_APPEND, 0644), "journal");
  const int feed_ = open_feed();
  long last_id_ = read_number("last_id");
  long limit_ = read_number("/etc/desk/limit");
  time_t second_ = 0;
  char time_text_[32] = {};
};

class Reader {
 public:
  [[noreturn]] void run() {
    for (std::array<epoll_event, 64> events{};;) {
      const int count = epoll_wait(poller_, events.data(), events.size(), -1);
      for (int index = 0; index < count; ++index) handle(events[index].data.fd);
    }
  }

 private:
  struct Client {
    Task::Kind kind;
    std::string unread;
  };

  int watch(int fd) const {
    epoll_event wish{EPOLLIN, {.fd = fd}};
    epoll_ctl(poller_, EPOLL_CTL_ADD, fd, &wish);
    return fd;
  }

  int listen_on(uint16_t port) const {
    const sockaddr_in address{AF_INET, htons(port)};
    const int fd = socket(AF_INET, SOCK_STREAM, 0);
    require(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    require(listen(fd, SOMAXCONN), "listen");
    return watch(fd);
  }

  int take_signals() const {
    sigset_t set{};
    for (const int number : {SIGHUP, SIGTERM}) sigaddset(&set, number);
    sigprocmask(SIG_BLOCK, &set, nullptr);
    return watch(signalfd(-1, &set, 0));
  }

  void handle(int fd) {
    if (fd == orders_ || fd == admin_) {
      if (const int client = accept(fd, nullptr, nullptr); client >= 0)
        clients_[watch(client)] = {fd == admin_ ? Task::Kind::kCount : Task::Kind::kOrder, ""};
    } else if (signalfd_siginfo info{}; fd == signals_) {
      require(read(fd, &info, sizeof info), "signal");
      queue.push({info.ssi_signo == SIGHUP ? Task::Kind::kReload : Task::Kind::kEnd, -1, ""});
    } else if (!read_lines(fd, clients_[fd])) {
      epoll_ctl(poller_, EPOLL_CTL_DEL, fd, nullptr);
      clients_.erase(fd);
      queue.push({Task::Kind::kClose, fd, ""});
    }
  }

  static bool read_lines(int fd, Client& client) {
    char bytes[4096];
    const long size = read(fd, bytes, sizeof bytes);
    if (size <= 0) return false;
    std::string& unread = client.unread.append(bytes, size);
    size_t start = 0;
    for (size_t end = 0; (end = unread.find('\n', start)) != std::string::npos; start = end + 1) {
      Task task{client.kind, fd, ""};
      if (end - start < sizeof task.line) unread.copy(task.line, end - start, start);
      queue.push(task);
    }
    return unread.erase(0, start).size() < sizeof bytes;
  }

  const int poller_ = epoll_create1(0);
  const int signals_ = take_signals();
  const int orders_ = listen_on(kPort);
  const int admin_ = listen_on(kAdminPort);  // answers each line with the number of orders
  std::map<int, Client> clients_;
};

}  // namespace

int main() {
  if (mlockall(MCL_CURRENT) != 0) std::perror("mlockall");
  Reader reader;
  Engine engine;
  std::thread(&Engine::run, &engine).detach();
  reader.run();
}
