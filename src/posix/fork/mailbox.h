// The memory that a guest shares with its spawner and its child's process. It is not state.
#pragma once

#include <linux/futex.h>

#include <climits>

#include "posix/fork/snapshot.h"
#include "posix/threads/thread.h"

namespace ccr::posix {

// A system call of the child's that its parent makes for it.
struct ForwardedCall {
  static constexpr size_t kMostData = 64 * kKiB;
  static constexpr long kRefused = -1;  // in place of a number, which is then the first argument
  static constexpr long kGather = -2;   // as write, but it only keeps the bytes
  static constexpr long kWriteGathered = -3;

  // All that the result may depend on.
  std::string_view request() const {
    return {reinterpret_cast<const char*>(this), offsetof(ForwardedCall, bytes) + input_size};
  }

  long number;
  long arguments[6];
  uint32_t pointers;  // a bit for each argument that is an offset into `bytes`
  uint32_t input_size;
  uint32_t output_offset, output_size;
  uint32_t result_is_size;  // of the output
  uint32_t is_interrupted;  // already, so it must not wait
  SignalSet unheeded;       // which must not interrupt it
  uint8_t bytes[kMostData];
};

struct ForwardedAnswer {
  size_t size() const { return sizeof *this + (output_size + 7) / 8 * 8; }

  uint64_t request_hash;
  long result;
  SignalSet signals;     // sent to the child since the last answer
  uint64_t output_size;  // the output follows
};

struct Mailbox {
  enum Turn : uint32_t { kChilds, kWantsOldLines, kCalls };

  std::atomic<uint32_t> spawners_life;  // a robust futex

  // The spawner ends any child at each new order, and starts one if the order is odd. What follows `obeyed`
  // is of that child.
  std::atomic<uint32_t> order;
  std::atomic<uint32_t> obeyed;
  std::atomic<int> fatal_signal;
  std::atomic<uint32_t> turn;

  snapshot::Parts snapshot;
  ForwardedCall call;  // its output goes there too
  ForwardedAnswer answer;
};

inline Mailbox& mailbox() { return *scratch().mailbox; }

inline void set_and_wake(std::atomic<uint32_t>& word, uint32_t value) {
  word.store(value);
  guest::system_call(SYS_futex, &word, FUTEX_WAKE, 1);
}

// For the child. Its parent looks by a timer, since it sleeps where only its host can wake it.
inline void await_parent(Mailbox::Turn wish) {
  mailbox().turn.store(wish);
  while (mailbox().turn.load() == wish) guest::system_call(SYS_futex, &mailbox().turn, FUTEX_WAIT, wish);
}

}  // namespace ccr::posix
