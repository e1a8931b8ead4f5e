#include "posix/threads/requests.h"

#include "posix/base/calls.h"
#include "posix/threads/ending.h"
#include "posix/threads/futex.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/loose_ends.h"
#include "posix/threads/neglect.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

using runtime::Waiting;

constexpr Duration kPatience = 1s;  // of clients whom another thread could serve
constexpr Duration kLongestNap = 3s;
constexpr timespec kNapStep{0, 100'000};
constexpr int kLooksThatAreAWait = 16;

channel::Status& status() { return guest::shared().status; }

void note_dealing_with_clients() {
  note_interest_in_clients();
  scratch().has_unseen_input = false;
  scratch().others_serve |= !current_thread().has_request;
}

bool is_a_client_to_blame() {
  const uint32_t activity = status().activity.load();
  return activity != channel::Status::kInTimer && is_clients_input(static_cast<EventKind>(activity));
}

// Those that sleep are followed as loose ends instead, so that other input goes on.
void end_sleepers_requests() {
  for (Thread& thread : all_threads()) {
    if (awaits(thread, Awaited::kTime)) end_request(thread);
  }
}

// No time can end the wait of a request for a lock.
bool is_deadlocked() {
  for (const Thread& thread : all_threads()) {
    if (!thread.has_request) continue;
    const Thread* holder = awaits(thread, Awaited::kLock) ? holder_of_awaited_mutex(thread) : &thread;
    const bool may_go_on =
        holder != nullptr ? !awaits(*holder, Awaited::kLock) : !is_idle() || next_alarm() != kNever;
    if (may_go_on) return false;
  }
  return true;
}

bool does_another_client_wait() {
  const ConnectionId answered = scratch().replied_to;
  return runtime::later_input() == Waiting::kClient || scratch().replied_to_several ||
         (answered != kNoConnection && answered != runtime::suspect().connection);
}

class Patience {
 public:
  bool lasts() {
    if (has_ended()) return false;
    const Time time = guest::monotonic_now();
    if (scratch().others_serve) end_sleepers_requests();
    if (does_any_await(Awaited::kTime, true)) {
      runtime::put_off_hang();
      return time - began_ <= kLongestNap;
    }
    if (!has_open_requests()) return false;
    const bool others_can = can_others_serve(), is_behind_lock = does_any_await(Awaited::kLock, true);
    // To commit this would serve nobody. Once it keeps another client waiting, it is left to the host, which
    // takes it for a hang. The holder of a lock that it only waits for has been committed already.
    if (!others_can && is_a_client_to_blame() && (is_behind_lock ? is_deadlocked() : has_busy_threads())) {
      if (!is_behind_lock && !does_another_client_wait()) runtime::put_off_hang();
      return true;
    }
    if (!has_busy_threads()) return false;
    runtime::put_off_hang();
    const bool does_any_wait =
        is_behind_lock || runtime::later_input() != Waiting::kNothing || runtime::is_epoch_wanted();
    // Only for the first in line, or a lock that is held for long would cost each in turn the whole limit.
    if (is_behind_lock && !does_any_await(Awaited::kLock)) runs_since_ = time;
    const bool is_over =
        time - began_ >= runtime::hang_limit() || (others_can && time - runs_since_ >= kPatience);
    if (is_over && does_any_wait) report(Reason::kRequestOverdue);
    return !is_over || !does_any_wait;
  }

 private:
  const Time began_ = guest::monotonic_now();
  Time runs_since_ = began_;
};

}  // namespace

bool does_any_await(Awaited what, bool has_request) {
  for (const Thread& thread : all_threads()) {
    if (awaits(thread, what) && thread.has_request == has_request) return true;
  }
  return false;
}

bool is_a_connection_to_blame() {
  const uint32_t activity = status().activity.load();
  return activity != 0 && activity < channel::Status::kInTimer &&
         has_connection(static_cast<EventKind>(activity));
}

