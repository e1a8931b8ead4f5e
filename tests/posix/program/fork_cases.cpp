// A child of fork. The first few cases also run on Linux.
#include <dirent.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <x86intrin.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <numeric>
#include <random>
#include <span>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

struct Pipe {
  Pipe() { pipe(ends); }
  ~Pipe() { std::ranges::for_each(ends, close); }

  void post() const { write(ends[1], "x", 1); }
  void await() const { take(ends[0], 1); }

  int ends[2] = {};
};

pid_t start_child(auto work) {
  const pid_t child = fork();
  if (child == 0) _exit(work());
  if (child < 0) SHOW(child);
  return child;
}

std::string end_of(pid_t child) {
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) != child) return "no child";
  return WIFEXITED(status) ? "exit " + std::to_string(WEXITSTATUS(status)) : sigabbrev_np(WTERMSIG(status));
}

uint64_t digest(const std::vector<uint64_t>& words) {
  return std::accumulate(words.begin(), words.end(), uint64_t{0},
                         [](uint64_t sum, uint64_t word) { return sum * 1'000'003 + word; });
}

// By checked stores, by libc's, and by so many that the tracker spills, and then leaves pages open.
void scribble(std::vector<uint64_t>& words, std::mt19937_64& random, size_t stores) {
  for (size_t count = 0; count < stores; ++count) words[random() % words.size()] = random();
  for (int count = 0; count < 50; ++count) memfrob(&words[random() % (words.size() - 1000)], 5000);
}

