#include "posix/threads/neglect.h"

#include "posix/base/runtime.h"
#include "posix/threads/ending.h"
#include "posix/threads/futex.h"
#include "posix/threads/requests.h"

namespace ccr::posix {
namespace {

int lock_waiters;

bool is_a_client_locked_out() {
  if (lock_waiters == 0) return false;
  for (const Thread& thread : all_threads()) {
    if (!awaits(thread, Awaited::kLock) || thread.client == kNoConnection || thread.has_replied) continue;
    const Thread* holder = holder_of_awaited_mutex(thread);
    if (holder == nullptr || !awaits(*holder, Awaited::kClients)) return true;  // or they take turns at that
  }
  return false;
}

// Returns when it will have lasted too long.
Moment watch(Duration& since, bool holds) {
  if (!holds) {
    since = 0ns;
    return kNever;
  }
  if (since == 0ns) since = now();
  return since + runtime::hang_limit();
}

}  // namespace

void note_interest_in_clients() { scratch().unread_since = 0ns; }
void note_service() { scratch().unread_since = scratch().locked_out_since = 0ns; }
void note_lock_waiters(int change) { lock_waiters += change; }

void watch_for_neglect(bool is_input_unread) {
  const bool is_ignored = is_input_unread && !has_ended() && !does_any_await(Awaited::kClients);
  const Moment limit = std::min(watch(scratch().unread_since, is_ignored),
                                watch(scratch().locked_out_since, !has_ended() && is_a_client_locked_out()));
  const bool neglects = limit != kNever && now() >= limit;
  auto& shown = guest::shared().status.neglects_clients;
  if ((shown.load(std::memory_order_relaxed) != 0) != neglects) shown.store(neglects ? 1 : 0);
  if (!neglects) want_timer(limit);
}

}  // namespace ccr::posix
