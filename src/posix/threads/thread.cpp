#include "posix/threads/thread.h"

#include <linux/sched.h>
#include <sys/prctl.h>

#include "posix/base/calls.h"
#include "posix/fork/child.h"
#include "posix/threads/ending.h"
#include "posix/threads/futex.h"
#include "posix/threads/scheduler.h"

// Goes on after the parent's `syscall` instruction, with its registers and a result of 0.
extern "C" [[noreturn, gnu::visibility("hidden")]] void ccr_posix_return_as_child(
    const ccr::posix::Registers*, uintptr_t stack_pointer);
asm(R"(
  .pushsection .text
ccr_posix_return_as_child:
  mov %rsi, %rsp
  mov 16(%rdi), %rsi; mov 24(%rdi), %rdx; mov 32(%rdi), %r10; mov 40(%rdi), %r8; mov 48(%rdi), %r9
  mov 80(%rdi), %rbx; mov 88(%rdi), %rbp
  mov 96(%rdi), %r12; mov 104(%rdi), %r13; mov 112(%rdi), %r14; mov 120(%rdi), %r15
  mov 128(%rdi), %rcx; mov 8(%rdi), %rdi
  xor %eax, %eax
  jmp *%rcx
  .popsection
)");

namespace ccr::posix {
namespace {

constexpr int kFirstId = 5'000'000;  // above all real ids, one of which libc keeps for its first thread

constinit Threads threads;
int own_id = kFirstId;
int last_id = kFirstId;
int first_real_id;  // libc asked for it before the layer could answer
uintptr_t first_pointer;
bool is_dumpable = true;

[[noreturn]] void begin_thread(Context scheduler) {
  scratch().scheduler_stack = scheduler;
  const Thread& self = current_thread();
  set_in_layer(false);
  ccr_posix_return_as_child(&self.first_registers, self.first_stack_pointer);
}

long refuse_process() { return refuse(ENOSYS, Reason::kNewProcess); }

long clone_thread(uint64_t flags, uintptr_t stack_top, int* parents_id, int* childs_id, uintptr_t pointer) {
  constexpr uint64_t kNeeded =
      CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SETTLS;
  if ((flags & ~uint64_t{CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID}) == SIGCHLD && stack_top == 0)
    return fork_program(next_id(), (flags & CLONE_CHILD_SETTID) != 0 ? childs_id : nullptr);
  if ((flags & kNeeded) != kNeeded) return refuse_process();
  if (!has_room()) return refuse(EAGAIN, Reason::kMemory);
  const Thread& parent = current_thread();
  Thread& child = *new Thread;
  child.id = next_id();
  child.thread_pointer = pointer;
  child.first_registers = *scratch().registers;
  child.first_stack_pointer = stack_top;
  child.context = make_context(stack_top, begin_thread);
  child.blocked_signals = parent.blocked_signals;
  std::ranges::copy(parent.name, child.name);
  if ((flags & CLONE_PARENT_SETTID) != 0) *parents_id = child.id;
  if ((flags & CLONE_CHILD_SETTID) != 0) *childs_id = child.id;
  if ((flags & CLONE_CHILD_CLEARTID) != 0) child.cleared_at_exit = childs_id;
  threads.push_back(child);
  make_ready(child);
  return child.id;
}

long clone_by_record(const clone_args* wish) {
  return clone_thread(wish->flags, wish->stack + wish->stack_size, reinterpret_cast<int*>(wish->parent_tid),
                      reinterpret_cast<int*>(wish->child_tid), wish->tls);
}

long exit_process(int status) { exit_program(status); }

long exit_thread(int status) {
  Thread& self = current_thread();
  threads.erase(self);
  if (threads.empty()) exit_process(status);
  release_futexes(self);
  end_current_thread();
}

long control_process(int option, char* argument) {
  Thread& self = current_thread();
  switch (option) {
    case PR_SET_NAME:
      std::ranges::fill(self.name, 0);
      std::string_view(argument).copy(self.name, sizeof self.name - 1);
      return 0;
    case PR_GET_NAME:
      std::ranges::copy(self.name, argument);
      return 0;
    case PR_SET_DUMPABLE:
      is_dumpable = argument != nullptr;
      return 0;
    case PR_GET_DUMPABLE:
      return is_dumpable;
    case PR_SET_NO_NEW_PRIVS:  // the sandbox has done so
      return 0;
    default:
      return refuse_variant(EINVAL, option);
  }
}

}  // namespace

const Threads& all_threads() { return threads; }

Thread* find_thread(int id) {
  for (Thread& thread : threads) {
    if (thread.id == (id == first_real_id ? process_id() : id)) return &thread;
  }
  return nullptr;
}

int process_id() { return own_id; }

int next_id() {
  do {
    last_id = last_id < FUTEX_TID_MASK ? last_id + 1 : kFirstId;
  } while (last_id == own_id || find_thread(last_id) != nullptr);
  return last_id;
}

void change_process_id(int id) { threads.first()->id = own_id = last_id = id; }

uintptr_t first_thread_pointer() { return first_pointer; }

void adopt_first_thread() {
  Thread& first = *new Thread;
  first.id = process_id();
  first.thread_pointer = first_pointer = thread_pointer();
  first_real_id = static_cast<int>(guest::system_call(SYS_gettid));
  size_t size = 0;
  guest::system_call(SYS_prctl, PR_GET_TID_ADDRESS, &first.cleared_at_exit);
  guest::system_call(SYS_get_robust_list, 0, &first.robust_futexes, &size);
  threads.push_back(first);
  scratch().current = &first;
}

void define_thread_calls() {
  define(SYS_clone, clone_thread);
  define(SYS_clone3, clone_by_record);
  define(SYS_fork, [] { return fork_program(next_id(), nullptr); });
  for (const int call : {SYS_vfork, SYS_execve, SYS_execveat}) define(call, refuse_process);
  define(SYS_exit, exit_thread);
  define(SYS_exit_group, exit_process);
  define(SYS_prctl, control_process);
  define(SYS_gettid, [] { return current_thread().id; });
  define(SYS_sched_yield, [] { return yield(), 0; });
  define(SYS_set_tid_address,
         [](int* word) { return current_thread().cleared_at_exit = word, current_thread().id; });
  define(SYS_set_robust_list,
         [](const robust_list_head* head) { return current_thread().robust_futexes = head, 0; });
}

}  // namespace ccr::posix
