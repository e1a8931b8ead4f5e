// Corners of calls that the other cases use plainly.
#include <dirent.h>
#include <netdb.h>
#include <poll.h>
#include <pwd.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <cfenv>
#include <csignal>
#include <filesystem>
#include <future>
#include <random>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

struct stat status_of(int fd) {
  struct stat status{};
  fstat(fd, &status);
  return status;
}

CASE(odd_files) {
  char text[16] = {};
  int ends[2];
  pipe(ends);
  const int file = open("file", O_CREAT | O_RDWR, 0600), reader = open("file", O_RDONLY),
            null = open("/dev/null", O_RDWR), zeros = open("/dev/zero", O_RDWR);
  write(file, "0123456789", 10);
  SHOW(lseek(null, 5, SEEK_SET));
  SHOW(pwrite(null, "x", 1, 5));
  SHOW(pread(zeros, text, 4, 5));
  SHOW(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, zeros, 0) != MAP_FAILED);
  SHOW(status_of(ends[0]).st_ino == status_of(ends[1]).st_ino);
  SHOW(sendfile(ends[1], open(".", O_RDONLY), nullptr, 10));
  SHOW(sendfile(99, file, nullptr, 10));
  SHOW(fsync(open("file", O_PATH)));
  SHOW(flock(open("file", O_PATH), LOCK_SH));
  struct flock lock{F_WRLCK};
  SHOW(fcntl(reader, F_SETLK, &lock));
  SHOW(fcntl(file, F_SETLK, &lock));
  SHOW(mkdir("shut", 0700) + symlink("shut", "way"));
  SHOW(rmdir("way/"));
  SHOW(rename("way/", "elsewhere"));
  SHOW(symlink("file", "absent/"));
  SHOW(link("file", "absent/"));
  SHOW(lchown("way", -1, -1));
  const timespec bad_times[] = {{0, 2'000'000'000}, {}};
  SHOW(futimens(file, bad_times));

  const int nameless = open(".", O_TMPFILE | O_RDWR, 0600);
  const std::string path = "/proc/self/fd/" + std::to_string(nameless);
  write(nameless, "upload", 6);
  linger();
  SHOW(linkat(AT_FDCWD, path.c_str(), AT_FDCWD, "named", AT_SYMLINK_FOLLOW));
  SHOW(renameat2(AT_FDCWD, "named", AT_FDCWD, "file", RENAME_NOREPLACE));
  SHOW(std::filesystem::copy_file("file", "copy"));
  for (const char* name : {"named", "copy", path.c_str()}) note(take(open(name, O_RDONLY)));
  SHOW(open("/proc/self/fd/999", O_RDONLY));

  auto* const mapped = static_cast<char*>(mmap(nullptr, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  SHOW(ftruncate(file, 8192));
  mapped[5000] = 'm';
  SHOW(munmap(mapped, 8192) + ftruncate(file, 4) + ftruncate(file, 8192));
  SHOW(pread(file, text, 1, 5000) + text[0]);
}

CASE(odd_names_and_times) {
  const int file = open("file", O_CREAT | O_RDWR, 0600);
  write(file, "a", 1);
  const auto moves = [=](timespec stat::* which, auto change) {
    const timespec before = status_of(file).*which;
    usleep(30'000);  // Linux stamps files by a coarse clock
    change();
    const timespec after = status_of(file).*which;
    return std::tie(after.tv_sec, after.tv_nsec) > std::tie(before.tv_sec, before.tv_nsec);
  };
  SHOW(moves(&stat::st_ctim, [] { link("file", "second"); }));
  SHOW(moves(&stat::st_ctim, [] { rename("second", "third"); }));
  SHOW(moves(&stat::st_ctim, [] { unlink("third"); }));
  auto* const view = static_cast<char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  SHOW(moves(&stat::st_mtim, [=] { msync(&++*view, 1, MS_SYNC); }));
  munmap(view, 1);
  auto* const later = static_cast<char*>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0));
  SHOW(moves(&stat::st_mtim, [=] {
    mprotect(later, 1, PROT_READ | PROT_WRITE);
    ++*later;
  }));
  munmap(later, 1);
  SHOW(mprotect(mmap(nullptr, 1, PROT_READ, MAP_SHARED, open("file", O_RDONLY), 0), 1,
                PROT_READ | PROT_WRITE));
  SHOW(sendfile(open("log", O_CREAT | O_WRONLY | O_APPEND, 0600), open("file", O_RDONLY), nullptr, 1));
  unlink("file");
  for (const int nameless : {file, open(".", O_TMPFILE | O_EXCL | O_RDWR, 0600)})
    SHOW(linkat(AT_FDCWD, ("/proc/self/fd/" + std::to_string(nameless)).c_str(), AT_FDCWD, "back",
                AT_SYMLINK_FOLLOW));

  mkdir("spool", 0700);
  for (int count = 0; count < 10; ++count) creat(("spool/" + std::to_string(count)).c_str(), 0600);
  for (long place = 0;;) {
    DIR* const folder = opendir("spool");
    seekdir(folder, place);
    const dirent* const entry = readdir(folder);
    if (entry == nullptr) break;
    place = telldir(folder);
    unlinkat(dirfd(folder), entry->d_name, 0);
  }
  SHOW(rmdir("spool"));

  for (int count = 0; count < 100; ++count) {  // far more than the heap, if each kept its window
    const int tiny = open(std::to_string(count).c_str(), O_CREAT | O_RDWR, 0600);
    SHOW(write(tiny, "a", 1));
    munmap(mmap(nullptr, 8 << 20, PROT_READ, MAP_SHARED, tiny, 0), 8 << 20);
  }
}

struct Connection {
  Connection() {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto* const generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    SHOW(bind(listener, generic, size) + listen(listener, 1));
    getsockname(listener, generic, &size);
    SHOW(connect(near, generic, size));
    far = accept(listener, nullptr, nullptr);
  }

  int near = socket(AF_INET, SOCK_STREAM, 0), far;
};

CASE(odd_sockets) {
  char text[16] = {};
  const Connection plain, reset, closed, deaf;
  write(plain.far, "abcdef", 6);
  SHOW(recv(plain.near, text, 4, MSG_TRUNC) + text[0]);
  note(take(plain.near));

  const ::linger at_once{1, 0};
  SHOW(setsockopt(reset.far, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once));
  write(reset.far, "part", 4);
  close(reset.far);
  linger();
  note(take(reset.near));
  note(take(reset.near));

  close(closed.far);
  note(take(closed.near));
  SHOW(events_of(closed.near));
  const int watcher = epoll_create1(0);
  epoll_event end{};
  epoll_ctl(watcher, EPOLL_CTL_ADD, closed.near, &end);
  SHOW(send(closed.near, "x", 1, MSG_NOSIGNAL));
  SHOW(epoll_wait(watcher, &end, 1, 10'000));
  SHOW(end.events);
  SHOW(send(closed.near, "x", 1, MSG_NOSIGNAL));

  SHOW(shutdown(deaf.far, SHUT_RD));
  note(take(deaf.far));
  for (int count = 0; count < 2; ++count) SHOW(send(deaf.near, "x", 1, MSG_NOSIGNAL));

  const int poller = epoll_create1(0);
  epoll_event wish{EPOLLIN};
  SHOW(epoll_ctl(poller, EPOLL_CTL_ADD, open("/dev/null", O_RDONLY), &wish));
  const timeval negative{-1, 0};
  SHOW(select(0, nullptr, nullptr, nullptr, const_cast<timeval*>(&negative)));
}

CASE(odd_process) {
  for (const clock_t end = clock() + CLOCKS_PER_SEC / 10; clock() < end;) continue;
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  SHOW(used.tv_sec > 0 || used.tv_nsec > 20'000'000);

  std::signal(SIGPIPE, [](int) { std::fesetround(FE_DOWNWARD); });
  write(socket(AF_INET, SOCK_STREAM, 0), "x", 1);
  SHOW(std::fegetround());

  SHOW(getpwuid(getuid()) != nullptr);
  SHOW(getsid(4'999'999));
  SHOW(getpgid(4'999'999));
  SHOW(setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0)));
  SHOW(std::random_device()() != std::random_device()());
  SHOW(std::thread::hardware_concurrency() > 0);

  static sem_t rung;
  sem_init(&rung, 0, 0);
  sigevent event{.sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval) { sem_post(&rung); };
  timer_t timer{};
  const itimerspec often{{0, 3'000'000}, {0, 3'000'000}};
  SHOW(timer_create(CLOCK_MONOTONIC, &event, &timer) + timer_settime(timer, 0, &often, nullptr));
  linger();
  for (int count = 0; count < 5; ++count) SHOW(sem_wait(&rung));
  timer_delete(timer);

  auto* const memory =
      static_cast<long*>(mmap(nullptr, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  SHOW(mprotect(memory, 8192, PROT_NONE) + mprotect(memory, 8192, PROT_READ | PROT_WRITE));
  SHOW(memory[512]);
}

}  // namespace
}  // namespace cases
