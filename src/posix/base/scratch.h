// The part of the layer that is not state. Each process has its own, which starts as zeros.
#pragma once

#include <atomic>
#include <utility>

#include "base/bytes.h"
#include "base/event.h"
#include "base/time.h"
#include "channel/refusal.h"
#include "compiler/check.h"

namespace ccr::posix {

struct LineCollector;
struct Mailbox;
struct Registers;
struct Thread;
class ClientStream;

// What the host would blame for a crash now, as channel::Status has it.
struct Suspect {
  uint32_t activity;
  ConnectionId connection;
};

struct Scratch {
  static constexpr uintptr_t kAddress = 0x6400'0000'0000;
  static constexpr size_t kCallCount = 512;

  // From a signal handler to ccr_posix_entry, which knows these offsets.
  uintptr_t interrupted_at;
  uint64_t keeps_avx512;
  uintptr_t interrupted_stack;
  long call;                   // the system call being answered
  const Registers* registers;  // of that call, if it was trapped

  volatile bool in_layer;   // so the current thread must not be preempted
  volatile int ticks_left;  // of this slice
  uint64_t cpu_features;

  Thread* current;
  uintptr_t scheduler_stack;
  Duration slice_end;  // or 0: only a busy thread's slice also ends by the clock
  int fruitless_polls;
  Duration input_until;  // input goes before busy threads

  // For threads/spinning.cpp.
  int idle_calls;       // in this turn, each by its weight
  int clock_calls;      // of those
  bool was_sampled;     // this turn has ended by a preemption,
  bool sample_spins;    // at what looks like a loop that waits,
  bool sample_times;    // or just after it had read the CPU's clock
  bool sample_counts;   // or in a loop that only counts, which may be work
  uint32_t vectors;     // a hash of its registers for those, and for floating point
  bool epoch_has_work;  // a thread that does not spin has run in it
  Duration real_timer;  // its length, or 0 if it is not set
  Duration idle_since;  // or 0

  // For threads/handoffs.cpp.
  int handoff_rounds;  // that are left
  Suspect handoff_suspect;

  // For threads/requests.cpp.
  int open_requests;
  uint64_t refusals_seen;  // of memory, as the current thread began its turn
  bool others_serve;       // a thread with no request has dealt with a socket, while another has had one

  // For threads/neglect.cpp. Each is 0 unless a client has waited so since then, and nobody has been
  // answered.
  Duration unread_since;
  Duration locked_out_since;

  // For threads/loose_ends.cpp.
  size_t unanswered_count;
  size_t followed_count;
  ConnectionId unanswered[256];
  struct Followed {
    Thread* thread;
    Suspect suspect;
    bool spins;  // for its work, so it has done once it does so again
  } followed[256];
  bool has_unseen_input;    // which woke no thread
  ConnectionId replied_to;  // last, in this epoch
  bool replied_to_several;
  bool delays_clients;  // so no wait for them times out
  Time unseen_since;    // of the first such input in this epoch

  // During ccr_on_data. What the program reads by its end never becomes state.
  ClientStream* receiver;
  ByteView arrived;

  Duration cpu_time_counted;

  // Of a program that may fork.
  Mailbox* mailbox;
  LineCollector* line_collector;
  bool has_listened;  // as it starts, before this slice
  bool is_child;

  struct Answer {
    long (*invoke)(void (*function)(), const long* arguments);
    void (*function)();
    bool restarts;
  } answers[kCallCount];

  struct Told {
    channel::Refusal refusal;
    Time when;
  } told[1024];
  size_t told_count;

  char destination[64];  // these two are of a datagram that is being sent
  uint8_t datagram[kMaxEventData];
  uintptr_t lines[compiler::LineTable::kTagCount];
};

inline Scratch& scratch() { return *reinterpret_cast<Scratch*>(Scratch::kAddress); }

inline void set_in_layer(bool value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  scratch().in_layer = value;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// Keeps the current thread from being preempted.
class Uninterrupted {
 public:
  Uninterrupted() { set_in_layer(true); }
  Uninterrupted(const Uninterrupted&) = delete;
  Uninterrupted& operator=(const Uninterrupted&) = delete;
  ~Uninterrupted() { set_in_layer(before_); }

 private:
  const bool before_ = scratch().in_layer;
};

}  // namespace ccr::posix