// A child's proxy has no id, and runs none of the program's code.
void begin_request(Thread& thread, ConnectionId client) {
  if (thread.id == 0) return;
  if (!std::exchange(thread.has_request, true)) ++scratch().open_requests;
  thread.client = client;
  thread.has_replied = false;
  thread.looks = 0;
  if (thread.receiver.waits_in_a_row != 0) thread.receiver.waits_in_a_row = 0;
}

void end_request(Thread& thread) {
  if (!std::exchange(thread.has_request, false)) return;
  --scratch().open_requests;
  if (is_a_connection_to_blame()) note_handoff(runtime::suspect());
}

std::optional<Suspect> begin_turn(const Thread& thread) {
  scratch().refusals_seen = status().heap.refusals.load(std::memory_order_relaxed);
  if (thread.has_request && thread.client != kNoConnection) runtime::blame(thread.client);
  if (thread.has_request || !has_loose_ends()) return std::nullopt;
  const Suspect displaced = runtime::suspect();
  blame_a_loose_end(thread);
  return displaced;
}

void end_turn(std::optional<Suspect> displaced) {
  if (displaced) runtime::blame(*displaced);
  if (status().heap.refusals.load(std::memory_order_relaxed) != scratch().refusals_seen) note_setback();
}

void take_request_of(ConnectionId client) {
  note_interest_in_clients();
  scratch().has_unseen_input = false;
  begin_request(current_thread(), client);
  note_unanswered(client);
  runtime::blame(client);
}

void pass_request_to(Thread& woken) {
  heed_refusals();
  if (woken.has_request) return;
  if (current_thread().has_request) {
    begin_request(woken, (woken.is_followed ? woken : current_thread()).client);
  } else {
    follow_wake(woken);
    pass_handoff_to(woken);
  }
}

void heed_refusals() {
  if (!current_thread().has_request && status().heap.refusals.load() != scratch().refusals_seen)
    begin_request(current_thread());
}

// Some sleep for a moment before they abort, to let a log drain. Only a lone thread can do so at no cost.
void note_wait(Moment deadline) {
  Thread& self = current_thread();
  follow_wait(deadline);
  if (self.awaited == Awaited::kLock) return heed_refusals();
  const bool owes_reply =
      self.has_request && self.client != kNoConnection && !self.has_replied && self.looks == 0;
  if (self.awaited != Awaited::kTime || !owes_reply || until(deadline) > kLongestNap ||
      does_any_await(Awaited::kClients))
    end_request(self);
}

void note_reply(ConnectionId to) {
  note_answered(to);
  note_answered(current_thread().client);
  note_service();
  scratch().others_serve |= !current_thread().has_request;
  const ConnectionId before = std::exchange(scratch().replied_to, to);
  scratch().replied_to_several |= before != kNoConnection && before != to;
  current_thread().has_replied = true;
}

// One is too few, since some poll between reading a request and handling it. A server that loads its data may
// look for clients all the while, only to put them off.
void note_look(Look look) {
  Thread& self = current_thread();
  note_dealing_with_clients();
  if (!self.has_request) return;
  const int as_many_as_a_wait = self.has_replied ? 2 : look == Look::kPoll ? 4 : kLooksThatAreAWait;
  self.looks = std::min(self.looks + kLooksThatAreAWait / as_many_as_a_wait, kLooksThatAreAWait);
  if (self.looks == kLooksThatAreAWait && !runtime::is_starting()) end_request(self);
}

bool can_others_serve() { return scratch().others_serve || does_any_await(Awaited::kClients); }

void run_without_input() {
  if (timespec left{}; is_idle()) guest::system_call(SYS_nanosleep, &kNapStep, &left);
  ring_alarms_until(now());
  run_ready_threads();
  run_busy_thread();
}

void finish_requests() {
  if (!has_open_requests()) [[likely]]
    return;
  scratch().others_serve = false;
  for (Patience patience; patience.lasts();) run_without_input();
  end_all_requests();
}

void end_all_requests() {
  if (!has_open_requests()) return;
  for (Thread& thread : all_threads()) {
    if (thread.has_request) end_request(thread);
  }
}

}  // namespace ccr::posix
