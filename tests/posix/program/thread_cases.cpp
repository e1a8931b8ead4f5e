// Threads, their locks, and what lives on their stacks.
#include <pthread.h>
#include <semaphore.h>
#include <ucontext.h>
#include <ext/stdio_filebuf.h>

#include <cfenv>
#include <csetjmp>
#include <future>
#include <shared_mutex>
#include <thread>
#include <vector>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

using namespace std::chrono_literals;

CASE(thread_state) {
  const int thread = gettid(), process = getpid();
  std::fesetround(FE_UPWARD);
  errno = EDOM;
  linger();
  SHOW(errno);
  SHOW(gettid() == thread && getpid() == process);
  SHOW(std::async(std::launch::async, [] { return std::fegetround() + std::fesetround(FE_DOWNWARD); }).get());
  SHOW(std::fegetround());
  char name[16];
  SHOW(pthread_setname_np(pthread_self(), "worker") + pthread_getname_np(pthread_self(), name, sizeof name));
  note(name);
}

CASE(unwinding) {
  struct Lingering {
    ~Lingering() { linger(); }
  };
  try {
    const Lingering guard;
    throw std::runtime_error("thrown");
  } catch (const std::exception& error) {
    linger();
    note(error.what());
  }
  sigjmp_buf place;
  if (sigsetjmp(place, 1) != 0) return note("jumped");
  linger();
  siglongjmp(place, 1);
}

CASE(coroutines) {
  char stack[1 << 16];
  ucontext_t outer, inner;
  getcontext(&inner);
  inner.uc_stack = {stack, 0, sizeof stack};
  inner.uc_link = &outer;
  makecontext(&inner, linger, 0);
  SHOW(swapcontext(&outer, &inner));
}

struct Frame {
  bool is_on_its_stack() const {
    pthread_attr_t attributes;
    void* base = nullptr;
    size_t size = 0;
    return pthread_getattr_np(thread, &attributes) == 0 &&
           pthread_attr_getstack(&attributes, &base, &size) == 0 &&
           address - reinterpret_cast<uintptr_t>(base) < size;
  }

  pthread_t thread = pthread_self();
  uintptr_t address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
};
const Frame kOfFirstThread;

CASE(stack_bounds) {
  linger();
  SHOW(kOfFirstThread.is_on_its_stack() && Frame().is_on_its_stack());
}

CASE(locks) {
  std::mutex mutex;
  std::condition_variable changed;
  int turn = 0;
  const auto take_turns = [&](int parity) {
    for (std::unique_lock held(mutex); turn < 1000; changed.notify_all()) {
      changed.wait(held, [&] { return turn % 2 == parity; });
      ++turn;
    }
  };
  mutex.lock();
  std::thread even(take_turns, 0), odd(take_turns, 1);
  linger();
  SHOW(turn);
  mutex.unlock();
  even.join();
  odd.join();
  SHOW(turn);

  std::shared_timed_mutex shared;
  const std::shared_lock reading(shared);
  auto writer = std::async(std::launch::async, [&] { return shared.try_lock_for(100ms); });
  linger();
  SHOW(writer.get());
  sem_t semaphore;
  const timespec past{1, 0};
  SHOW(sem_init(&semaphore, 0, 1) + sem_timedwait(&semaphore, &past));
  SHOW(sem_timedwait(&semaphore, &past));
}

CASE(robust_mutex) {
  pthread_mutexattr_t kind;
  pthread_mutex_t mutex;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  SHOW(pthread_mutex_init(&mutex, &kind));
  std::thread(pthread_mutex_lock, &mutex).join();
  linger();
  SHOW(pthread_mutex_lock(&mutex));
  SHOW(pthread_mutex_consistent(&mutex) + pthread_mutex_unlock(&mutex));
}

CASE(cancelled_getline) {
  int ends[2];
  pipe(ends);
  std::thread reader([=] {
    __gnu_cxx::stdio_filebuf<char> buffer(ends[0], std::ios::in);
    std::istream lines(&buffer);
    for (std::string line; std::getline(lines, line);) continue;
  });
  linger();
  SHOW(pthread_cancel(reader.native_handle()));
  reader.join();
}

