#include "channel/supervisor.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <climits>
#include <mutex>

#include "base/thread.h"
#include "base/time.h"
#include "channel/filter.h"

namespace ccr::channel {
namespace {

constexpr Filter kFilter = [] {
  Filter filter;
  for (const int call : {SYS_kill, SYS_readlink, SYS_readlinkat}) filter.refer(call);
  filter.allow_the_rest();
  return filter;
}();

constexpr seccomp_notif_resp kAllowed{.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE}, kRefused{.error = -EACCES};

// It outwaits a lack of descriptors, since a spawner would wait for good for a child that it could not kill.
bool is_child_of(int process, uint32_t parent) {
  const Path path = fmt::format("/proc/{}/status", process);
  Result<Fd> file = open_file(path, O_RDONLY);
  for (; !file && is_shortage(file.error()); file = open_file(path, O_RDONLY))
    std::this_thread::sleep_for(10ms);
  std::array<char, kKiB> text{};
  return file && ::read(file->get(), text.data(), text.size() - 1) > 0 &&
         std::strstr(text.data(), fmt::format("\nPPid:\t{}\n", parent).c_str()) != nullptr;
}

// The caller's child could change the path once it is checked, so the answer is written from here.
seccomp_notif_resp read_own_link(int process, uint64_t path, uint64_t buffer) {
  constexpr std::array kOwn = std::to_array("/proc/self/exe");
  std::array<char, kOwn.size()> asked{};
  const auto transfer = [process](auto call, void* here, uint64_t there, size_t size) {
    const iovec local{here, size}, remote{reinterpret_cast<void*>(there), size};
    return call(process, &local, 1, &remote, 1, 0);
  };
  // A system that forbids tracing leaves no way to tell, and guests of 0.5.0 cannot do without the call.
  if (transfer(::process_vm_readv, asked.data(), path, asked.size()) < 0 &&
      (errno == EPERM || errno == ENOSYS))
    return kAllowed;
  std::error_code error;
  std::string target = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process), error);
  if (asked != kOwn || error ||
      transfer(::process_vm_writev, target.data(), buffer, target.size()) != std::ssize(target))
    return kRefused;
  return {.val = std::ssize(target)};
}

void answer(int listener) {
  seccomp_notif call{};
  if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const auto* with = call.data.args + (call.data.nr == SYS_readlinkat ? 1 : 0);
  seccomp_notif_resp response = kRefused;
  if (call.data.nr != SYS_kill) {
    response = read_own_link(static_cast<int>(call.pid), with[0], with[1]);
  } else if (is_child_of(static_cast<int>(with[0]), call.pid)) {
    response = kAllowed;
  }
  response.id = call.id;
  while (::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response) != 0 && errno == EINTR) continue;
}

[[noreturn]] void serve(int listeners) {
  ::pthread_setname_np(::pthread_self(), "supervisor");
  for (epoll_event event{};;) {
    if (::epoll_wait(listeners, &event, 1, -1) != 1) continue;
    if ((event.events & EPOLLHUP) != 0) {
      const Fd ended(event.data.fd);
      ::epoll_ctl(listeners, EPOLL_CTL_DEL, ended.get(), nullptr);  // a starting guest may hold a copy
    } else if ((event.events & EPOLLIN) != 0) {
      answer(event.data.fd);
    }
  }
}

}  // namespace

sock_fprog supervised_filter() { return kFilter.program(); }

Result<> supervise(Fd listener) {
  static std::mutex mutex;
  static int listeners = -1;  // like the thread, it lasts as long as the process
  const std::lock_guard lock(mutex);
  if (listeners < 0) {
    Fd made(::epoll_create1(EPOLL_CLOEXEC));
    if (!made) return noted(fail_errno("supervise a guest"));
    CCR_TRY(start_detached_thread([fd = made.get()] { serve(fd); }));
    listeners = made.release();
  }
  epoll_event event{EPOLLIN, {.fd = listener.get()}};
  if (::epoll_ctl(listeners, EPOLL_CTL_ADD, listener.get(), &event) != 0)
    return noted(fail_errno("supervise a guest"));
  listener.release();
  return {};
}

}  // namespace ccr::channel
