// libc's functions that go straight to the layer. The clocks must, since the vDSO makes no system call. The
// others save a signal each, which would cost more than most requests do.
#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "compiler/embedding.h"
#include "library/replace.h"
#include "posix/base/calls.h"
#include "posix/entry/dispatch.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

template <void (*kBeforeRestart)() = nullptr, typename... Arguments>
long call(long number, Arguments... arguments) {
  const long words[6] = {(long)(arguments)...};
  set_in_layer(true);
  const long result = dispatch(number, words, kBeforeRestart);
  set_in_layer(false);
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

// libc sends its signal only to a thread that is in one of its own cancellation points. Marking each call as
// one would write libc's record of the thread, and take a fault. So pthread_cancel tells the layer instead.
void heed_cancellation() {
  if (!current_thread().cancelled) [[likely]]
    return;
  ::pthread_testcancel();
}

template <typename... Arguments>
long cancellable(long number, Arguments... arguments) {
  heed_cancellation();
  return call<heed_cancellation>(number, arguments...);
}

// libc's code is not instrumented, so it would take a fault for each lock. This takes or frees a plain one
// that nobody waits for.
bool flip_lock(pthread_mutex_t* mutex, int from) {
  constexpr int kNoElision = 512;
  const Uninterrupted meanwhile;
  auto& state = mutex->__data;
  if ((state.__kind & ~kNoElision) != PTHREAD_MUTEX_NORMAL || state.__lock != from) return false;
  state.__lock = 1 - from;
  state.__owner = from == 0 ? current_thread().id : 0;
  state.__nusers += from == 0 ? 1 : -1;
  return true;
}

// These locks wait as conditions do, but a request goes on through that.
template <typename... Arguments>
int take_lock(int (*take)(Arguments...), Arguments... arguments) {
  current_thread().is_locking = true;
  const int result = take(arguments...);
  current_thread().is_locking = false;
  return result;
}

}  // namespace

CCR_REPLACE(clock_gettime, int, (clockid_t clock, timespec* time)) {
  return call(SYS_clock_gettime, clock, time);
}
CCR_REPLACE(gettimeofday, int, (timeval * time, void* zone)) { return call(SYS_gettimeofday, time, zone); }
CCR_REPLACE(time, time_t, (time_t* copy)) { return call(SYS_time, copy); }
CCR_REPLACE(timespec_get, int, (timespec * time, int base)) {
  return base == TIME_UTC && own_clock_gettime(CLOCK_REALTIME, time) == 0 ? base : 0;
}
CCR_REPLACE(clock, clock_t, ()) {
  timespec used{};
  own_clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return length_of(used) / 1us;
}
CCR_REPLACE(sched_getcpu, int, ()) { return 0; }
CCR_REPLACE(getcpu, int, (unsigned* cpu, unsigned* node)) { return call(SYS_getcpu, cpu, node); }
CCR_REPLACE(sched_yield, int, ()) { return call(SYS_sched_yield); }

CCR_REPLACE(read, long, (int fd, void* to, size_t size)) { return cancellable(SYS_read, fd, to, size); }
CCR_REPLACE(write, long, (int fd, const void* from, size_t size)) {
  return cancellable(SYS_write, fd, from, size);
}
CCR_REPLACE(readv, long, (int fd, const iovec* parts, int count)) {
  return cancellable(SYS_readv, fd, parts, count);
}
CCR_REPLACE(writev, long, (int fd, const iovec* parts, int count)) {
  return cancellable(SYS_writev, fd, parts, count);
}
CCR_REPLACE(recv, long, (int fd, void* to, size_t size, int flags)) {
  return cancellable(SYS_recvfrom, fd, to, size, flags);
}
CCR_REPLACE(send, long, (int fd, const void* from, size_t size, int flags)) {
  return cancellable(SYS_sendto, fd, from, size, flags);
}
CCR_REPLACE(sendto, long,
            (int fd, const void* from, size_t size, int flags, const sockaddr* to, socklen_t to_size)) {
  return cancellable(SYS_sendto, fd, from, size, flags, to, to_size);
}
CCR_REPLACE(recvmsg, long, (int fd, msghdr* message, int flags)) {
  return cancellable(SYS_recvmsg, fd, message, flags);
}
CCR_REPLACE(sendmsg, long, (int fd, const msghdr* message, int flags)) {
  return cancellable(SYS_sendmsg, fd, message, flags);
}

// stdio's names for them.
CCR_REPLACE(__read, long, (int fd, void* to, size_t size)) { return own_read(fd, to, size); }
CCR_REPLACE(__write, long, (int fd, const void* from, size_t size)) { return own_write(fd, from, size); }
CCR_REPLACE(__lseek64, long, (int fd, long offset, int whence)) {
  return call(SYS_lseek, fd, offset, whence);
}
CCR_REPLACE(__fstat64, int, (int fd, struct stat* status)) { return call(SYS_fstat, fd, status); }