CASE(forked_appends) {
  const int log = open("log", O_CREAT | O_RDWR | O_APPEND, 0600);
  const pid_t child = start_child([=] {
    for (int count = 0; count < 60; ++count) {
      std::string body(count % 2 == 0 ? 5000 : 200'000, 'c'), ends = "<>";
      const iovec parts[] = {{ends.data(), 1}, {body.data(), body.size()}, {&ends[1], 1}};
      writev(log, parts, 3);
    }
    return 0;
  });
  for (; waitpid(child, nullptr, WNOHANG) == 0; usleep(20)) write(log, "p", 1);
  const std::string text = take(open("log", O_RDONLY), 8 << 20);
  SHOW(std::ranges::count(text, 'c'));
  for (const char* tear : {"cp", "<p"}) SHOW(text.find(tear) != std::string::npos);
}

CASE(forked_waits) {
  note(end_of(start_child([] {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    return std::condition_variable().wait_for(lock, std::chrono::milliseconds(20), [] { return false; }) ? 1
                                                                                                         : 2;
  })));

  std::signal(SIGHUP, SIG_IGN);
  const Pipe dump;
  const std::string bytes(300'000, 'd');
  const pid_t child = start_child([&] { return write(dump.ends[1], bytes.data(), bytes.size()) / 10'000; });
  dup2(STDIN_FILENO, dump.ends[1]);
  for (; take(dump.ends[0], 30'000) != "''"; usleep(2000)) kill(child, SIGHUP);
  note(end_of(child));
}

CASE(forked_beside_idle_threads) {
  for (int count = 0; count < 20; ++count) std::thread(pause).detach();
  note(end_of(start_child([] { return 0; })));
}

CASE(forked_memory) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> kept(5 << 20), freed(2 << 20, 7);
  std::iota(kept.begin(), kept.end(), 1);
  for (const size_t stores : {100, 60'000}) {
    const Pipe ready, go;
    const int sums = open("sums", O_CREAT | O_TRUNC | O_RDWR | O_APPEND, 0600);
    scribble(kept, random, stores);
    const uint64_t expected = digest(kept) + digest(freed);
    const pid_t child = start_child([&] {
      for (int round = 0; round < 3; ++round) {
        const std::vector<uint64_t> fresh(1 << 20);
        dprintf(sums, "%d", digest(kept) + digest(freed) + digest(fresh) == expected);
        ready.post();
        go.await();
      }
      std::ranges::fill(kept, 0);
      return 0;
    });
    freed = std::vector<uint64_t>();
    for (int round = 0; round < 3; ++round) {
      scribble(kept, random, stores);
      ready.await();
      if (round == 1) linger();
      go.post();
    }
    const uint64_t own = digest(kept);
    note(end_of(child) + take(open("sums", O_RDONLY)));
    SHOW(digest(kept) == own);
  }
}

CASE(forked_then_freed) {
  std::vector<uint64_t> words(4 << 20, 7);
  const Pipe go;
  linger();
  const pid_t child =
      start_child([&] { return go.await(), std::ranges::count(words, 7) != std::ssize(words); });
  linger();
  words = std::vector<uint64_t>();
  usleep(50'000);  // in which a guest would give those pages back
  linger();
  go.post();
  note(end_of(child));
}

// What it wrote just before the fork is still in the open epoch.
CASE(forked_in_mid_epoch) {
  static volatile int number;
  for (int round = 1; round <= 12; ++round) {
    usleep(1000);
    number = round;
    const pid_t child = start_child([] { return number; });
    number = 100;
    if (round % 4 == 0) linger();
    note(end_of(child));
  }
}

CASE(forked_files) {
  const int shared = open("log", O_CREAT | O_RDWR, 0600);
  const Pipe ready, go;
  const pid_t parent = getpid(),
              child = start_child([&] {
                uint64_t secret = 0, again = 0;
                getrandom(&secret, sizeof secret, 0);
                secret += std::chrono::steady_clock::now().time_since_epoch().count();
                const iovec parts[] = {{const_cast<char*>("one "), 4}, {const_cast<char*>("two "), 4}};
                writev(shared, parts, 2);
                umask(077);
                if (mkdir("saves", 0700) + chdir("saves") != 0) return 1;
                const int file = open("temporary", O_CREAT | O_EXCL | O_RDWR, 0666);
                std::string large(300'000, 'x'), read_back(large.size(), 0);
                write(file, &secret, sizeof secret);
                ready.post();
                go.await();
                if (write(file, large.data(), large.size()) != std::ssize(large) || fsync(file) != 0)
                  return 2;
                pread(file, &again, sizeof again, 0);
                lseek(file, sizeof secret, SEEK_SET);
                read(file, read_back.data(), read_back.size());
                if (again != secret || read_back != large || rename("temporary", "dump") != 0) return 3;
                dirent** names = nullptr;
                FILE* const buffered = fdopen(shared, "w");
                fprintf(buffered, "%d %d", scandir(".", &names, nullptr, nullptr),
                        getppid() == parent && getpid() != parent);
                exit(42);
              });
  ready.await();
  write(shared, "parent ", 7);
  SHOW(waitpid(child, nullptr, WNOHANG));
  linger();
  go.post();
  note(end_of(child));
  SHOW(write(shared, ".", 1));
  note(take(open("log", O_RDONLY)));
  struct stat status{};
  SHOW(stat("saves/dump", &status));
  SHOW(status.st_size);
  SHOW(status.st_mode);
  SHOW(wait(nullptr));
}

CASE(forked_pipe) {
  int ends[2];
  pipe(ends);
  const pid_t child = start_child([&] {
    close(ends[0]);
    for (int number = 0;; ++number) write(ends[1], std::vector(1000, number).data(), 4000);
    return 0;
  });
  close(ends[1]);
  int right = 0;
  for (int number = 0, block[1000]; number < 100 && read(ends[0], block, sizeof block) == 4000; ++number) {
    right += block[0] == number && block[999] == number ? 1 : 0;
    if (number % 40 == 0) linger();
  }
  SHOW(right);
  close(ends[0]);
  note(end_of(child));
}

CASE(forked_endings) {
  note(end_of(start_child([] { return std::abort(), 0; })));
  note(end_of(start_child([] { return __builtin_trap(), 0; })));
  note(end_of(start_child([] { return ualarm(2000, 0), pause(); })));
  for (const int sent : {SIGKILL, SIGTERM, SIGUSR1}) {
    const Pipe ready;
    const pid_t child = start_child([&] {
      signal(SIGUSR1, [](int) { _exit(255); });
      ready.post();
      return static_cast<int>(sleep(1000));
    });
    ready.await();
    SHOW(kill(child, SIGWINCH) + kill(child, sent));
    linger();
    note(end_of(child));
    SHOW(kill(child, 0));
  }
  static volatile int status_in_handler;
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int, siginfo_t* info, void*) { status_in_handler = info->si_status; };
  sigaction(SIGCHLD, &action, nullptr);
  const pid_t child = start_child([] { return 5; });
  siginfo_t info{};
  SHOW(waitid(P_ALL, 0, &info, WEXITED | WNOWAIT));
  SHOW(info.si_pid == child && info.si_code == CLD_EXITED);
  SHOW(kill(child, SIGKILL));
  note(end_of(child));
  while (status_in_handler == 0) usleep(100);
  SHOW(status_in_handler);
  signal(SIGCHLD, SIG_IGN);
  note(end_of(start_child([] { return 0; })));
}

CASE(fork_refusals) {
  const Pipe go;
  const pid_t child = start_child([&] {
    go.await();
    return socket(AF_INET, SOCK_STREAM, 0) < 0 && fork() < 0 ? errno : 0;
  });
  start_child([] { return 0; });
  go.post();
  note(end_of(child));
  for (const auto& [size, kind] : {std::pair(4096, MAP_SHARED), {150 << 20, MAP_PRIVATE}}) {
    void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
    start_child([] { return 0; });
    munmap(memory, size);
  }
  note(end_of(start_child([] { return 0; })));
}

CASE(unrepeatable_child) {
  const Pipe ready, go;
  const pid_t child = start_child([&] {
    dprintf(creat("ticks", 0600), "%llu", __rdtsc());
    ready.post();
    go.await();
    return 0;
  });
  ready.await();
  linger();
  go.post();
  note(end_of(child));
}

CASE(outgrown_snapshot) {
  const std::span words(static_cast<uint64_t*>(calloc(1 << 20, sizeof(uint64_t))), 1 << 20);
  const pid_t child = start_child(pause);
  std::vector<void*> taken;
  while (void* more = malloc(1 << 20)) taken.push_back(more);
  for (int count = 0; count < 6; ++count) free(taken[count]);
  std::ranges::fill(words, 2);
  linger();
  note(end_of(child));
  SHOW(std::ranges::count(words, 2));
}

CASE(waiting_child) {
  const Pipe go;
  const pid_t child = start_child([&] { return go.await(), 7; });
  linger();
  go.post();
  note(end_of(child));
}

CASE(daemon) { SHOW(daemon(1, 1)); }

}  // namespace
}  // namespace cases
