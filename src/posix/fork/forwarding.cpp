#include "posix/fork/forwarding.h"

#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include "posix/base/calls.h"
#include "posix/base/setbacks.h"
#include "posix/descriptors/transfer.h"
#include "posix/fork/mailbox.h"
#include "posix/threads/clocks.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

using Name = const char*;
using Status = struct stat;
using DiskStatus = struct statfs;

constexpr size_t kMostData = ForwardedCall::kMostData;

// None of these may differ from one run of the child to the next.
constexpr int kOwnCalls[] = {SYS_mmap,
                             SYS_munmap,
                             SYS_mremap,
                             SYS_mprotect,
                             SYS_madvise,
                             SYS_brk,
                             SYS_rt_sigaction,
                             SYS_rt_sigprocmask,
                             SYS_rt_sigpending,
                             SYS_sigaltstack,
                             SYS_set_robust_list,
                             SYS_prctl,
                             SYS_uname,
                             SYS_getuid,
                             SYS_geteuid,
                             SYS_getgid,
                             SYS_getegid,
                             SYS_gettid,
                             SYS_getpgrp,
                             SYS_sched_yield,
                             SYS_getcpu,
                             SYS_sched_getaffinity,
                             SYS_sched_setaffinity,
                             SYS_getrlimit,
                             SYS_exit_group};

// Packs a call's arguments. A pointer to const is input, and any other is the call's one output.
class Request {
 public:
  explicit Request(long number) {
    std::memset(&call_, 0, offsetof(ForwardedCall, bytes));
    call_.number = number;
    call_.is_interrupted = current_thread().interrupted;
    call_.unheeded = unheeded_signals();
  }

  void add(std::integral auto number) { call_.arguments[count_++] = static_cast<long>(number); }
  void add(ByteView bytes) {
    add_pointer();
    const size_t size = (bytes.size() + 7) / 8 * 8;
    std::memset(call_.bytes + call_.input_size + bytes.size(), 0, size - bytes.size());
    std::memcpy(call_.bytes + std::exchange(call_.input_size, call_.input_size + size), bytes.data(),
                bytes.size());
  }
  void add(Buffer room) {
    add_output(room.data(), room.size());
    add_pointer();
    call_.result_is_size = 1;
  }
  void add(Name path) {
    path != nullptr ? add(as_bytes(std::string_view(path, ::strnlen(path, PATH_MAX) + 1))) : add(0);
  }
  void add(std::span<pollfd> entries) {
    add_output(entries.data(), entries.size_bytes());
    add(ByteView(reinterpret_cast<uint8_t*>(entries.data()), entries.size_bytes()));
  }
  template <typename T>
  void add(T* value) {
    if (value == nullptr) return add(0);
    if constexpr (std::is_const_v<T>) {
      add(ByteView(reinterpret_cast<const uint8_t*>(value), sizeof(T)));
    } else {
      add_output(value, sizeof(T));
      add_pointer();
    }
  }

  long send() const {
    await_parent(Mailbox::kCalls);
    const ForwardedAnswer& answer = mailbox().answer;
    if (answer.output_size != 0) std::memcpy(output_, call_.bytes + call_.output_offset, answer.output_size);
    for (SignalSet left = answer.signals; left != 0; left &= left - 1)
      send_signal(make_signal(std::countr_zero(left) + 1, SI_USER), &current_thread());
    current_thread().interrupted |= answer.result == -EINTR;  // it goes on if no handler runs
    return answer.result;
  }

 private:
  void add_pointer() {
    call_.pointers |= 1 << count_;
    add(call_.input_size);
  }
  void add_output(void* to, size_t size) {
    output_ = to;
    call_.output_offset = call_.input_size;
    call_.output_size = size;
  }

  ForwardedCall& call_ = mailbox().call;
  size_t count_ = 0;
  void* output_ = nullptr;
};

template <typename... Arguments>
long ask(long number, Arguments... arguments) {
  Request request(number);
  (request.add(arguments), ...);
  return request.send();
}

template <typename... Parameters>
void forward(std::initializer_list<int> numbers) {
  for (const int number : numbers)
    define(
        number, [](Parameters... arguments) { return ask(scratch().call, arguments...); },
        AfterSignal::kRestarts);
}

