// A thread of the program. libc's own code makes and joins it, by clone and futex.
#pragma once

#include <linux/futex.h>

#include <array>
#include <csignal>
#include <optional>

#include "posix/base/alarm.h"
#include "posix/base/allocator.h"
#include "posix/base/list.h"
#include "posix/base/scratch.h"
#include "posix/threads/context.h"

namespace ccr::posix {

inline constexpr unsigned kUserId = 1000;  // and the group's

using SignalSet = uint64_t;

// Signals that are sent and not yet taken.
struct PendingSignals {
  SignalSet set = 0;
  Vector<siginfo_t> queue;
};

// What ccr_posix_entry has pushed of a thread that made a system call, or was preempted.
struct Registers {
  long keeps_avx512;
  long arguments[6];  // rdi, rsi, rdx, r10, r8 and r9
  long rax, rcx, r11, rbx, rbp, r12, r13, r14, r15;
  long instruction, code_segment, flags, stack_pointer, stack_segment;  // as iretq pops them
};

enum class Awaited : uint8_t { kOther, kClients, kLock, kTime };  // the second is a socket or an epoll

// What spinning.h has learnt of a thread.
struct Habits {
  bool is_restless = false;       // its last turn ended without a wait
  bool needs_timer = false;       // it has spun until it was preempted
  bool has_spun_unasked = false;  // with no request
  uint8_t spin_score = 0;
  uint8_t wait_score = 0;  // likewise in a start, but watching the clock counts as work
  uint8_t next_sample = 0;
  Duration turn{};
  uint32_t samples[8] = {};  // hashes of its registers, at its last preemptions
};

// Where a thread is in its program.
struct Position {
  uintptr_t instruction = 0;
  uintptr_t stack_pointer = 0;

  bool operator==(const Position&) const = default;
};

// What handoffs.h keeps of a thread.
struct Receiver {
  bool owes_a_wait = false;
  bool is_proven = false;  // it has been seen to wait, so whatever else it does was handed to it
  bool spins = false;      // that was by no nap
  uint8_t waits_in_a_row = 0;
  uint8_t work_since_spin = 0;  // in turns
  Position loop_begin;          // these two are of a loop in which it waits and counts
  uintptr_t loop_end = 0;
};

// The registers of a thread at one preemption. Their lower halves will do.
struct Sample {
  Position place;
  uint32_t vectors = 0;  // a hash
  std::array<uint32_t, 15> general{};
};

struct Thread final : Allocated, Alarm {
  enum class State : uint8_t { kRunnable, kBlocked, kStopped, kEnded };

  void ring(Moment due) override;

  // Every wait writes these.
  Link<Thread> in_queue;
  Context context = 0;
  State state = State::kRunnable;
  bool timed_out = false;
  bool interrupted = false;           // a signal may be due, so it must not block
  bool had_deadline = false;          // when it was last kept from blocking; such a wait is never restarted
  bool cancelled = false;             // in a call that libc does not see; see entry/shortcuts.cpp
  Awaited awaited = Awaited::kOther;  // while it is blocked
  bool is_locking = false;            // so any futex that it waits on is a lock's
  bool has_request = false;           // see requests.h, for the next three as well
  bool has_replied = false;
  uint8_t looks = 0;
  bool is_followed = false;  // see loose_ends.h, for the next as well
  uint16_t idle_place = 0;
  ConnectionId client = kNoConnection;
  uint64_t timely_input_end = 0;  // once its wait for clients is due: where the input ended then
  Duration cpu_time{};
  Link<Thread> in_receivers;
  Receiver receiver;
  Habits habits;

  const int* mutex = nullptr;  // for which it waits, if that looks like one
  Position sampled_at;         // last
  std::array<Sample, 8> samples_by_instruction;

  int id = 0;
  int64_t ticks = 0;
  uintptr_t thread_pointer = 0;
  void (*around_turn)() = nullptr;  // called before it runs, and after
  Link<Thread> in_process;
  Registers first_registers{};
  uintptr_t first_stack_pointer = 0;
  Vector<uintptr_t> checked_lines;  // while it is preempted
  Map<uintptr_t, Vector<uintptr_t>> lines_under_handlers;
  int* cleared_at_exit = nullptr;
  const robust_list_head* robust_futexes = nullptr;
  char name[16] = {};

  SignalSet blocked_signals = 0;
  SignalSet awaited_signals = 0;
  std::optional<SignalSet> usually_blocked;  // while a call such as ppoll has changed them
  PendingSignals pending_signals;
  stack_t signal_stack{.ss_flags = SS_DISABLE};

  alignas(16) uint8_t layer_stack[16 * kKiB];  // see entry/layer_stack.h
};

inline bool awaits(const Thread& thread, Awaited what) {
  return thread.state == Thread::State::kBlocked && thread.awaited == what;
}

inline Thread& current_thread() { return *scratch().current; }

using Threads = List<Thread, &Thread::in_process>;
const Threads& all_threads();
Thread* find_thread(int id);
uintptr_t first_thread_pointer();
int process_id();
int next_id();                   // for a thread or a process
void change_process_id(int id);  // before the program's own code has run
void adopt_first_thread();       // the one that is starting libc

}  // namespace ccr::posix
