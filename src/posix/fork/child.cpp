#include "posix/fork/child.h"

#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/descriptors/transfer.h"
#include "posix/files/tree.h"
#include "posix/fork/forwarding.h"
#include "posix/fork/mailbox.h"
#include "posix/fork/spawner.h"
#include "posix/fork/waiting.h"
#include "posix/memory/mappings.h"
#include "posix/memory/stacks.h"
#include "posix/threads/ending.h"
#include "posix/threads/requests.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"

namespace ccr::posix {
namespace {

// The proxy looks for a call after this part of the time for which the child has made none.
constexpr int kPatience = 4;
constexpr Duration kShortestNap = 10us, kLongestNap = 10ms;
constexpr size_t kShareLeftToSnapshot = 8;  // of the heap

struct Child final : Allocated, IntervalTimer {
  Child() : IntervalTimer(CLOCK_MONOTONIC) { call.unheeded = 0; }
  void expire(uint64_t /*times*/) override { signal_child(SIGALRM); }

  int id = 0;
  Thread* forker = &current_thread();
  Context at_fork = 0;
  Thread* proxy = nullptr;

  // These three change places with the parent's while the proxy runs.
  Descriptors own_descriptors = descriptors();
  std::shared_ptr<Node> folder = working_folder();
  mode_t mask = creation_mask();

