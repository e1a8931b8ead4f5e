#include "posix/threads/handoffs.h"

#include "posix/base/runtime.h"
#include "posix/threads/requests.h"

namespace ccr::posix {
namespace {

constexpr int kMostStages = 16, kMostStagesThatNap = 3;  // a round of those takes a whole nap
constexpr int kSpareRounds = 3;  // a spinner's turn in which it got nowhere passes for a wait
constexpr Duration kLongestNap = 1ms;
constexpr uintptr_t kLoopBytes = 128;
// One turn may mislead either way: a sample misses the `pause`, or the thread has got nowhere. So many do
// not.
constexpr uint8_t kWaitsOfASpinner = 3, kTurnsOfAJob = 16;

// Those that spin, nap or have just begun to run without waiting, and those that they have woken. One that is
// proven stays through the rounds, however long it works.
constinit List<Thread, &Thread::in_receivers> receivers;

// The rounds begin only as the request ends, and it may hand work over before that.
bool may_any_have_handoff() { return has_handoffs() || (has_open_requests() && is_a_connection_to_blame()); }

bool does_any_owe_a_wait() {
  for (const Thread& thread : receivers) {
    if (thread.receiver.owes_a_wait) return true;
  }
  return false;
}

void remove(Thread& thread) {
  thread.receiver.owes_a_wait = thread.receiver.is_proven = false;
  receivers.erase(thread);
}

// Returns how many rounds a handoff can need.
int begin_round() {
  int spinning = 0, napping = 0;
  for (Thread& thread : receivers) {
    thread.receiver.owes_a_wait = !thread.is_followed;
    if (thread.is_followed) continue;
    if (thread.state == Thread::State::kRunnable) {
      ++spinning;
    } else if (is_a_nap(thread, thread.due())) {
      ++napping;
    } else {
      remove(thread);  // it was kept while it was followed, and may never have another turn
    }
  }
  return std::min(spinning, kMostStages) + std::min(napping, kMostStagesThatNap) +
         (spinning != 0 ? kSpareRounds : 0);
}

void end_round_if_all_have_waited() {
  if (!has_handoffs() || does_any_owe_a_wait()) return;
  if (--scratch().handoff_rounds != 0 && begin_round() == 0) scratch().handoff_rounds = 0;
}

// Work may only count too, as a search does. So that is a wait only in the loop where it was before.
bool has_waited(Thread& thread, TurnEnd end) {
  if (end == TurnEnd::kBlocks || end == TurnEnd::kSpins) return true;
  if (!scratch().was_sampled) return false;
  Receiver& receiver = thread.receiver;
  const auto [instruction, stack_pointer] = thread.sampled_at;
  uintptr_t& begin = receiver.loop_begin.instruction;
  const bool is_in_frame = stack_pointer == receiver.loop_begin.stack_pointer;
  if (is_in_frame && instruction >= begin && instruction <= receiver.loop_end) return true;
  if (end != TurnEnd::kCounts || (receiver.is_proven && (may_any_have_handoff() || thread.is_followed)))
    return false;
  if (is_in_frame && std::max(instruction, receiver.loop_end) - std::min(instruction, begin) <= kLoopBytes) {
    begin = std::min(begin, instruction);
    receiver.loop_end = std::max(receiver.loop_end, instruction);
  } else {
    receiver.loop_begin = thread.sampled_at;
    receiver.loop_end = instruction;
  }
  return false;
}

void count_turn(Receiver& receiver, bool waited) {
  receiver.waits_in_a_row = waited ? std::min<int>(receiver.waits_in_a_row + 1, kWaitsOfASpinner) : 0;
  receiver.work_since_spin = receiver.waits_in_a_row == kWaitsOfASpinner
                                 ? 0
                                 : std::min<int>(receiver.work_since_spin + (waited ? 0 : 1), kTurnsOfAJob);
}

}  // namespace

bool is_a_nap(const Thread& thread, Moment deadline) {
  return deadline != kNever && thread.awaited != Awaited::kClients && thread.awaited != Awaited::kLock &&
         until(deadline) <= kLongestNap;
}

bool is_back_at_its_wait(const Thread& thread) { return thread.receiver.waits_in_a_row == kWaitsOfASpinner; }

bool may_have_handoff(const Thread& thread) { return receivers.contains(thread) && may_any_have_handoff(); }

bool does_a_spinner_work() {
  for (const Thread& thread : receivers) {
    if (thread.receiver.spins && thread.receiver.work_since_spin == kTurnsOfAJob) return true;
  }
  return false;
}

void note_handoff(Suspect suspect) {
  if (receivers.empty()) [[likely]]
    return;
  scratch().handoff_rounds = begin_round();
  scratch().handoff_suspect = suspect;
}

// A child's proxy has no id.
void pass_handoff_to(Thread& woken) {
  if (!may_have_handoff(current_thread()) || woken.id == 0) return;
  if (!receivers.contains(woken)) receivers.push_back(woken);
  woken.receiver.owes_a_wait = woken.receiver.is_proven = true;
  woken.receiver.spins = current_thread().receiver.spins;
}

void note_turn(Thread& thread, TurnEnd end) {
  Receiver& receiver = thread.receiver;
  const bool naps = thread.state == Thread::State::kBlocked && is_a_nap(thread, thread.due());
  if (end == TurnEnd::kBlocks && !naps) [[likely]] {
    if (receiver.waits_in_a_row + receiver.work_since_spin != 0)
      receiver.waits_in_a_row = receiver.work_since_spin = 0;
    if (!receivers.contains(thread)) return;
    thread.is_followed ? void(receiver.owes_a_wait = false) : remove(thread);
    return end_round_if_all_have_waited();
  }
  const bool waited = has_waited(thread, end);
  count_turn(receiver, waited);
  if (naps) receiver.work_since_spin = 0;
  const bool has_job = receiver.work_since_spin == kTurnsOfAJob;
  if (!receivers.contains(thread)) {
    if (has_job || thread.id == 0) return;
    receivers.push_back(thread);
  }
  if ((naps || is_back_at_its_wait(thread)) && !receiver.is_proven) receiver.is_proven = true;
  if ((naps || is_back_at_its_wait(thread)) && receiver.spins == naps) receiver.spins = !naps;
  if (!naps && is_back_at_its_wait(thread) && thread.idle_place != 0)
    thread.idle_place = 0;  // this is its place
  if (has_job && receiver.is_proven && (may_any_have_handoff() || thread.is_followed)) {
    if (has_handoffs())
      scratch().handoff_rounds = begin_round();  // turns that pass for waits must not add up
    return;
  }
  if (has_job) remove(thread);
  if (waited && receiver.owes_a_wait) receiver.owes_a_wait = false;
  end_round_if_all_have_waited();
}

void forget_handoffs_of(Thread& thread) {
  if (receivers.contains(thread)) remove(thread);
  end_round_if_all_have_waited();
}

void forget_handoffs() {
  scratch().handoff_rounds = 0;
  for (Thread& thread : receivers) {
    if (thread.receiver.work_since_spin == kTurnsOfAJob) remove(thread);
  }
}

}  // namespace ccr::posix
