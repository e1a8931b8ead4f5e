#include "posix/threads/signals.h"

#include <ucontext.h>

#include <bit>

#include "guest/float_control.h"
#include "guest/own_stacks.h"
#include "posix/base/calls.h"
#include "posix/entry/layer_stack.h"
#include "posix/fork/child.h"
#include "posix/fork/waiting.h"
#include "posix/threads/ending.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

// As the kernel lays it out.
struct Action {
  static constexpr uintptr_t kDefault = 0, kIgnore = 1;

  uintptr_t handler;
  uint64_t flags, restorer;
  SignalSet mask;
};

constexpr SignalSet kUnblockable = set_of(SIGKILL) | set_of(SIGSTOP);
constexpr SignalSet kHarmless = set_of(SIGCHLD) | set_of(SIGCONT) | set_of(SIGURG) | set_of(SIGWINCH) |
                                set_of(SIGTSTP) | set_of(SIGTTIN) | set_of(SIGTTOU);
constexpr int kFirstQueued = 32;
constexpr size_t kMaxQueued = 1024;

Action actions[65];
constinit Lasting<PendingSignals> lasting_signals;
constexpr auto& of_process = lasting_signals.value;
void (*on_pending)();

bool is_ignored(int signal) {
  const uintptr_t handler = actions[signal].handler;
  return handler == Action::kIgnore || (handler == Action::kDefault && (kHarmless & set_of(signal)) != 0);
}

std::optional<siginfo_t> take_from(PendingSignals& pending, SignalSet wanted) {
  if ((pending.set & wanted) == 0) return std::nullopt;
  const int signal = std::countr_zero(pending.set & wanted) + 1;
  const auto first = std::ranges::find(pending.queue, signal, &siginfo_t::si_signo);
  const siginfo_t info = *first;
  pending.queue.erase(first);
  if (std::ranges::count(pending.queue, signal, &siginfo_t::si_signo) == 0) pending.set &= ~set_of(signal);
  return info;
}

SignalSet open_to(const Thread& thread) { return ~thread.blocked_signals | thread.awaited_signals; }

// The sender goes first, so that it has handled its own signal when kill returns.
void find_takers() {
  SignalSet left = of_process.set;
  const auto offer = [&left](Thread& thread) {
    if ((left & open_to(thread)) != 0) interrupt(thread);
    left &= ~open_to(thread);
  };
  if (scratch().current != nullptr) offer(current_thread());
  if (left == 0) return;
  for (Thread& thread : all_threads()) offer(thread);
}

void set_blocked(SignalSet set) {
  Thread& self = current_thread();
  self.blocked_signals = set & ~kUnblockable;
  if ((self.pending_signals.set & open_to(self)) != 0) interrupt(self);
  find_takers();
}

uintptr_t own_frame() { return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)); }

bool is_on(const stack_t& stack) {
  const uintptr_t pointer = is_on_layer_stack(own_frame()) ? trapped_registers().stack_pointer : own_frame();
  return pointer - reinterpret_cast<uintptr_t>(stack.ss_sp) < stack.ss_size;
}

struct HandlerCall {
  static void run(void* argument) {
    auto& call = *static_cast<HandlerCall*>(argument);
    set_in_layer(false);
    reinterpret_cast<void (*)(int, siginfo_t*, void*)>(call.handler)(call.info.si_signo, &call.info,
                                                                     &call.context);
    set_in_layer(true);
  }

  uintptr_t handler;
  siginfo_t info;
  ucontext_t context{};
};

[[gnu::noinline]] void call_handler(const Action& action, const siginfo_t& info) {
  constexpr uintptr_t kRedZone = 128;
  HandlerCall call{action.handler, info};
  const stack_t& stack = current_thread().signal_stack;
  const bool changes_stack = (action.flags & SA_ONSTACK) != 0 && stack.ss_size != 0 && !is_on(stack);
  const uintptr_t other_top = reinterpret_cast<uintptr_t>(stack.ss_sp) + stack.ss_size;
  if (is_on_layer_stack(own_frame())) {
    const uintptr_t top = changes_stack ? other_top : trapped_registers().stack_pointer - kRedZone;
    ccr_posix_leave_stack(&call, HandlerCall::run, top & -16, layer_stack_top());
  } else if (changes_stack) {
    guest::call_on_stack(other_top & -16, [&] { HandlerCall::run(&call); });
  } else {
    HandlerCall::run(&call);
  }
}