CCR_REPLACE(epoll_ctl, int, (int epoll, int operation, int fd, epoll_event* wish)) {
  return call(SYS_epoll_ctl, epoll, operation, fd, wish);
}
CCR_REPLACE(epoll_wait, int, (int epoll, epoll_event* events, int most, int limit_ms)) {
  return cancellable(SYS_epoll_wait, epoll, events, most, limit_ms);
}
CCR_REPLACE(poll, int, (pollfd * files, nfds_t count, int limit_ms)) {
  return cancellable(SYS_poll, files, count, limit_ms);
}
CCR_REPLACE(select, int, (int count, fd_set* readable, fd_set* writable, fd_set* urgent, timeval* limit)) {
  return cancellable(SYS_select, count, readable, writable, urgent, limit);
}

// It fails for want of a file, or of a mapping, which would say little.
CCR_REPLACE(dlopen, void*, (const char* path, int flags)) {
  if (const Uninterrupted meanwhile; path != nullptr) report(Reason::kSharedLibrary);
  return real_dlopen(path, flags);
}

struct Export {
  const char* name;
  void* address;
};
extern "C" [[gnu::weak]] const Export kExports[] asm(CCR_EXPORTS_SYMBOL);

// The only handle that dlopen gives is the program's. The original fails, and so sets dlerror.
CCR_REPLACE(dlsym, void*, (void* handle, const char* name)) {
  for (const Export* entry = kExports; handle != RTLD_NEXT && entry != nullptr && entry->name != nullptr;
       ++entry) {
    if (entry->address != nullptr && std::strcmp(entry->name, name) == 0) return entry->address;
  }
  void* const address = real_dlsym(handle, name);
  if (const Uninterrupted meanwhile; address == nullptr) report(Reason::kSharedLibrary, 2);
  return address;
}

// libc has most character sets in modules, which it loads by a call of its own.
CCR_REPLACE(iconv_open, void*, (const char* to, const char* from)) {
  void* const converter = real_iconv_open(to, from);
  if (const Uninterrupted meanwhile; reinterpret_cast<intptr_t>(converter) == -1)
    report(Reason::kSharedLibrary, 1);
  return converter;
}

CCR_REPLACE(pthread_cancel, int, (pthread_t target)) {
  const int result = real_pthread_cancel(target);
  const Uninterrupted meanwhile;
  for (Thread& thread : all_threads()) {
    if (thread.thread_pointer == target && !std::exchange(thread.cancelled, true)) interrupt(thread);
  }
  return result;
}

CCR_REPLACE(pthread_mutex_lock, int, (pthread_mutex_t * mutex)) {
  return flip_lock(mutex, 0) ? 0 : real_pthread_mutex_lock(mutex);
}
CCR_REPLACE(pthread_mutex_trylock, int, (pthread_mutex_t * mutex)) {
  return flip_lock(mutex, 0) ? 0 : real_pthread_mutex_trylock(mutex);
}
CCR_REPLACE(pthread_mutex_unlock, int, (pthread_mutex_t * mutex)) {
  return flip_lock(mutex, 1) ? 0 : real_pthread_mutex_unlock(mutex);
}

CCR_REPLACE(pthread_rwlock_rdlock, int, (pthread_rwlock_t * lock)) {
  return take_lock(real_pthread_rwlock_rdlock, lock);
}
CCR_REPLACE(pthread_rwlock_wrlock, int, (pthread_rwlock_t * lock)) {
  return take_lock(real_pthread_rwlock_wrlock, lock);
}
CCR_REPLACE(pthread_rwlock_timedrdlock, int, (pthread_rwlock_t * lock, const timespec* limit)) {
  return take_lock(real_pthread_rwlock_timedrdlock, lock, limit);
}
CCR_REPLACE(pthread_rwlock_timedwrlock, int, (pthread_rwlock_t * lock, const timespec* limit)) {
  return take_lock(real_pthread_rwlock_timedwrlock, lock, limit);
}
CCR_REPLACE(pthread_rwlock_clockrdlock, int,
            (pthread_rwlock_t * lock, clockid_t clock, const timespec* limit)) {
  return take_lock(real_pthread_rwlock_clockrdlock, lock, clock, limit);
}
CCR_REPLACE(pthread_rwlock_clockwrlock, int,
            (pthread_rwlock_t * lock, clockid_t clock, const timespec* limit)) {
  return take_lock(real_pthread_rwlock_clockwrlock, lock, clock, limit);
}
CCR_REPLACE(pthread_mutex_timedlock, int, (pthread_mutex_t * lock, const timespec* limit)) {
  return take_lock(real_pthread_mutex_timedlock, lock, limit);
}
CCR_REPLACE(pthread_mutex_clocklock, int, (pthread_mutex_t * lock, clockid_t clock, const timespec* limit)) {
  return take_lock(real_pthread_mutex_clocklock, lock, clock, limit);
}

}  // namespace ccr::posix
