// Cases in which a guest differs from Linux, or that need a gateway's client. They never run natively.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <iconv.h>
#include <netdb.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/mman.h>

#include <future>
#include <thread>
#include <utility>
#include <vector>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

CASE(refusals) {
  const sockaddr_in other{AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  alignas(4096) static char page[4096] = {1};
  SHOW(execl("/bin/true", "true", nullptr));
  SHOW(inotify_init());
  SHOW(socket(AF_UNIX, SOCK_DGRAM, 0));
  SHOW(connect(socket(AF_INET, SOCK_STREAM, 0), reinterpret_cast<const sockaddr*>(&other), sizeof other));
  SHOW(setsockopt(client(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on));
  SHOW(mprotect(page, sizeof page, PROT_READ));
}

CASE(own_program) { SHOW(open(program_invocation_name, O_RDONLY)); }

CASE(protocols) { SHOW(getprotobyname("tcp")->p_proto); }
CASE(character_set) { SHOW(iconv_open("UTF-8", "ISO-8859-1")); }
CASE(module) { SHOW(dlopen("libm.so.6", RTLD_NOW)); }

CASE(lent_files) {
  note(take(open("conf/prices", O_RDONLY)));
  SHOW(rmdir("conf/empty"));
}

CASE(nap) { SHOW(usleep(200'000)); }

CASE(peer) {
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  getpeername(client(), reinterpret_cast<sockaddr*>(&peer), &size);
  note(inet_ntoa(peer.sin_addr) + (":" + std::to_string(ntohs(peer.sin_port))));
}

CASE(second_port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(7001)};
  SHOW(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) + listen(listener, 1));
  std::thread([listener] { write(accept(listener, nullptr, nullptr), "second", 6); }).detach();
}

// `deaf` reads nothing until another client asks for `hear`, which tells what it then got.
std::promise<void> may_hear;
std::promise<std::string> heard;

CASE(deaf) {
  may_hear.get_future().wait();
  const auto reply = [] {
    return std::string(write(client(), "x", 1) == 1 ? "a reply" : strerrorname_np(errno));
  };
  const std::string first = reply();
  char bytes[5000];
  long total = 0, size = 0;
  while ((size = read(client(), bytes, sizeof bytes)) > 0) total += size;
  const std::string end = size == 0 ? "the end" : strerrorname_np(errno);
  heard.set_value(first + ", " + std::to_string(total) + " bytes, " + end + ", " + reply());
}

CASE(hear) {
  may_hear.set_value();
  note(heard.get_future().get());
}

// It takes several slices over each piece of input.
CASE(slow_reader) {
  std::vector<char> bytes(1 << 16);
  for (int piece = 0; piece < 200; ++piece) {
    if (recv(client(), bytes.data(), bytes.size(), MSG_WAITALL) != std::ssize(bytes)) return;
    const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(piece == 0 ? 50 : 3);
    while (std::chrono::steady_clock::now() < end) continue;
  }
  note("read it all");
}

CASE(full_disk) {
  const int fd = creat("log", 0600);
  const std::string line(1 << 20, '\0');
  while (write(fd, line.data(), line.size()) > 0) continue;
  SHOW(write(fd, "x", 1));
  SHOW(std::vector<char>(1 << 20).size());
  SHOW(ftruncate(fd, 0));
  SHOW(pwrite(fd, "x", 1, 0));
}

CASE(full_heap) {
  void* last = nullptr;
  for (size_t size = 1 << 24; size >= sizeof last; size /= 2) {
    while (void* next = malloc(size)) *static_cast<void**>(next) = std::exchange(last, next);
  }
  int opened = 0;
  while (socket(AF_INET, SOCK_STREAM, 0) >= 0) ++opened;
  const int error = errno;
  while (last != nullptr) free(std::exchange(last, *static_cast<void**>(last)));
  note(strerrorname_np(error));
  SHOW(socket(AF_INET, SOCK_STREAM, 0) > opened);
}

// It takes whatever comes free, between calls that need memory.
CASE(careful_on_a_full_heap) {
  void* last = nullptr;
  int ends[2];
  pipe(ends);
  long passed = 0;
  std::vector<pollfd> entries(300, {ends[0], POLLIN});
  for (size_t count = 1; count < entries.size(); count += 7) {
    for (size_t size = 1 << 24; size >= sizeof last; size = size * 7 / 8) {
      while (void* next = malloc(size)) *static_cast<void**>(next) = std::exchange(last, next);
    }
    poll(entries.data(), count, 1);
    char byte = 0;
    if (write(ends[1], &byte, 1) == 1) passed += read(ends[0], &byte, 1);
  }
  while (last != nullptr) free(std::exchange(last, *static_cast<void**>(last)));
  SHOW(passed);
}

// libc's stores are tracked only by faults. It sleeps while the heap gives the last buffer back.
CASE(refill) {
  constexpr size_t kSize = 24 << 20;
  static void* buffer;
  free(buffer);
  usleep(100'000);
  buffer = memfrob(calloc(1, kSize), kSize);
}

CASE(views_that_would_differ) {
  const int file = open("file", O_CREAT | O_RDWR, 0600);
  char target[100];
  SHOW(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file, 0) != MAP_FAILED);
  SHOW(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  SHOW(readlink(("/proc/self/fd/" + std::to_string(file)).c_str(), target, sizeof target));
}

int recurse(const volatile char* outer) {
  volatile char inner[1000] = {*outer};
  return inner[1] != 0 ? 0 : recurse(inner) + inner[0];
}

CASE(overflow) { SHOW(recurse("")); }
CASE(overflow_of_reused_stack) {
  std::thread([] {}).join();
  std::thread(recurse, "").join();
}
CASE(abort) { std::abort(); }

}  // namespace
}  // namespace cases