// `offset` counts only for pread and pwrite. A second read of a pipe might wait.
template <typename Bytes>
long transfer(long number, int fd, Bytes bytes, long offset = 0) {
  for (size_t done = 0;;) {
    const Bytes part = bytes.subspan(done, std::min(bytes.size() - done, kMostData));
    const long result = ask(number, fd, part, part.size(), offset + done);
    if (result < 0) return done != 0 ? static_cast<long>(done) : result;
    done += result;
    if (done == bytes.size() || result < std::ssize(part) ||
        (number == SYS_read && ask(SYS_lseek, fd, 0, SEEK_CUR) < 0))
      return static_cast<long>(done);
  }
}

// The parent's threads run between two requests, and may append to the same file.
long write_parts(int fd, const iovec* first, unsigned count) {
  if (count > IOV_MAX) return -EINVAL;
  const Parts parts(first, count);
  const bool is_small = size_of(parts) <= kMostData;
  if (is_small && count != 1) {
    String joined;
    for (const iovec& part : parts) joined += as_text(buffer_of(part));
    return transfer(SYS_write, fd, as_bytes(joined));
  }
  const bool gathers = !is_small && (std::max(ask(SYS_fcntl, fd, F_GETFL), 0L) & O_APPEND) != 0;
  long total = 0;
  for (const iovec& part : parts) {
    const long result = transfer(gathers ? ForwardedCall::kGather : SYS_write, fd, ByteView(buffer_of(part)));
    if (result < 0) return total != 0 ? total : result;
    total += result;
    if (static_cast<size_t>(result) < part.iov_len) break;
  }
  return !gathers ? total : total != 0 ? ask(ForwardedCall::kWriteGathered, fd) : -ENOSPC;
}

Buffer bounded(uint8_t* to, size_t size) { return {to, std::min(size, kMostData / 2)}; }

// A lock of fcntl's would have to keep out the parent.
long control(int fd, int command, int argument) {
  if (command == F_GETFD || command == F_GETFL) return ask(SYS_fcntl, fd, command);
  return command <= F_SETFL || command == F_DUPFD_CLOEXEC ? ask(SYS_fcntl, fd, command, argument)
                                                          : refuse_in_child();
}

long await_files(pollfd* first, unsigned count, int limit_ms) {
  const std::span<pollfd> entries(first, count);
  if (entries.size_bytes() > kMostData) return -EINVAL;
  for (pollfd& entry : entries) entry.revents = 0;
  return ask(SYS_poll, entries, count, limit_ms);
}

long get_time_of_day(timeval* time, struct timezone* zone) {
  if (zone != nullptr) *zone = {};
  return ask(SYS_gettimeofday, time);
}

long sleep_on(clockid_t clock, int flags, const timespec* wish, timespec* left) {
  timespec before{}, after{};
  ask(SYS_clock_gettime, CLOCK_MONOTONIC, &before);
  const long result = ask(SYS_clock_nanosleep, clock, flags, wish);
  if (result != -EINTR || left == nullptr || (flags & TIMER_ABSTIME) != 0) return result;
  ask(SYS_clock_gettime, CLOCK_MONOTONIC, &after);
  *left = as_timespec(std::max(length_of(*wish) - (length_of(after) - length_of(before)), 0ns));
  return result;
}

// It has no other thread that could wake it.
long use_futex(const int* word, int operation, int expected, const timespec* limit) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE || command == FUTEX_WAKE_BITSET) return 0;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return refuse_in_child();
  if (*word != expected) return -EAGAIN;
  if (limit == nullptr) return ask(SYS_pause);
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const long result = ask(SYS_clock_nanosleep, clock, command == FUTEX_WAIT ? 0 : TIMER_ABSTIME, limit);
  return result == 0 ? -ETIMEDOUT : result;
}

long read_limit(int /*process*/, unsigned resource, const rlimit* wish, rlimit* limit) {
  const Scratch::Answer& own = scratch().answers[SYS_getrlimit];
  const long arguments[] = {resource, reinterpret_cast<long>(limit)};
  return wish == nullptr ? own.invoke(own.function, arguments) : refuse_in_child();
}