long set_action(int signal, const Action* wish, Action* former) {
  if (!is_signal(signal) || (wish != nullptr && (kUnblockable & set_of(signal)) != 0)) return -EINVAL;
  const Action before = actions[signal];
  if (wish != nullptr) actions[signal] = *wish;
  if (former != nullptr) *former = before;
  if (wish == nullptr || !is_ignored(signal)) return 0;
  while (take_from(of_process, set_of(signal))) continue;
  for (Thread& thread : all_threads()) {
    while (take_from(thread.pending_signals, set_of(signal))) continue;
  }
  return 0;
}

long set_mask(int how, const SignalSet* set, SignalSet* former) {
  const SignalSet before = current_thread().blocked_signals;
  if (set != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
    set_blocked(how == SIG_BLOCK ? before | *set : how == SIG_UNBLOCK ? before & ~*set : *set);
  }
  if (former != nullptr) *former = before;
  return 0;
}

long set_signal_stack(const stack_t* wish, stack_t* former) {
  stack_t& stack = current_thread().signal_stack;
  stack_t before = stack;
  if (is_on(stack)) before.ss_flags = SS_ONSTACK;
  if (wish != nullptr) {
    if (is_on(stack)) return -EPERM;
    if ((wish->ss_flags & ~SS_DISABLE) != 0) return refuse_variant(EINVAL, wish->ss_flags);
    stack = wish->ss_flags == 0 ? *wish : stack_t{.ss_flags = SS_DISABLE};
  }
  if (former != nullptr) *former = before;
  return 0;
}

long await_signal(const SignalSet* wanted, siginfo_t* taken, const timespec* limit) {
  if (limit != nullptr && !is_valid(*limit)) return -EINVAL;
  const Moment deadline = limit != nullptr ? after(length_of(*limit)) : kNever;
  for (long result = 0;;) {
    if (const std::optional<siginfo_t> info = take_signal(*wanted & ~kUnblockable)) {
      if (taken != nullptr) *taken = *info;
      return info->si_signo;
    }
    if (result != 0) return result == -ETIMEDOUT ? -EAGAIN : result;
    current_thread().awaited_signals = *wanted;
    result = block(deadline);
    current_thread().awaited_signals = 0;
  }
}

long suspend(const SignalSet* blocked) {
  block_signals_for_this_call(blocked);
  while (block(kNever) == 0) continue;
  return -EINTR;
}

bool is_own_process(int id) { return id == process_id() || id == -process_id() || id == 0; }

long send_to_process(int process, int signal, const siginfo_t* info) {
  siginfo_t sent = info != nullptr ? *info : make_signal(signal, SI_USER);
  sent.si_signo = signal;
  if (is_childs_proxy()) sent.si_pid = running_child();
  if (process > 0 && process == running_child()) return signal_child(signal);
  if (!is_own_process(process)) return is_zombie(process) ? 0 : -ESRCH;
  if (process != process_id() && running_child() != 0) signal_child(signal);
  return send_signal(sent);
}

long send_to_thread(int process, int id, int signal, const siginfo_t* info) {
  Thread* const thread = find_thread(id);
  siginfo_t sent = info != nullptr ? *info : make_signal(signal, SI_TKILL);
  sent.si_signo = signal;
  return is_own_process(process) && thread != nullptr ? send_signal(sent, thread) : -ESRCH;
}

}  // namespace

siginfo_t make_signal(int signal, int code) {
  siginfo_t info{.si_signo = signal, .si_code = code};
  info.si_pid = process_id();
  info.si_uid = kUserId;
  return info;
}

long send_signal(const siginfo_t& info, Thread* thread) {
  const int signal = info.si_signo;
  if (!is_signal(signal)) return signal == 0 ? 0 : -EINVAL;
  if (signal == SIGSTOP) return refuse_variant(EPERM, signal);
  const Thread& judge = thread != nullptr ? *thread : *all_threads().first();
  if (is_ignored(signal) && (judge.blocked_signals & set_of(signal)) == 0) return 0;
  PendingSignals& pending = thread != nullptr ? thread->pending_signals : of_process;
  if (signal < kFirstQueued && (pending.set & set_of(signal)) != 0) return 0;
  if (signal >= kFirstQueued && info.si_code != SI_TIMER && pending.queue.size() >= kMaxQueued)
    return -EAGAIN;
  pending.queue.push_back(info);
  pending.set |= set_of(signal);
  if (thread != nullptr && (open_to(*thread) & set_of(signal)) != 0) interrupt(*thread);
  find_takers();
  if (on_pending != nullptr) on_pending();
  return 0;
}

