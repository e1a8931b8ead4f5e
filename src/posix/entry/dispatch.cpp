#include "posix/entry/dispatch.h"

#include "posix/base/calls.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {

long dispatch(long number, const long* arguments, void (*before_restart)()) {
  scratch().call = number;
  if (static_cast<size_t>(number) >= Scratch::kCallCount || scratch().answers[number].invoke == nullptr)
    return refuse(ENOSYS, Reason::kMissingCall);
  const Scratch::Answer& answer = scratch().answers[number];
  for (const Thread& self = current_thread();; scratch().call = number) {
    const long result = answer.invoke(answer.function, arguments);
    if (is_slice_over()) [[unlikely]]
      give_way();
    if (!self.interrupted && !self.usually_blocked) [[likely]]
      return result;
    const bool may_restart = answer.restarts && !self.had_deadline;
    const Handlers ran = run_handlers();
    const bool restarts = ran == Handlers::kNone || (ran == Handlers::kAllRestart && may_restart);
    if (result != -EINTR || !restarts) return result;
    set_in_layer(false);
    if (before_restart != nullptr) before_restart();
    set_in_layer(true);
  }
}

}  // namespace ccr::posix