void define_transfers() {
  constexpr auto kRestarts = AfterSignal::kRestarts;
  define(
      SYS_read, [](int fd, uint8_t* to, size_t size) { return transfer(SYS_read, fd, Buffer(to, size)); },
      kRestarts);
  define(
      SYS_write,
      [](int fd, void* from, size_t size) {
        const iovec whole{from, size};
        return write_parts(fd, &whole, 1);
      },
      kRestarts);
  define(SYS_writev, write_parts, kRestarts);
  define(SYS_pread64, [](int fd, uint8_t* to, size_t size, long at) {
    return transfer(SYS_pread64, fd, Buffer(to, size), at);
  });
  define(SYS_pwrite64, [](int fd, uint8_t* from, size_t size, long at) {
    return transfer(SYS_pwrite64, fd, ByteView(from, size), at);
  });
  define(SYS_getdents64, [](int fd, uint8_t* to, unsigned size) {
    return ask(SYS_getdents64, fd, bounded(to, size), bounded(to, size).size());
  });
  define(SYS_readlink, [](Name path, uint8_t* to, size_t size) {
    return ask(SYS_readlink, path, bounded(to, size), bounded(to, size).size());
  });
  for (const int call : {SYS_getcwd, SYS_getrandom})
    define(call, [](uint8_t* to, size_t size) {
      return ask(scratch().call, bounded(to, size), bounded(to, size).size());
    });
}

void define_file_calls() {
  forward<>({SYS_sync});
  forward<int>({SYS_close, SYS_dup, SYS_fsync, SYS_fdatasync, SYS_syncfs, SYS_fchdir, SYS_umask,
                SYS_sync_file_range, SYS_fadvise64});
  forward<int, int>({SYS_dup2, SYS_fchmod, SYS_flock});
  forward<int, int, int>({SYS_dup3, SYS_close_range, SYS_fchown});
  forward<int, long>({SYS_ftruncate});
  forward<int, long, int>({SYS_lseek});
  forward<int, int, long, long>({SYS_fallocate});
  forward<int, Status*>({SYS_fstat});
  forward<int, DiskStatus*>({SYS_fstatfs});
  forward<Name>({SYS_unlink, SYS_rmdir, SYS_chdir});
  forward<Name, int>({SYS_creat, SYS_mkdir, SYS_access, SYS_chmod});
  forward<Name, long>({SYS_truncate});
  forward<Name, int, int>({SYS_open, SYS_chown});
  forward<Name, Name>({SYS_rename, SYS_link, SYS_symlink});
  forward<Name, DiskStatus*>({SYS_statfs});
  forward<int, Name, int>({SYS_unlinkat, SYS_mkdirat, SYS_faccessat, SYS_fchmodat});
  forward<int, Name, int, int>({SYS_openat, SYS_faccessat2});
  forward<int, Name, Status*, int>({SYS_newfstatat});
  forward<int, Name, const std::array<timespec, 2>*, int>({SYS_utimensat});
  forward<int, Name, int, Name>({SYS_renameat});
  forward<int, Name, int, Name, int>({SYS_renameat2, SYS_linkat});
  define(SYS_fcntl, control);
  define(SYS_ioctl, [](int fd, unsigned request) {
    return request == TCGETS ? ask(SYS_ioctl, fd, request) : refuse_in_child();
  });
  define(SYS_poll, await_files);
}

}  // namespace

void define_childs_calls(int id) {
  current_thread().id = id;
  current_thread().had_deadline = false;
  for (int number = 0; number < static_cast<int>(Scratch::kCallCount); ++number) {
    if (std::ranges::count(kOwnCalls, number) == 0) define(number, refuse_in_child);
  }
  define_transfers();
  define_file_calls();

  forward<time_t*>({SYS_time});
  define(SYS_gettimeofday, get_time_of_day);
  define(SYS_clock_gettime, [](clockid_t clock, timespec* time) {
    return tells_time(clock) ? ask(SYS_clock_gettime, clock, time) : refuse_in_child();
  });
  define(SYS_clock_nanosleep, sleep_on);
  define(SYS_futex, use_futex);
  forward<unsigned>({SYS_alarm});
  forward<int, const itimerval*, itimerval*>({SYS_setitimer});
  define(SYS_pause, [] { return ask(SYS_pause); });

  forward<int, int>({SYS_kill});
  define(SYS_tgkill, [](int process, int thread, int signal) {
    return process == thread ? ask(SYS_kill, process, signal) : -ESRCH;
  });
  define(SYS_getpid, [] { return current_thread().id; });
  define(SYS_getppid, [] { return process_id(); });
  define(SYS_prlimit64, read_limit);
  for (const int call : {SYS_wait4, SYS_waitid}) define(call, [] { return -ECHILD; });
  scratch().answers[SYS_exit] = scratch().answers[SYS_exit_group];
}

long refuse_in_child() { return ask(ForwardedCall::kRefused, scratch().call); }

void end_as_child(int wait_status) {
  if (guest::shared().status.heap.refusals.load() != 0) note_setback();
  for (;;) ask(SYS_exit_group, wait_status, setback_count());
}

}  // namespace ccr::posix
