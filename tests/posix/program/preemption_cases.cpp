// What a preemption must leave as it is.
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <csetjmp>
#include <csignal>
#include <thread>

#include "posix/base/scratch.h"
#include "tests/posix/program/cases.h"

extern "C" [[gnu::weak]] uintptr_t ccr_prepare_store(uintptr_t to, size_t size);

namespace cases {
namespace {

constexpr size_t kSameTag = 64 << 10;  // lines that are this far apart share a place in the line table

using Record = std::array<long, 12>;
Record record{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
volatile size_t record_size = sizeof record;

constexpr void (*kStores[])(char* to) = {
    [](char* to) {
      *reinterpret_cast<volatile long*>(to) = 1;
      *reinterpret_cast<volatile long*>(to + 8) = 2;
    },
    [](char* to) { *reinterpret_cast<Record*>(to) = record; },
    [](char* to) { std::memcpy(to, &record, record_size); },
    [](char* to) { std::memset(to, 1, record_size); },
    // As when a register is spilled to a page of the stack that nothing has written yet.
    [](char* to) {
      const uintptr_t checked = ccr_prepare_store(reinterpret_cast<uintptr_t>(to), 8);
      asm volatile("movq $1, (%0); nop; movq $2, (%1)" : : "r"(to + kSameTag), "r"(checked) : "memory");
    }};

// A tracer steps from the breakpoint toward the `xchg`. Each store is to fresh pages, and the long ones span
// two.
CASE(traced_store) {
  alignas(4096) static char areas[1000][2 * kSameTag];
  static size_t used = 0;
  const auto store = kStores[std::stoi(hear())];
  char* const to = areas[used++] + 4096 - 16;
  sched_yield();
  while (ccr::posix::scratch().slice_end.count() ==
         0) {  // only a busy thread's slice is the last of its callback
    ccr::posix::scratch().ticks_left = 0;
    getppid();
  }
  asm volatile("int3" : : : "memory");
  ccr::posix::scratch().ticks_left = 0;
  store(to);
  asm volatile("xchg %%r13, %%r13" : : : "memory");
}

struct {
  std::array<long, 2048> below;
  alignas(16) char stack[512];
} small;
volatile int steps;

// The loop needs another thread to run, and then a handler.
void run_on_small_stack() {
  long call = SYS_getppid;
  asm volatile("syscall" : "+a"(call) : : "rcx", "r11", "memory");
  for (steps = 1; steps != 3;) continue;
}

CASE(small_stack) {
  static char handlers_stack[64 << 10];
  const stack_t for_handlers{handlers_stack, 0, sizeof handlers_stack};
  sigaltstack(&for_handlers, nullptr);
  struct sigaction action{};
  action.sa_handler = [](int) { steps = 3; };
  action.sa_flags = SA_ONSTACK;
  sigaction(SIGUSR1, &action, nullptr);
  const std::jthread other([spinner = pthread_self()] {
    while (steps != 1) sched_yield();
    pthread_kill(spinner, SIGUSR1);
  });
  small.below.fill(100);
  ucontext_t caller, coroutine;
  getcontext(&coroutine);
  coroutine.uc_stack = {small.stack, 0, sizeof small.stack};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, run_on_small_stack, 0);
  swapcontext(&caller, &coroutine);
  SHOW(std::ranges::count(small.below, 100));
}

// The outer handler is itself preempted, by one that never returns.
CASE(nested_handlers) {
  static sigjmp_buf back;
  signal(SIGUSR2, [](int) { siglongjmp(back, 1); });
  signal(SIGUSR1, [](int) {
    if (sigsetjmp(back, 1) == 0) {
      for (steps = 2; steps != 0;) continue;
    }
    steps = 3;
  });
  const std::jthread other([spinner = pthread_self()] {
    for (const int step : {1, 2}) {
      while (steps != step) sched_yield();
      pthread_kill(spinner, step == 1 ? SIGUSR1 : SIGUSR2);
    }
  });
  double turns = 0, twice = 0;
  for (steps = 1; steps != 3; turns += 1) twice += 2;
  SHOW(twice == 2 * turns);
}

}  // namespace
}  // namespace cases
