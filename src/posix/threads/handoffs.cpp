#include "posix/threads/handoffs.h"

#include "posix/base/runtime.h"

namespace ccr::posix {
namespace {

constexpr int kMostStages = 4;
constexpr int kSpareRounds = 1;  // a turn in which a thread got nowhere passes for a wait
// About 15 ms of work. A thread that needs more may be writing a crash report, or have a job of its own, for
// which no reply should wait. So it earns that many once in each respite, and may save up for about a second.
constexpr int kMostTurns = 256;
constexpr Duration kRespite = 10s, kLongestSaving = 64 * kRespite;

// Those that spin, and those that they have woken. A spinner stays through the rounds, however long it works.
constinit List<Thread, &Thread::in_receivers> receivers;

// A child's proxy has no id.
bool may_receive(const Thread& thread) { return thread.id != 0 && now() >= thread.habits.passed_over_until; }

bool does_any_owe_a_wait() {
  for (const Thread& thread : receivers) {
    if (thread.habits.owes_a_wait) return true;
  }
  return false;
}

int begin_round() {
  int count = 0;
  for (Thread& thread : receivers) {
    thread.habits.owes_a_wait = true;
    ++count;
  }
  return count;
}

void end_round_if_all_have_waited() {
  if (!has_handoffs() || does_any_owe_a_wait()) return;
  if (--scratch().handoff_rounds != 0 && begin_round() == 0) scratch().handoff_rounds = 0;
}

bool take_more_turns(Habits& habits) {
  scratch().handoff_turns = kMostTurns;
  habits.turns_repaid_at = std::max(habits.turns_repaid_at, now()) + kRespite;
  return habits.turns_repaid_at < after(kLongestSaving);
}

void remove(Thread& thread) {
  thread.habits.owes_a_wait = false;
  receivers.erase(thread);
}

}  // namespace

void note_handoff() {
  if (receivers.empty()) [[likely]]
    return;
  scratch().handoff_rounds = std::min(begin_round(), kMostStages) + kSpareRounds;
  scratch().handoff_turns = kMostTurns;
  scratch().handoff_suspect = runtime::suspect();
}

void pass_handoff_to(Thread& woken) {
  if (!has_handoffs() || !current_thread().habits.owes_a_wait || !may_receive(woken)) return;
  if (!receivers.contains(woken)) receivers.push_back(woken);
  woken.habits.owes_a_wait = true;
}

void note_turn(Thread& thread, bool has_waited) {
  Habits& habits = thread.habits;
  if (!receivers.contains(thread)) {
    if (habits.is_restless && has_waited && may_receive(thread)) receivers.push_back(thread);
    return;
  }
  if (habits.owes_a_wait && has_handoffs() && --scratch().handoff_turns == 0 && !take_more_turns(habits))
    return forget_handoffs();
  if (!habits.is_restless || (habits.spin_score == 0 && !has_handoffs())) remove(thread);
  // Long work has many turns that pass for waits, which must not add up.
  if (habits.is_restless && habits.spin_score == 0 && has_handoffs())
    scratch().handoff_rounds = kMostStages + kSpareRounds;
  if (has_waited && habits.owes_a_wait) habits.owes_a_wait = false;
  end_round_if_all_have_waited();
}

void forget_handoffs_of(Thread& thread) {
  if (receivers.contains(thread)) remove(thread);
  end_round_if_all_have_waited();
}

void forget_handoffs() {
  scratch().handoff_rounds = 0;
  for (Thread& thread : receivers) {
    if (!thread.habits.owes_a_wait && thread.state == Thread::State::kRunnable) continue;
    thread.habits.passed_over_until = after(kRespite);
    remove(thread);
  }
}

}  // namespace ccr::posix
