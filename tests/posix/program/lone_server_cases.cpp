// A server with one thread, which writes a long report before it aborts, as Redis does. Its name is the
// program's argument. It saves its values on SIGTERM, and like Mosquitto ends even if that fails.
#include <arpa/inet.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <semaphore>
#include <shared_mutex>
#include <thread>
#include <utility>
#include <vector>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

using namespace std::chrono_literals;

constexpr size_t kValueSize = 1 << 20;

volatile sig_atomic_t last_signal;
size_t values;
std::string job;  // which begins after its next sleep

void compute(std::chrono::milliseconds length) {
  for (const auto end = std::chrono::steady_clock::now() + length; std::chrono::steady_clock::now() < end;)
    continue;
}

[[noreturn]] void report_and_abort() {
  compute(50ms);
  std::thread(compute, 50ms).join();
  std::abort();
}

int listen_on(uint32_t host, uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(host)}};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) std::abort();
  listen(listener, SOMAXCONN);
  return listener;
}

void add_value() {
  if (mmap(nullptr, kValueSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED)
    report_and_abort();
  ++values;
}

[[noreturn]] void save_and_end(const std::vector<pollfd>& files) {
  static const std::string page(4096, 'v');
  usleep(1000);
  std::ofstream dump("new");
  for (size_t done = 0; done < values * kValueSize; done += page.size()) dump << page;
  dump.flush() ? rename("new", "dump") : unlink("new");
  const std::string farewell = std::string(access("chatty", F_OK) == 0 ? 6 * kValueSize : 0, '.') + "bye\n";
  for (size_t index = 1; index < files.size(); ++index)
    write(files[index].fd, farewell.data(), farewell.size());
  std::exit(access("fail", F_OK) == 0 ? 1 : 0);
}

void wait_for_a_sleeper() {
  static std::mutex book;
  static std::atomic<bool> is_locked;
  std::thread([] {
    const std::lock_guard lock(book);
    is_locked = true;
    std::ignore = std::binary_semaphore(0).try_acquire_for(1s);
  }).detach();
  while (!is_locked) continue;
  const std::lock_guard lock(book);
}

std::string answer(const std::string& line) {
  const std::string verb = line.substr(0, line.find(' ')), rest = line.substr(line.find(' ') + 1);
  if (verb == "bad") report_and_abort();
  if (verb == "drowsy" && usleep(50'000) == 0) std::abort();
  while (verb == "quit_when_full") {
    if (void* volatile value = malloc(kValueSize); value == nullptr) std::exit(0);
  }
  for (static std::mutex book; verb == "deadlock";) book.lock();
  if (verb == "wait_for_a_sleeper") wait_for_a_sleeper();
  if (verb == "put") add_value();
  if (verb == "later") job = rest;
  if (verb == "write") std::ofstream(rest) << "own";
  if (verb == "remove") unlink(rest.c_str());
  if (verb == "read") return access(rest.c_str(), F_OK) == 0 ? take(open(rest.c_str(), O_RDONLY)) : "ENOENT";
  if (verb == "pid") return std::to_string(getpid());
  while (verb == "spin" && last_signal != SIGUSR1) continue;
  return std::to_string(values);
}

CASE(lone_server) {
  for (const int signal : {SIGTERM, SIGUSR1}) std::signal(signal, [](int number) { last_signal = number; });
  std::vector<pollfd> files{{listen_on(INADDR_ANY, 7000), POLLIN}};
  compute(50ms);
  if (access("unreadable", F_OK) == 0) std::exit(1);
  if (access("greedy", F_OK) == 0)
    std::ignore = mmap(nullptr, 100 * kValueSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  while (access("dump", F_OK) == 0 && values * kValueSize < std::filesystem::file_size("dump")) add_value();
  for (;;) {
    if (last_signal == SIGTERM) save_and_end(files);
    if (!job.empty()) {
      usleep(50'000);
      write(files[1].fd, "busy\n", 5);
      answer(std::exchange(job, {}));
    }
    if (poll(files.data(), files.size(), -1) < 0) continue;
    for (size_t index = 1; index < files.size(); ++index) {
      if (files[index].revents == 0) continue;
      std::string line;
      for (char letter = 0; read(files[index].fd, &letter, 1) == 1 && letter != '\n';) {
        if (letter != '\r') line += letter;
      }
      line.empty() ? close(std::exchange(files[index].fd, -1))
                   : dprintf(files[index].fd, "%s\n", answer(line).c_str());
    }
    if (files[0].revents != 0) files.push_back({accept(files[0].fd, nullptr, nullptr), POLLIN});
  }
}

// Its file takes over half of a --memory of 64 MiB.
CASE(lone_server_with_a_mapping) {
  constexpr size_t kSize = 40 * kValueSize;
  const int file = open("mapped", O_CREAT | O_RDWR, 0600);
  ftruncate(file, kSize);
  auto* const bytes = static_cast<char*>(mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  std::memset(bytes, std::max(bytes[kSize - 1], '0') + 1, kSize);
  run_lone_server();
}

// Its poll always finds something, so it never waits.
CASE(restless_server) {
  std::vector<pollfd> files{{listen_on(INADDR_ANY, 7000), POLLIN}, {STDERR_FILENO, POLLOUT}};
  for (char letter = 0; poll(files.data(), files.size(), -1) > 0;) {
    if (files[0].revents != 0) files.push_back({accept(files[0].fd, nullptr, nullptr), POLLIN});
    if (files.back().revents == POLLIN) write(files.back().fd, &letter, read(files.back().fd, &letter, 1));
  }
}

CASE(admin_port_first) {
  for (const int listener = listen_on(INADDR_LOOPBACK, 7001);;)
    write(accept(listener, nullptr, nullptr), "admin", 5);
}

// It opens its own port only for the first administrator.
CASE(public_admin_port_first) {
  const int administrator = accept(listen_on(INADDR_ANY, 7001), nullptr, nullptr);
  const int listener = listen_on(INADDR_ANY, 7000);
  for (dprintf(administrator, "7001");;) dprintf(accept(listener, nullptr, nullptr), "7000");
}

// The rest are for the server with a thread for each client.
CASE(report_and_abort) { report_and_abort(); }
CASE(spin) { answer("spin"); }

// It says what came of a wait of 300 ms for its client, which begins once another has asked it to compute.
std::binary_semaphore computing(0);

CASE(wait_beside_a_long_request) {
  write(client(), "ready", 5);
  computing.acquire();
  pollfd input{client(), POLLIN};
  note(poll(&input, 1, 300) == 1 ? hear() : "timed out");
}

CASE(compute_for_long) {
  computing.release();
  compute(900ms);
}

std::mutex contended;

CASE(hold_a_lock_mostly) {
  std::thread([] {
    for (usleep(1000);;) {
      const std::lock_guard lock(contended);
      compute(20ms);
    }
  }).detach();
  usleep(10'000);
}

CASE(hold_a_lock_for_long) {
  const std::lock_guard lock(contended);
  write(client(), "locked", 6);
  usleep(1000);
  compute(2s);
}

std::shared_mutex shared;

CASE(keep_reading_under_a_lock) {
  const std::shared_lock lock(shared);
  write(client(), "locked", 6);
  usleep(1000);
  compute(1s);
}

CASE(abort_as_a_writer) {
  shared.lock();
  std::abort();
}

// It saves only once it has heard another line, and so long after the signal was committed.
CASE(save_late_on_a_full_disk) {
  const int log = creat("log", 0600);
  for (const std::string line(kValueSize, 'l'); write(log, line.data(), line.size()) > 0;) continue;
  std::signal(SIGTERM, [](int) {});
  write(client(), "full", 4);
  hear();
  write(log, "ending", 6);
  ftruncate(log, 0);
  _exit(write(creat("saved", 0600), "all", 3) != 3);
}

CASE(exit_at_the_end) {
  static int watched;
  if (std::exchange(watched, watched != 0 ? watched : client()) != 0)
    return void(SHOW(write(watched, "x", 1)));
  hear();
  std::exit(1);
}

CASE(two_sites) {
  std::vector<pollfd> doors{{listen_on(INADDR_LOOPBACK, 7000), POLLIN},
                            {listen_on(0xc0000201, 7000), POLLIN},
                            {listen_on(INADDR_ANY, 7001), POLLIN}};
  while (poll(doors.data(), doors.size(), -1) > 0) {
    sockaddr_in own{}, peer{};
    socklen_t size = sizeof own;
    const int door = std::ranges::find(doors, POLLIN, &pollfd::revents)->fd;
    const int visitor = accept(door, reinterpret_cast<sockaddr*>(&peer), &size);
    getsockname(visitor, reinterpret_cast<sockaddr*>(&own), &size);
    for (const sockaddr_in& address : {own, peer}) dprintf(visitor, "%s ", inet_ntoa(address.sin_addr));
  }
}

CASE(abort_under_the_lock) {
  contended.lock();
  report_and_abort();
}

CASE(spin_under_the_lock) {
  const std::lock_guard lock(contended);
  write(client(), "locked", 6);
  for (volatile uint64_t value = 1;;) value = value * 6364136223846793005U + 1;
}

// It outlasts a turn, and then waits for good.
CASE(leave_a_thread_waiting) {
  std::thread([] {
    for (volatile long step = 0; step < 20'000'000;) step = step + 1;
    pause();
  }).detach();
}

CASE(poll_a_listener) {
  std::thread([] {
    const std::lock_guard lock(contended);
    for (pollfd listener{listen_on(INADDR_ANY, 7001), POLLIN};;) poll(&listener, 1, 10);
  }).detach();
}

CASE(pass_the_lock) { const std::lock_guard lock(contended); }

CASE(calloc_for_ever) {
  std::thread([] {
    for (usleep(1000);;) {
      char* volatile memory = static_cast<char*>(calloc(1, kValueSize));
      memory[0] = 1;
      free(memory);
    }
  }).detach();
}

// The next client gets the descriptor, while the file is still on its way to this one.
CASE(close_during_sendfile) {
  const int file = open("secret", O_CREAT | O_RDWR, 0600), own = dup(client());
  ftruncate(file, kValueSize);
  std::thread([=] { sendfile(own, file, nullptr, kValueSize); }).detach();
  while (lseek(file, 0, SEEK_CUR) == 0) usleep(1000);
  close(own);
  close(creat("closed", 0600));
  hear();
}

}  // namespace
}  // namespace cases
