#include "posix/threads/scheduler.h"

#include "posix/threads/clocks.h"
#include "posix/threads/handoffs.h"
#include "posix/threads/loose_ends.h"
#include "posix/threads/neglect.h"
#include "posix/threads/requests.h"
#include "posix/threads/spinning.h"

namespace ccr::posix {
namespace {

// The first tick may come at any time, so only the second shows that a slice has been long.
constexpr int kReadyTicks = 2, kBusyTicks = 1;
constexpr Duration kBusySlice = 500us;
constexpr Duration kBacklogLookInterval = 1ms;
constexpr int kPollsBeforeYield = 16;

using Queue = List<Thread, &Thread::in_queue>;
constinit Queue ready, yielded, busy;
bool are_stopped;
bool times_threads;  // costs two readings of the clock for each switch

Duration machine_time() { return guest::monotonic_now().time_since_epoch(); }

void run(Thread& thread) {
  if (thread.state == Thread::State::kStopped) return;
  const uintptr_t own_pointer = thread_pointer();
  scratch().current = &thread;
  note_progress();
  const std::optional<Suspect> displaced = begin_turn(thread);
  if (times_threads) thread.cpu_time -= machine_time();
  if (thread.thread_pointer != own_pointer) set_thread_pointer(thread.thread_pointer);
  if (thread.around_turn != nullptr) thread.around_turn();
  const int ticks_left = scratch().ticks_left;
  {
    const TurnWatch watch(thread);
    thread.context = switch_to(thread.context);
  }
  if (scratch().ticks_left != ticks_left) thread.ticks += ticks_left - scratch().ticks_left;
  if (thread.around_turn != nullptr) thread.around_turn();
  if (thread.thread_pointer != own_pointer) set_thread_pointer(own_pointer);
  if (times_threads) thread.cpu_time += machine_time();
  scratch().current = nullptr;
  end_turn(displaced);
  if (thread.state == Thread::State::kEnded) delete &thread;
}

void run_slice(int ticks, Moment end) {
  set_in_layer(true);
  scratch().ticks_left = ticks;
  scratch().slice_end = end;
  while (!ready.empty() && !are_stopped) {
    run(*ready.pop_front());
    if (is_slice_over()) busy.take_all_from(ready);
  }
}

void leave() { scratch().scheduler_stack = switch_to(scratch().scheduler_stack); }

void wait_in(Queue& queue) {
  queue.push_back(current_thread());
  leave();
}

// Until then libc is starting, and its one thread has nothing to switch to.
bool has_scheduler() { return scratch().scheduler_stack != 0; }

// Input waits while another thread has a request. As on Linux, what came in time must not be taken for
// silence. A place that an earlier process noted is only a bound.
bool may_have_timely_input(Thread& thread) {
  if (thread.awaited != Awaited::kClients) return false;
  if (scratch().delays_clients) return true;
  if (runtime::later_input() != runtime::Waiting::kClient) return false;
  const uint64_t arrived = runtime::end_of_arrived_input();
  if (thread.timely_input_end == 0 || thread.timely_input_end > arrived) thread.timely_input_end = arrived;
  return runtime::end_of_taken_input() < thread.timely_input_end;
}

}  // namespace

void give_request_to_ready_threads() {
  for (Thread& thread : ready) begin_request(thread);
}

void run_ready_threads() {
  ready.take_all_from(yielded);
  run_slice(kReadyTicks, 0ns);
}

void run_busy_thread() {
  if (Thread* thread = busy.pop_front()) ready.push_back(*thread);
  run_slice(kBusyTicks, now() + kBusySlice);
}

bool has_busy_threads() { return !busy.empty() && !are_stopped; }
bool is_idle() { return (busy.empty() && yielded.empty()) || are_stopped; }
void schedule_next_turn() {
  if (!is_idle()) want_timer(next_turn());
}

void stop_all_threads() { are_stopped = true; }

void stop_thread(Thread& thread) {
  end_request(thread);
  stop_following(thread);
  forget_handoffs_of(thread);
  thread.state = Thread::State::kStopped;
  thread.set(kNever);
  thread.blocked_signals = ~SignalSet{0};
  thread.awaited_signals = 0;
}

void make_ready(Thread& thread) {
  thread.state = Thread::State::kRunnable;
  ready.push_back(thread);
  if (scratch().current != nullptr) pass_request_to(thread);
}

void wake(Thread& thread) {
  if (thread.state == Thread::State::kBlocked) make_ready(thread);
}

void interrupt(Thread& thread) {
  thread.interrupted = true;
  wake(thread);
}

void Thread::ring(Moment /*due*/) {
  if (state == State::kBlocked && may_have_timely_input(*this)) return set(after(kBacklogLookInterval));
  timed_out = state == State::kBlocked;
  wake(*this);
}

long block(Moment deadline, Awaited awaited) {
  Thread& self = current_thread();
  if (self.interrupted) {
    self.had_deadline = deadline != kNever;
    return -EINTR;
  }
  if (deadline == kAtOnce) return -ETIMEDOUT;
  if (!has_scheduler()) guest::die({"has a malloc that waits while libc starts"});
  self.state = Thread::State::kBlocked;
  self.timed_out = false;
  self.timely_input_end = 0;
  self.awaited = awaited;
  note_wait(deadline);
  self.set(deadline);
  if (awaited == Awaited::kLock) note_lock_waiters(+1);
  leave();
  if (awaited == Awaited::kLock) note_lock_waiters(-1);
  self.set(kNever);
  return self.timed_out ? -ETIMEDOUT : 0;
}

void yield() {
  note_idle_call(IdleCall::kYield);
  follow_yield();
  end_request(current_thread());
  if (has_scheduler()) wait_in(yielded);
}

void give_way() {
  heed_refusals();
  wait_in(ready);
}

void end_current_thread() {
  end_request(current_thread());
  stop_following(current_thread());
  current_thread().state = Thread::State::kEnded;
  leave();
  __builtin_unreachable();
}

void note_time(Moment time) {
  note_idle_call(IdleCall::kClock);
  if (is_in_busy_slice() && time >= scratch().slice_end) scratch().ticks_left = 0;
}

void note_fruitless_call() {
  note_look(Look::kAtOneFile);
  note_empty_poll();
}

void note_empty_poll() {
  note_idle_call(IdleCall::kPoll);
  if (++scratch().fruitless_polls >= kPollsBeforeYield) yield();
}

// While a thread runs, its field lacks the machine's time.
Duration time_run(Thread& thread) {
  if (!std::exchange(times_threads, true)) {
    int64_t all_ticks = 1;
    for (const Thread& one : all_threads()) all_ticks += one.ticks;
    const Duration of_a_tick = read_process_time() / all_ticks;
    for (Thread& one : all_threads()) one.cpu_time = one.ticks * of_a_tick;
    current_thread().cpu_time -= machine_time();
  }
  return thread.cpu_time + (&thread == &current_thread() ? machine_time() : 0ns);
}

}  // namespace ccr::posix
