#include "posix/threads/futex.h"

#include <pthread.h>

#include "posix/base/calls.h"
#include "posix/threads/clocks.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

struct Waiter {
  Thread& thread;
  const int* word;  // null once it is woken
  uint32_t bits;
  Link<Waiter> link;
};
using Bucket = List<Waiter, &Waiter::link>;

constexpr int kContendedMutex = 2;  // as libc marks it
constexpr int kBucketBits = 10;
constinit Bucket buckets[1 << kBucketBits];

Bucket& bucket_of(const int* word) {
  return buckets[reinterpret_cast<uintptr_t>(word) * 0x9e3779b97f4a7c15 >> (64 - kBucketBits)];
}

int wake_waiters(const int* word, int most, uint32_t bits = FUTEX_BITSET_MATCH_ANY) {
  int woken = 0;
  for (Waiter& waiter : bucket_of(word)) {
    if (waiter.word != word || (waiter.bits & bits) == 0) continue;
    bucket_of(word).erase(waiter);
    waiter.word = nullptr;
    if (waiter.thread.state == Thread::State::kStopped) continue;
    wake(waiter.thread);
    if (++woken >= most) break;
  }
  return woken;
}

long wait_on(const int* word, int expected, uint32_t bits, Moment deadline, Awaited awaited) {
  if (*word != expected) return -EAGAIN;
  Waiter waiter{current_thread(), word, bits};
  bucket_of(word).push_back(waiter);
  long result = 0;
  while (result == 0 && waiter.word != nullptr) result = block(deadline, awaited);
  if (waiter.word == nullptr) return 0;
  bucket_of(word).erase(waiter);
  return result;
}

long futex(int* word, int operation, int value, const timespec* limit, int* /*other*/, uint32_t bits) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAIT || command == FUTEX_WAKE) bits = FUTEX_BITSET_MATCH_ANY;
  if (command == FUTEX_WAKE || command == FUTEX_WAKE_BITSET) {
    const int woken = wake_waiters(word, value, bits);
    if (woken != 0 && is_in_busy_slice()) give_way();  // or it might hold the lock again at every slice's end
    return woken;
  }
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return refuse_variant(ENOSYS, command);
  const bool is_mutex = command == FUTEX_WAIT && value == kContendedMutex && limit == nullptr;
  const bool is_lock = current_thread().is_locking || is_mutex;
  if (is_lock) current_thread().mutex = is_mutex ? word : nullptr;
  const Awaited awaited = is_lock ? Awaited::kLock : Awaited::kOther;
  if (limit == nullptr) return wait_on(word, value, bits, kNever, awaited);
  if (!is_valid(*limit)) return -EINVAL;
  const clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  return wait_on(word, value, bits, (command == FUTEX_WAIT ? now() : *origin_of(clock)) + length_of(*limit),
                 awaited);
}

void release_robust(const robust_list_head& head, int id) {
  const auto untagged = [](const robust_list* entry) { return reinterpret_cast<uintptr_t>(entry) & ~1UL; };
  uintptr_t entry = untagged(head.list.next);
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry != untagged(&head.list); --left) {
    auto* const word = reinterpret_cast<int*>(entry + head.futex_offset);
    entry = untagged(reinterpret_cast<const robust_list*>(entry)->next);
    if ((*word & FUTEX_TID_MASK) != id) continue;
    *word = static_cast<int>((*word & FUTEX_WAITERS) | FUTEX_OWNER_DIED);
    wake_waiters(word, 1);
  }
}

}  // namespace

// One of libc's inner locks has something else there, which is mostly no thread's id.
const Thread* holder_of_awaited_mutex(const Thread& waiter) {
  constexpr size_t kOwner = offsetof(pthread_mutex_t, __data.__owner) / sizeof(int);
  return waiter.mutex != nullptr && waiter.mutex[kOwner] != 0 ? find_thread(waiter.mutex[kOwner]) : nullptr;
}

void release_futexes(const Thread& thread) {
  if (thread.robust_futexes != nullptr) release_robust(*thread.robust_futexes, thread.id);
  if (thread.cleared_at_exit == nullptr) return;
  *thread.cleared_at_exit = 0;
  wake_waiters(thread.cleared_at_exit, 1);
}

void define_futex_calls() { define(SYS_futex, futex, AfterSignal::kRestarts); }

}  // namespace ccr::posix