  SignalSet signals = 0;  // for the next answer
  bool is_last_save = is_asked_to_end();
  bool was_signalled = false;  // by its parent, which then expects no save of it
  uint64_t setbacks_at_fork = setback_count();
  RecordLog answers{snapshot::includes};
  RecordLog::Reader given{};  // to the current process
  bool can_run_again = true;  // `answers` are all there
  ByteQueue gathered;
  ForwardedCall call;  // it may wait, and so must be state
  uint8_t proxys_stack[64 * kKiB];
};

Child* child;

uint64_t hash_of(const ForwardedCall& call) { return std::hash<std::string_view>()(call.request()); }

void note_childs_setback() {
  note_setback();
  if (child->is_last_save) report(Reason::kLastChildFailed);
}

int killed(Reason reason) {
  note_setback();
  report(reason);
  return SIGKILL;
}

long write_gathered(ForwardedCall& call) {
  ByteQueue& gathered = child->gathered;
  long total = 0, result = 0;
  while (!gathered.empty() && result >= 0) {
    total += result;
    result = write_to(file_of(static_cast<int>(call.arguments[0])),
                      {{iovec{call.bytes, gathered.copy(call.bytes, 0)}}});
    gathered.pop(result >= 0 ? result : gathered.size());
  }
  return result >= 0 ? total + result : total != 0 ? total : result;
}

long make_call(ForwardedCall& call) {
  scratch().call = call.number == ForwardedCall::kRefused ? call.arguments[0]
                   : call.number < 0                      ? SYS_write
                                                          : call.number;
  if (call.number == ForwardedCall::kRefused) return refuse(ENOSYS, Reason::kNotInChild);
  for (size_t index = 0; index < std::size(call.arguments); ++index) {
    if ((call.pointers >> index & 1) != 0) call.arguments[index] += reinterpret_cast<long>(call.bytes);
  }
  current_thread().interrupted = (child->signals & ~call.unheeded) != 0 || call.is_interrupted != 0;
  if (call.number == ForwardedCall::kGather)
    return static_cast<long>(child->gathered.push({call.bytes, static_cast<size_t>(call.arguments[2])}));
  const Scratch::Answer& answer = scratch().answers[scratch().call];
  const long result = call.number == ForwardedCall::kWriteGathered
                          ? write_gathered(call)
                          : answer.invoke(answer.function, call.arguments);
  child->signals |= std::exchange(current_thread().pending_signals, {}).set;
  return result;
}

// Only a failover needs the earlier ones, so those go before the child does.
uint8_t* extend_answers(size_t size) {
  const bool keeps_them =
      child->given.chunk == child->answers.first() ||
      (child->can_run_again && runtime::free_bytes() > runtime::heap_bytes() / kShareLeftToSnapshot);
  if (uint8_t* const record = keeps_them ? child->answers.extend(size) : nullptr) return record;
  child->can_run_again = false;
  child->answers.clear();
  child->given = {};
  return child->answers.extend(size);
}

// The guest may be on another host by the time that this returns.
bool make_and_log_call() {
  ForwardedCall& call = child->call;
  std::memcpy(&call, &mailbox().call, mailbox().call.request().size());
  ForwardedAnswer answer{hash_of(call), make_call(call)};
  answer.signals = std::exchange(child->signals, child->signals & set_of(SIGKILL));
  if (answer.result >= 0) answer.output_size = call.result_is_size != 0 ? answer.result : call.output_size;
  uint8_t* const record = extend_answers(answer.size());
  if (record == nullptr) return false;
  std::memcpy(record, &answer, sizeof answer);
  std::memcpy(record + sizeof answer, call.bytes + call.output_offset, answer.output_size);
  if (child->given.chunk == nullptr) child->given.chunk = child->answers.first();
  return true;
}

// False if the child has not done what it did before a failover.
bool give(const ForwardedAnswer& answer) {
  Mailbox& box = mailbox();
  if (answer.request_hash != hash_of(box.call)) return false;
  box.answer = answer;
  std::memcpy(box.call.bytes + box.call.output_offset, &answer + 1, answer.output_size);
  child->given.offset += answer.size();
  return true;
}

bool is_process_up() { return mailbox().obeyed.load() == mailbox().order.load(); }

// Returns its status, as wait gives it.
int serve_child() {
  for (Moment served = now(); (child->signals & set_of(SIGKILL)) == 0;) {
    Mailbox& box = mailbox();
    // The next process has a new one, and the child goes on there.
    if ((box.spawners_life.load() & FUTEX_OWNER_DIED) != 0)
      guest::die({"lost the process that starts its children"});
    if (!is_child_started()) {
      if (!child->can_run_again || !snapshot::bring_up_to_date()) return killed(Reason::kSnapshotLost);
      child->given = {child->answers.first()};
      start_child_process();
    }
    if (is_process_up() && box.fatal_signal.load() != 0) return box.fatal_signal.load();
    if (!is_process_up() || box.turn.load() == Mailbox::kChilds) {
      const Moment time = now();
      current_thread().interrupted = false;
      block(time + std::clamp((time - served) / kPatience, kShortestNap, kLongestNap));
      continue;
    }
    if (box.turn.load() == Mailbox::kWantsOldLines) {
      if (!snapshot::bring_up_to_date()) return killed(Reason::kSnapshotLost);
      box.snapshot = snapshot::parts();
    } else if (const uint8_t* record = child->given.peek()) {
      if (!give(*reinterpret_cast<const ForwardedAnswer*>(record))) return killed(Reason::kChildDiverged);
    } else {
      if (box.call.number == SYS_exit_group) {
        if (static_cast<uint64_t>(box.call.arguments[1]) != child->setbacks_at_fork) note_childs_setback();
        return static_cast<int>(box.call.arguments[0]);
      }
      if (!make_and_log_call()) return killed(Reason::kSnapshotLost);
      continue;
    }
    set_and_wake(box.turn, Mailbox::kChilds);
    if (is_slice_over() || runtime::has_input()) yield();
    served = now();
  }
  return SIGKILL;
}

void change_places() {
  std::swap(descriptors(), child->own_descriptors);
  std::swap(working_folder(), child->folder);
  std::swap(creation_mask(), child->mask);
  if (child->proxy->state == Thread::State::kEnded) delete std::exchange(child, nullptr);
}

// The snapshot finds the forking thread switched out, so the child has only to switch to it.
[[noreturn]] void begin_proxy(Context forker) {
  child->at_fork = forker;
  if (!snapshot::take()) child->at_fork = 0;
  scratch().scheduler_stack = switch_to(forker);
  const int status = serve_child();
  if (status != 0 && !child->was_signalled) note_childs_setback();
  end_child_process();
  snapshot::drop();
  note_childs_end(child->id, status);
  end_current_thread();
}

long check_may_fork() {
  while (runtime::is_starting() && scratch().has_listened) {
    end_all_requests();  // which ends the start
    yield();
  }
  if (runtime::is_starting() || !has_spawner()) return refuse(ENOSYS, Reason::kNewProcess);
  if (child != nullptr) return refuse(EAGAIN, Reason::kSecondChild);
  if (has_shared_mappings()) return refuse(ENOSYS, Reason::kSharedWithChild);
  return has_room() ? 0 : refuse(ENOMEM, Reason::kNoRoomForChild);
}

}  // namespace

long fork_program(int id, int* childs_own_id) {
  if (const long result = check_may_fork()) return result;
  child = new Child;
  child->id = id;
  const Context proxys =
      switch_to(make_context(reinterpret_cast<uintptr_t>(std::end(child->proxys_stack)), begin_proxy));
  if (scratch().is_child) {
    if (childs_own_id != nullptr) *childs_own_id = id;
    return 0;
  }
  if (child->at_fork == 0) {
    delete std::exchange(child, nullptr);
    return refuse(ENOMEM, Reason::kNoRoomForChild);
  }
  Thread& proxy = *(child->proxy = new Thread);
  proxy.context = proxys;
  proxy.thread_pointer = first_thread_pointer();
  proxy.blocked_signals = ~SignalSet{0};
  proxy.around_turn = change_places;
  make_ready(proxy);
  return id;
}

int running_child() { return child != nullptr ? child->id : 0; }

long signal_child(int signal) {
  if (!is_signal(signal)) return signal == 0 ? 0 : -EINVAL;
  if (signal == SIGSTOP) return refuse_variant(EPERM, signal);
  child->signals |= set_of(signal);
  child->was_signalled |= scratch().current != nullptr && !is_childs_proxy();
  if ((child->call.unheeded & set_of(signal)) == 0) interrupt(*child->proxy);
  return 0;
}

bool is_childs_proxy() { return child != nullptr && child->proxy == &current_thread(); }
IntervalTimer* childs_alarm() { return is_childs_proxy() ? child : nullptr; }

void abandon_child() {
  if (child == nullptr || (child->signals & set_of(SIGKILL)) != 0) return;
  signal_child(killed(Reason::kOrphan));
  end_child_process();
  snapshot::drop();
}

void resume_as_child() {
  scratch().is_child = true;
  scratch().current = child->forker;
  set_in_layer(true);
  set_thread_pointer(child->forker->thread_pointer);
  forget_pending_signals();
  protect_guards();
  define_childs_calls(child->id);
  switch_to(child->at_fork);
  __builtin_unreachable();
}

}  // namespace ccr::posix

void ccr::posix::keep_childs_snapshot() {
  if (child == nullptr || snapshot::bring_up_to_date() || (child->signals & set_of(SIGKILL)) != 0) return;
  signal_child(killed(Reason::kSnapshotLost));
  want_timer(kAtOnce);
}