CASE(cancellation) {
  static int ends[2];
  static std::atomic<int> unwound;
  struct Counted {
    ~Counted() { ++unwound; }
  };
  pipe(ends);
  for (const auto wait : {+[] { sleep(1000); }, +[] { take(ends[0]); }}) {
    const auto run = [](void* function) -> void* {
      const Counted counted;
      reinterpret_cast<void (*)()>(function)();
      return nullptr;
    };
    pthread_t thread;
    void* result = nullptr;
    pthread_create(&thread, nullptr, run, reinterpret_cast<void*>(wait));
    linger();
    SHOW(pthread_cancel(thread));
    SHOW(pthread_join(thread, &result));
    SHOW(result == PTHREAD_CANCELED);
    SHOW(unwound);
  }
}

CASE(many_threads) {
  std::atomic<int> count = 0;
  for (int round = 0; round < 50; ++round) {
    std::vector<std::jthread> threads(10);
    for (std::jthread& thread : threads) thread = std::jthread([&] { ++count; });
  }
  SHOW(count);
}

// No loop here makes a system call.
CASE(spinning) {
  static volatile bool stop;
  pthread_spinlock_t spin;
  pthread_spin_init(&spin, 0);
  pthread_spin_lock(&spin);
  std::vector<char> from(1 << 18, 1), to(from.size());
  std::mutex mutex;
  const std::jthread threads[] = {std::jthread([] {
                                    while (!stop) continue;
                                  }),
                                  std::jthread([&] { pthread_spin_lock(&spin); }), std::jthread([&] {
                                    while (!stop) std::memcpy(to.data(), from.data(), from.size());
                                  }),
                                  std::jthread([&] {
                                    while (!stop) {
                                      const std::lock_guard held(mutex);
                                      for (int step = 0; step < 1000 && !stop; ++step) continue;
                                    }
                                  })};
  for (int round = 0; round < 3; ++round) {
    SHOW(usleep(30'000));
    linger();
    const std::lock_guard held(mutex);
  }
  stop = true;
  pthread_spin_unlock(&spin);
}

// Its threads are preempted again and again, and the guest fails over while they are.
void keep_busy(bool (*work)(const volatile bool& stop)) {
  static volatile bool stop;
  auto one = std::async(std::launch::async, [work] { return work(stop); });
  auto other = std::async(std::launch::async, [work] { return work(stop); });
  for (int round = 0; round < 6; ++round) {
    usleep(40'000);
    linger();
  }
  stop = true;
  SHOW(one.get() && other.get());
}

// Most of the time goes to one long store, which is checked once. A thread moves on to a new block once the
// other has run, since a later store would hide one that was not tracked.
CASE(preempted_stores) {
  keep_busy([](const volatile bool& stop) {
    struct Block {
      uint64_t words[512];
    } source{};
    static const Block* volatile last_source;
    std::vector<Block> blocks(1000);
    Block* target = blocks.data();
    for (uint64_t step = 1; !stop && target != &blocks.back(); ++step) {
      last_source = &source;
      source.words[511] = step;
      *target = source;
      if (target->words[511] != step) return false;
      if (last_source != &source) ++target;
    }
    return true;
  });
}

[[gnu::always_inline]] inline bool add_lanes(const volatile bool& stop) {
  using Lanes = double __attribute__((vector_size(64)));
  Lanes sums{};
  uint64_t steps = 0;
  while (!stop) {
    sums += Lanes{1, 2, 3, 4, 5, 6, 7, 8};
    ++steps;
  }
  return sums[0] == static_cast<double>(steps) && sums[3] == 4 * sums[0] && sums[7] == 8 * sums[0];
}
[[gnu::target("avx512f")]] bool add_lanes_at_once(const volatile bool& stop) { return add_lanes(stop); }

CASE(preempted_registers) {
  keep_busy([](const volatile bool& stop) {
    return __builtin_cpu_supports("avx512f") ? add_lanes_at_once(stop) : add_lanes(stop);
  });
}

long read_ns(clockid_t clock) {
  timespec time{};
  return clock_gettime(clock, &time) == 0 ? time.tv_sec * 1'000'000'000 + time.tv_nsec : -1;
}

CASE(clocks) {
  for (const clockid_t clock :
       {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID}) {
    for (const long first = read_ns(clock); read_ns(clock) < first + 20'000'000;) continue;
    const long before = read_ns(clock);
    linger();
    SHOW(read_ns(clock) >= before);
  }
  const long before = read_ns(CLOCK_MONOTONIC);
  std::this_thread::sleep_for(20ms);
  SHOW(read_ns(CLOCK_MONOTONIC) - before >= 20'000'000);
  SHOW(read_ns(99));
}

}  // namespace
}  // namespace cases