Fate fate_of(int signal) {
  bool is_open = false;
  for (const Thread& thread : all_threads()) is_open |= (thread.blocked_signals & set_of(signal)) == 0;
  if (is_open && is_ignored(signal)) return Fate::kIgnored;
  return is_open && actions[signal].handler == Action::kDefault ? Fate::kFatal : Fate::kTaken;
}

bool wants_zombies() {
  return actions[SIGCHLD].handler != Action::kIgnore && (actions[SIGCHLD].flags & SA_NOCLDWAIT) == 0;
}

siginfo_t* find_pending_of_timer(int timer) {
  const auto find_in = [timer](PendingSignals& pending) -> siginfo_t* {
    for (siginfo_t& info : pending.queue) {
      if (info.si_code == SI_TIMER && info.si_timerid == timer) return &info;
    }
    return nullptr;
  };
  for (Thread& thread : all_threads()) {
    if (siginfo_t* info = find_in(thread.pending_signals)) return info;
  }
  return find_in(of_process);
}

SignalSet pending_signals() {
  return of_process.set | (scratch().current != nullptr ? current_thread().pending_signals.set : 0);
}

SignalSet unheeded_signals() {
  SignalSet set = current_thread().blocked_signals;
  for (int signal = 1; is_signal(signal); ++signal) set |= is_ignored(signal) ? set_of(signal) : 0;
  return set;
}

std::optional<siginfo_t> take_signal(SignalSet wanted) {
  const std::optional<siginfo_t> own = take_from(current_thread().pending_signals, wanted);
  return own ? own : take_from(of_process, wanted);
}

void forget_pending_signals() { of_process = current_thread().pending_signals = {}; }

void block_signals_for_this_call(const SignalSet* set) {
  if (set == nullptr) return;
  current_thread().usually_blocked = current_thread().blocked_signals;
  set_blocked(*set);
}

void block_usual_signals() {
  if (current_thread().usually_blocked)
    set_blocked(*std::exchange(current_thread().usually_blocked, std::nullopt));
}

Handlers run_handlers() {
  Thread& self = current_thread();
  const SignalSet usual = std::exchange(self.usually_blocked, std::nullopt).value_or(self.blocked_signals);
  Handlers ran = Handlers::kNone;
  std::optional<SignalSet>
      in_first;  // handler. Linux runs all that those let through before that one returns
  do {
    self.interrupted = false;
    std::optional<siginfo_t> info = take_signal(~self.blocked_signals);
    if (info && !is_ignored(info->si_signo)) {
      const int signal = info->si_signo;
      const Action action = actions[signal];
      if (action.handler == Action::kDefault) die_of(signal);
      if ((action.flags & SA_RESETHAND) != 0) actions[signal].handler = Action::kDefault;
      ran =
          std::max(ran, (action.flags & SA_RESTART) != 0 ? Handlers::kAllRestart : Handlers::kSomeInterrupt);
      set_blocked(self.blocked_signals | action.mask |
                  ((action.flags & SA_NODEFER) != 0 ? 0 : set_of(signal)));
      in_first = in_first.value_or(self.blocked_signals);
      const auto interrupted = guest::FloatControl::read();
      guest::FloatControl().restore();
      call_handler(action, *info);
      interrupted.restore();
    }
    if (in_first && (pending_signals() & ~*in_first) == 0) in_first.reset();
    set_blocked(in_first.value_or(usual));
  } while (self.interrupted);
  return ran;
}

void watch_signals(void (*notice)()) { on_pending = notice; }

void define_signal_calls() {
  define(SYS_rt_sigaction, set_action);
  define(SYS_rt_sigprocmask, set_mask);
  define(SYS_sigaltstack, set_signal_stack);
  define(SYS_rt_sigpending, [](SignalSet* set) { return *set = pending_signals(), 0; });
  define(SYS_rt_sigtimedwait, await_signal);
  define(SYS_rt_sigsuspend, suspend);
  define(SYS_pause, [] { return suspend(nullptr); });
  define(SYS_rt_sigqueueinfo, send_to_process);
  define(SYS_rt_tgsigqueueinfo, send_to_thread);
  define(SYS_kill, [](int process, int signal) { return send_to_process(process, signal, nullptr); });
  define(SYS_tgkill,
         [](int process, int id, int signal) { return send_to_thread(process, id, signal, nullptr); });
  define(SYS_tkill, [](int id, int signal) { return send_to_thread(0, id, signal, nullptr); });
}

}  // namespace ccr::posix
