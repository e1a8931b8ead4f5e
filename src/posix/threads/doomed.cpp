#include "posix/threads/doomed.h"

#include "posix/base/calls.h"
#include "posix/base/setbacks.h"
#include "posix/threads/futex.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

constexpr ConnectionId kFirstOfThreads = kOutboundBit | kOutboundBit >> 1;  // far beyond any dial

ConnectionId live_slot;  // in its place in an id

}  // namespace

// While a request or a signal can still be undone, that is the better way.
void blame_own_crash_on(const Thread& thread) {
  if (thread.last_client == kNoConnection || live_slot == 0 || has_open_requests() ||
      scratch().is_signal_uncommitted || !does_any_await(Awaited::kClients))
    return;
  runtime::blame({static_cast<uint32_t>(EventKind::kData), live_slot | (kFirstOfThreads + thread.id)});
}

ConnectionId stop_doomed_thread(ConnectionId aborted) {
  Thread* const thread =
      aborted > kFirstOfThreads ? find_thread(static_cast<int>(aborted - kFirstOfThreads)) : nullptr;
  if (thread == nullptr || thread->state == Thread::State::kStopped) return kNoConnection;
  stop_thread(*thread);
  wake_all_futexes();  // it may have taken a wake that it will not pass on
  note_setback();
  report(Reason::kThreadStopped, thread->id);
  return thread->last_client;
}

void note_route(ConnectionId route) {
  if (route != 0) live_slot = route;
}

void note_closed_slot(ConnectionId member) {
  if (member >> kSlotShift == live_slot >> kSlotShift) live_slot = 0;
}

}  // namespace ccr::posix
