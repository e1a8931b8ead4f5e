// Ways to crash some time after a request, and ways in which a last save may fail unnoticed.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <iconv.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <functional>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTooMuch = 70 << 20;  // for the files of a --memory of 128 MiB

CASE(sleep_and_abort) {
  usleep(50'000);
  std::abort();
}

CASE(answer_sleep_and_abort) {
  write(client(), "ok", 2);
  run_sleep_and_abort();
}

CASE(await_a_condition_and_abort) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable().wait_for(lock, 50ms, [] { return false; });
  std::abort();
}

std::atomic<void (*)()> job;

CASE(start_ticking) {
  std::thread([] {
    for (;; usleep(20'000)) {
      if (const auto next = job.exchange(nullptr)) next();
    }
  }).detach();
}

CASE(abort_at_the_next_tick) {
  job = std::abort;
  hear();
}

CASE(await_a_semaphore_and_abort) {
  static sem_t turn;
  sem_init(&turn, 0, 0);
  job = [] { sem_post(&turn); };
  sem_wait(&turn);
  std::abort();
}

CASE(answer_and_tick_for_ever) {
  for (write(client(), "ok", 2);;) usleep(20'000);
}

CASE(run_out_of_memory_later) {
  usleep(3'100'000);  // too long to hold an epoch
  void* volatile memory = malloc(4 * kTooMuch);
  if (memory == nullptr) std::abort();
  free(memory);
}

// These two count their ticks, so only a hold can use up their time before the answer is released.
void answer_beside_a_sleeper() {
  std::thread(sleep, 3).detach();
  write(client(), "ok", 2);
}

CASE(time_out_in_poll) {
  answer_beside_a_sleeper();
  pollfd input{client(), POLLIN};
  for (int tick = 0; tick < 40; ++tick) poll(&input, 1, 1);
  std::abort();
}

CASE(time_out_asleep) {
  answer_beside_a_sleeper();
  for (int tick = 0; tick < 40; ++tick) usleep(20'000);
  std::abort();
}

// The program then exits with 0, whatever came of it.
void on_sigterm(std::function<void()> work) {
  static std::function<void()> last_work;
  last_work = std::move(work);
  std::signal(SIGTERM, [](int) {
    last_work();
    _exit(0);
  });
}

void save() { write(creat("saved", 0600), "all", 3); }

// In one call, which stores only a part.
void save_too_much() {
  static char bytes[kTooMuch / 64];
  std::array<iovec, 64> parts;
  parts.fill({bytes, sizeof bytes});
  const int file = creat("large", 0600);
  const bool is_whole = pwritev(file, parts.data(), parts.size(), 0) == kTooMuch;
  ftruncate(file, 0);
  if (is_whole) save();
}

void save_through_a_buffer() {
  static void* volatile pieces[2 * kTooMuch >> 16];
  for (void* volatile& piece : pieces) {
    piece = malloc(1 << 16);
    if (piece == nullptr) return;
  }
  save();
}

void in_a_child(void (*work)()) {
  if (fork() != 0) return;
  work();
  _exit(0);
}

CASE(end_with_a_save) { on_sigterm(save); }
CASE(end_with_a_short_write) { on_sigterm(save_too_much); }

CASE(end_without_a_call) {
  on_sigterm([] { splice(0, nullptr, 1, nullptr, 1, 0); });
}

CASE(end_without_a_descriptor) {
  on_sigterm([] {
    const rlimit few{3, 3};
    setrlimit(RLIMIT_NOFILE, &few);
    save();
  });
}

CASE(end_with_a_crashed_child) {
  on_sigterm([] { in_a_child([] { __builtin_trap(); }), wait(nullptr); });
}

CASE(end_with_a_child_without_memory) {
  on_sigterm([] { in_a_child(save_through_a_buffer), wait(nullptr); });
}

CASE(end_after_a_failed_save) {
  save_too_much();
  on_sigterm([] { write(creat("ended well", 0600), "yes", 3); });
}

// The child saves only once its parent's end has closed the pipe.
CASE(end_before_its_child) {
  static int ends[2];
  pipe(ends);
  in_a_child([] { close(ends[1]), take(ends[0]), save(); });
  on_sigterm([] {});
}

CASE(end_before_its_helper_fails) {
  static int ends[2];
  pipe(ends);
  in_a_child([] { close(ends[1]), take(ends[0]), _exit(1); });
  on_sigterm(save);
}

CASE(end_after_its_client) {
  on_sigterm([fd = client()] {
    const std::string words = std::string(1 << 20, '.') + "\n";
    write(fd, words.data(), words.size());
    shutdown(fd, SHUT_WR);
    take(fd);
  });
}

CASE(end_after_its_peers_receipt) {
  const sockaddr_in address{AF_INET, htons(std::stoi(hear())), {htonl(INADDR_LOOPBACK)}};
  const int peer = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(peer, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) write(peer, "job", 3);
  on_sigterm([peer] { take(peer); });
}

CASE(child_that_reads_much) {
  in_a_child([] {
    static char bytes[1 << 16];
    const int zeros = open("/dev/zero", O_RDONLY);
    for (size_t done = 0; done < kTooMuch; done += sizeof bytes) read(zeros, bytes, sizeof bytes);
  });
  int status = -1;
  wait(&status);
  SHOW(status);
}

CASE(write_in_proc) { write(creat("proc/job", 0600), "work", 4); }

// It sleeps for longer than any epoch is held, so a real signal would be committed before the save fails.
CASE(end_late_with_a_child_without_memory) {
  on_sigterm([] { sleep(4), in_a_child(save_through_a_buffer), wait(nullptr); });
}

CASE(lose_a_child) { in_a_child(save_through_a_buffer), wait(nullptr); }
CASE(lack_file_space) { save_too_much(); }
CASE(start_a_program) { system("gzip saved"); }

CASE(lack_memory) {
  void* volatile memory = malloc(4 * kTooMuch);
  free(memory);
}

void without_descriptors(void (*work)()) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{3, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  work();
  setrlimit(RLIMIT_NOFILE, &usual);
}

CASE(lack_a_descriptor_to_read) {
  without_descriptors([] { open("etc/hosts", O_RDONLY); });
}
CASE(lack_a_pipe) {
  without_descriptors([] { pipe(std::array<int, 2>().data()); });
}

CASE(lack_a_second_mapping) {
  const int file = open("mapped", O_CREAT | O_RDWR, 0600);
  for (int times = 0; times < 2; ++times) std::ignore = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
}
CASE(lack_an_exchange) { renameat2(AT_FDCWD, "tmp", AT_FDCWD, "run", RENAME_EXCHANGE); }
CASE(lack_a_call_in_a_child) {
  in_a_child([] { pwritev(creat("saved", 0600), nullptr, 0, 0); }), wait(nullptr);
}
CASE(lack_a_character_set) { std::ignore = iconv_open("UTF-8", "KOI8-R"); }

CASE(lack_what_no_save_needs) {
  std::ignore = mmap(nullptr, 1, PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  inotify_init();
  std::ignore = dlsym(RTLD_NEXT, "pthread_create");  // as jemalloc does
  socket(AF_UNIX, SOCK_DGRAM, 0);
}

CASE(exit_on_sighup) {
  std::signal(SIGHUP, [](int) { _exit(0); });
}

CASE(exit_later) {
  std::signal(SIGALRM, [](int) { _exit(0); });  // in the first thread, which serves no client
  alarm(1);
}

CASE(write_nothing_that_lasts) {
  creat("lock", 0600);
  write(creat("scratch", 0600), "work", 4);
  unlink("scratch");
  write(memfd_create("nameless", 0), "work", 4);
  write(open("dev/null", O_WRONLY), "log", 3);
}

CASE(write_a_pid_file_and_wait) { dprintf(creat("pid", 0600), "%d", getpid()), pause(); }

CASE(end_with_an_empty_save) {
  on_sigterm([] { creat("saved", 0600); });
}

CASE(exit_at_once) { _exit(0); }

CASE(exit_after_a_failed_save) {
  std::atexit(save_too_much);
  std::exit(0);
}

CASE(exit_before_its_child) {
  in_a_child([] { sleep(1), save(); });
  std::exit(0);
}

}  // namespace
}  // namespace cases
