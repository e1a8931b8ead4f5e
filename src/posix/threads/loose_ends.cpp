#include "posix/threads/loose_ends.h"

#include <bit>

#include "posix/entry/layer_stack.h"
#include "posix/threads/ending.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

using Followed = Scratch::Followed;

// How long an epoch stays open: for any loose end, and for a thread whose client has no answer yet. The last
// is for such a thread while some thread computes, and for one sleep.
constexpr Duration kShortBound = 250ms, kBound = 1s, kLongBound = 3s;
// A place where waits delay others for longer than this is passed over for a while, and then ever longer.
constexpr Duration kHarmlessDelay = 2ms;
// The program's clock runs on, so it would take clients whom a hold keeps waiting for silent.
constexpr Duration kLongestDelay = 100ms, kTimeToRespond = 20ms;
constexpr Duration kFirstRespite = 1min, kLongestRespite = 24h;
constexpr int kPlaceBits = 10;
constexpr uint16_t kPlaceOfUnanswered = 0;

struct Respite {
  Moment until;
  Duration length;
};
constinit Respite respites[(1 << kPlaceBits) + 1]{};

std::span<ConnectionId> unanswered() { return {scratch().unanswered, scratch().unanswered_count}; }
std::span<Followed> followed() { return {scratch().followed, scratch().followed_count}; }
Followed& record_of(const Thread& thread) {
  return *std::ranges::find(followed(), &thread, &Followed::thread);
}
bool is_passed_over(uint16_t place) { return now() < respites[place].until; }

void pass_over(uint16_t place) {
  if (is_passed_over(place)) return;
  const Duration length = std::clamp(8 * respites[place].length, kFirstRespite, kLongestRespite);
  respites[place] = {after(length), length};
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
  scratch().followed[scratch().followed_count++] = record;
  thread.is_followed = true;
}

bool may_follow(const Thread& self, uint16_t place, Moment deadline) {
  if (!self.has_request || !is_a_connection_to_blame() || is_passed_over(place)) return false;
  if (self.awaited == Awaited::kTime) return until(deadline) <= kLongBound;
  // It may await word of its client's next message, which cannot come until its answer is released.
  return deadline == kNever || owes_answer(self) || !does_any_await(Awaited::kClients);
}

bool does_a_wait_for_clients_expire(Moment by) {
  for (const Thread& thread : all_threads()) {
    if (thread.state == Thread::State::kBlocked && thread.awaited == Awaited::kClients && thread.due() <= by)
      return true;
  }
  return false;
}

class Hold {
 public:
  bool lasts() {
    const Moment time = now();
    if (others_wait_since_ == kNever &&
        (runtime::is_epoch_wanted() || runtime::later_input() == runtime::Waiting::kClient))
      others_wait_since_ = time;
    runtime::for_each_later_sender(note_answered);  // what it has sent may be only a part
    const Duration delay = time - std::min(time, others_wait_since_);
    const Moment next_work = is_idle() ? next_alarm() : time;
    const bool must_end =
        others_wait_since_ != kNever && (next_work > others_wait_since_ + kLongestDelay ||
                                         does_a_wait_for_clients_expire(next_work + kTimeToRespond));
    for (size_t left = followed().size(); left-- > 0;) {
      const Followed& one = followed()[left];
      const bool owes = owes_answer(*one.thread);
      const Moment end = std::clamp(one.wakes_at, began_, began_ + kLongBound) + (!owes       ? kShortBound
                                                                                  : is_idle() ? kBound
                                                                                              : kLongBound);
      const bool was_in_vain = next_work >= end && time - began_ > kLongestDelay;
      if (was_in_vain || (delay > kHarmlessDelay && (must_end || !owes))) pass_over(one.place);
      if (must_end || next_work >= end || has_ended()) stop_following(*one.thread);
    }
    if (has_ended()) forget_handoffs();
    if (!followed().empty() || has_handoffs()) return true;
    if (unanswered().empty() || next_work >= began_ + kShortBound || has_ended() || !awaits_answers_)
      return false;
    if (delay > kHarmlessDelay) pass_over(kPlaceOfUnanswered);
    return !must_end;
  }

 private:
  const Moment began_ = now();
  const bool awaits_answers_ = began_ >= respites[kPlaceOfUnanswered].until;
  Moment others_wait_since_ = kNever;
};

}  // namespace

bool owes_answer(const Thread& thread) { return std::ranges::count(unanswered(), thread.client) != 0; }

void note_unanswered(ConnectionId client) {
  if (is_outbound(client) || scratch().unanswered_count == std::size(scratch().unanswered)) return;
  if (std::ranges::count(unanswered(), client) == 0)
    scratch().unanswered[scratch().unanswered_count++] = client;
}

void note_answered(ConnectionId client) {
  if (const auto found = std::ranges::find(unanswered(), client); found != unanswered().end())
    *found = scratch().unanswered[--scratch().unanswered_count];
}

// A thread has done with a request once it waits for clients, or where it waited before it had one.
void follow_wait(Moment deadline) {
  Thread& self = current_thread();
  const bool awaits_clients = self.awaited == Awaited::kClients;
  const uint16_t place = awaits_clients ? kPlaceOfUnanswered : place_of_wait(deadline);
  if (awaits_clients || (!self.has_request && !self.is_followed)) self.idle_place = place;
  if (place == self.idle_place) return stop_following(self);
  if (self.is_followed || !may_follow(self, place, deadline)) return;
  follow(self, {.suspect = runtime::suspect(),
                .wakes_at = self.awaited == Awaited::kTime ? deadline : kAtOnce,
                .place = place});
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

void tie_loose_ends() {
  for (Hold hold; hold.lasts();) {
    runtime::put_off_hang();
    run_without_input();
    finish_requests();
  }
  scratch().unanswered_count = 0;
}

}  // namespace ccr::posix
