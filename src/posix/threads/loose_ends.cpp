#include "posix/threads/loose_ends.h"

#include <bit>

#include "posix/base/calls.h"
#include "posix/entry/layer_stack.h"
#include "posix/threads/deadline.h"
#include "posix/threads/ending.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

using Followed = Scratch::Followed;

constexpr Duration kLongestSleep = 3s, kLongestWaitForALook = 100ms;
constexpr int kPlaceBits = 10;
constexpr uint16_t kPlaceOfClients = 0;

std::span<ConnectionId> unanswered() { return {scratch().unanswered, scratch().unanswered_count}; }
std::span<Followed> followed() { return {scratch().followed, scratch().followed_count}; }
Followed& record_of(const Thread& thread) {
  return *std::ranges::find(followed(), &thread, &Followed::thread);
}

// Stacks begin alike within a page, so this tells a call path's depth in any thread.
uint16_t place_of_wait(Moment deadline) {
  auto frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  if (is_on_layer_stack(frame)) frame = trapped_registers().stack_pointer;
  const Awaited awaited = current_thread().awaited;
  const uint64_t kind = awaited == Awaited::kTime
                            ? 4 + std::bit_width(static_cast<uint64_t>(until(deadline) / 3ms)) / 2
                            : static_cast<uint64_t>(awaited);
  return 1 + ((kind * kPageSize + frame % kPageSize) * 0x9e3779b97f4a7c15 >> (64 - kPlaceBits));
}

void follow(Thread& thread, Followed record) {
  if (scratch().followed_count == std::size(scratch().followed)) return;
  record.thread = &thread;
  record.spins = thread.receiver.is_proven;
  scratch().followed[scratch().followed_count++] = record;
  thread.is_followed = true;
}

// It may have handed the request on.
void finish_following(Thread& thread) {
  if (!thread.is_followed) return;
  const Suspect suspect = record_of(thread).suspect;
  stop_following(thread);
  note_handoff(suspect);
}

bool may_follow(const Thread& self, Moment deadline) {
  if (self.has_request ? !is_a_connection_to_blame() : !may_have_handoff(self) || is_a_nap(self, deadline))
    return false;
  return self.awaited != Awaited::kTime || until(deadline) <= kLongestSleep;
}

void give_up(Thread& thread) {
  if (!has_ended()) report(Reason::kRequestOverdue);
  stop_following(thread);
}

bool is_any_left(Deadline& deadline) {
  runtime::for_each_later_sender(note_answered);  // what it has sent may be only a part
  deadline.update();
  for (size_t left = followed().size(); left-- > 0;) {
    Thread& thread = *followed()[left].thread;
    if (followed()[left].spins && is_back_at_its_wait(thread)) {
      finish_following(thread);
    } else if (has_ended() || deadline.has_passed_for(thread, owes_answer(thread))) {
      give_up(thread);
    }
  }
  if (has_handoffs() && (has_ended() || deadline.has_passed_for_handoffs())) {
    if (!has_ended()) report(Reason::kRequestOverdue);
    forget_handoffs();
  }
  return !followed().empty() || has_handoffs() ||
         (!unanswered().empty() && !has_ended() && !deadline.has_passed_for_input());
}

}  // namespace

bool owes_answer(const Thread& thread) { return std::ranges::count(unanswered(), thread.client) != 0; }

void note_unanswered(ConnectionId client) {
  if (is_outbound(client) || scratch().unanswered_count == std::size(scratch().unanswered)) return;
  if (std::ranges::count(unanswered(), client) == 0)
    scratch().unanswered[scratch().unanswered_count++] = client;
}

// One that awaits clients would have been woken if it wanted this.
void note_unseen_input(ConnectionId client) {
  if (is_outbound(client) || does_any_await(Awaited::kClients)) return;
  scratch().has_unseen_input = true;
  if (scratch().unseen_since == Time()) scratch().unseen_since = guest::monotonic_now();
  note_unanswered(client);
}

void note_answered(ConnectionId client) {
  if (const auto found = std::ranges::find(unanswered(), client); found != unanswered().end())
    *found = scratch().unanswered[--scratch().unanswered_count];
}

// A thread has done with a request once it waits for clients, or where it waited before it had one.
void follow_wait(Moment deadline) {
  Thread& self = current_thread();
  const bool awaits_clients = self.awaited == Awaited::kClients;
  const uint16_t place = awaits_clients ? kPlaceOfClients : place_of_wait(deadline);
  if (awaits_clients || (!self.has_request && !self.is_followed && !may_have_handoff(self)))
    self.idle_place = place;
  if (place == self.idle_place) return finish_following(self);
  if (self.is_followed || !may_follow(self, deadline)) return;
  const Suspect suspect = has_open_requests() ? runtime::suspect() : scratch().handoff_suspect;
  if (!self.has_request) self.client = suspect.connection;
  follow(self, {.suspect = suspect});
}

// One that spins by yielding is a receiver of handoffs instead.
void follow_yield() {
  Thread& self = current_thread();
  if (self.has_request && !self.is_followed && !self.receiver.is_proven && is_a_connection_to_blame())
    follow(self, {.suspect = runtime::suspect()});
}

void follow_wake(Thread& woken) {
  const Thread& self = current_thread();
  if (!self.is_followed || woken.is_followed || woken.id == 0) return;
  woken.client = self.client;
  follow(woken, record_of(self));
}

void stop_following(Thread& thread) {
  if (!thread.is_followed) return;
  thread.is_followed = false;
  Followed& record = record_of(thread);
  record = scratch().followed[--scratch().followed_count];
}

void blame_a_loose_end(const Thread& thread) {
  if (thread.is_followed) return runtime::blame(record_of(thread).suspect);
  if (!unanswered().empty()) return runtime::blame(unanswered().back());
  runtime::blame(followed().empty() ? scratch().handoff_suspect : followed().back().suspect);
}

bool has_loose_ends() { return !unanswered().empty() || !followed().empty() || has_handoffs(); }

Time end_of_wait_for_a_look() {
  if (!scratch().has_unseen_input || runtime::is_epoch_wanted()) return {};
  return scratch().unseen_since + kLongestWaitForALook;
}

void tie_loose_ends() {
  for (Deadline deadline; is_any_left(deadline);) {
    runtime::put_off_hang();
    run_without_input();
    finish_requests();
  }
  scratch().unanswered_count = 0;
  scratch().has_unseen_input = false;
}

}  // namespace ccr::posix
