#include "posix/entry/traps.h"

#include <ccr/uninstrumented.h>
#include <cpuid.h>
#include <ucontext.h>

#include "guest/sandbox.h"
#include "guest/signal_return.h"
#include "posix/entry/dispatch.h"
#include "posix/entry/layer_stack.h"
#include "posix/threads/scheduler.h"
#include "posix/threads/signals.h"
#include "posix/threads/spinning.h"

// NOLINTBEGIN(bugprone-reserved-identifier): ccr-guest.ld has these names
extern "C" const char __ccr_variants[], __ccr_variants_end[], __ccr_libc_end[];
// NOLINTEND(bugprone-reserved-identifier)

namespace ccr::posix {
namespace {

constexpr long kTick = -1;                 // in place of a call's number
constexpr timeval kTickInterval{0, 1000};  // Linux rounds it up to its own tick

constexpr uint64_t kHasAvx512 = bit_AVX512F | bit_AVX512BW;
uint64_t first_cpu_features;  // every later host has these, unless they are waived

// Those by which libc chooses its variants.
uint64_t read_cpu_features() {
  constexpr unsigned kAvx512 = bit_AVX512F | bit_AVX512BW | bit_AVX512DQ | bit_AVX512VL, kAvx512State = 0xe0;
  unsigned basic = 0, extended = 0, amd = 0, enabled = 0, unused = 0;
  __get_cpuid(1, &unused, &unused, &basic, &unused);
  __get_cpuid_count(7, 0, &unused, &extended, &unused, &unused);
  __get_cpuid(0x80000001, &unused, &unused, &amd, &unused);
  asm("xgetbv" : "=a"(enabled), "=d"(unused) : "c"(0));
  extended &= bit_AVX2 | bit_BMI2 | bit_RTM | ((enabled & kAvx512State) != 0 ? kAvx512 : 0);
  return uint64_t{(basic & (bit_AVX | bit_FMA | bit_MOVBE)) | (amd & bit_FMA4)} << 32 | extended;
}

bool lies_in(uintptr_t instruction, const char* first, const char* end) {
  return instruction >= reinterpret_cast<uintptr_t>(first) && instruction < reinterpret_cast<uintptr_t>(end);
}

// A thread must not stop in code that the next host may be unable to run. Hosts do not compare RTM.
bool can_resume_anywhere(uintptr_t instruction) {
  if (instruction > UINT32_MAX) return false;  // the vDSO
  return !lies_in(instruction, __ccr_variants, __ccr_variants_end) ||
         (scratch().cpu_features & (~first_cpu_features | bit_RTM)) == 0;
}

void divert(ucontext_t& context, long call) {
  greg_t& instruction = context.uc_mcontext.gregs[REG_RIP];
  // libc keeps nothing in those registers across a system call.
  const bool is_libcs_call = call != kTick && lies_in(instruction, __ccr_variants_end, __ccr_libc_end);
  set_in_layer(true);
  scratch().call = call;
  scratch().keeps_avx512 =
      !is_libcs_call && (first_cpu_features & scratch().cpu_features & kHasAvx512) == kHasAvx512;
  scratch().interrupted_at = std::exchange(instruction, reinterpret_cast<greg_t>(ccr_posix_entry));
  scratch().interrupted_stack = std::exchange(context.uc_mcontext.gregs[REG_RSP], layer_stack_top());
}

void on_system_call(int signal, siginfo_t* info, void* context) {
  const auto instruction = reinterpret_cast<uintptr_t>(info->si_call_addr);
  auto& interrupted = *static_cast<ucontext_t*>(context);
  const bool is_runtimes =
      !runtime::is_starting() && !runtime::is_state(interrupted.uc_mcontext.gregs[REG_RSP]);
  if (info->si_code <= 0 || info->si_call_addr == guest::ccr_own_call_end || instruction > UINT32_MAX ||
      scratch().in_layer || is_runtimes) {
    return guest::on_signal(signal, info, context);
  }
  divert(interrupted, static_cast<unsigned>(info->si_syscall));
  guest::resume_from_signal(interrupted);
}

// The tracker and the checkpointer never work on a stack that is state.
void on_tick(int signal, siginfo_t* /*info*/, void* context) {
  if (!is_slice_over()) scratch().ticks_left = signal == SIGALRM ? 0 : scratch().ticks_left - 1;
  auto& interrupted = *static_cast<ucontext_t*>(context);
  const greg_t* registers = interrupted.uc_mcontext.gregs;
  const bool preempts = is_slice_over() && !scratch().in_layer && runtime::is_state(registers[REG_RSP]) &&
                        !is_on_layer_stack(registers[REG_RSP]) && can_resume_anywhere(registers[REG_RIP]);
  if (preempts) {
    sample_vectors(*interrupted.uc_mcontext.fpregs);
    divert(interrupted, kTick);
  }
  if (signal == SIGALRM) on_turn_over(preempts);
}

// A handler may be preempted too, or never return. The lines of one that has left by longjmp stay until the
// thread is preempted at the same depth, at which no two can be under way: a handler's frames take more than
// a KiB.
void run_handlers_keeping_lines(Thread& self) {
  const uintptr_t depth = trapped_registers().stack_pointer / kKiB;
  self.lines_under_handlers[depth].swap(self.checked_lines);
  run_handlers();
  self.lines_under_handlers[depth].swap(self.checked_lines);
  self.lines_under_handlers.erase(depth);
}

// The thread may be between a store's check and the store, and the epoch may end before it goes on. So it
// takes along the lines that were checked. No instrumented store comes before the first step, or after the
// last.
void preempt(const Registers& registers) {
  const std::span<const uintptr_t> checked = runtime::checked_lines();
  Thread& self = current_thread();
  self.checked_lines.assign(checked.begin(), checked.end());
  sample_registers(registers);
  give_way();
  if (self.interrupted) run_handlers_keeping_lines(self);
  runtime::check_lines_again(self.checked_lines);
}

void handle(int signal, void (*handler)(int, siginfo_t*, void*), int flags) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | flags;
  guest::libc::sigaction(signal, &action, nullptr);
}

}  // namespace

// Returns whether the CPU on which the thread goes on has AVX-512, which `--without-cpu` may have waived.
extern "C" bool ccr_posix_enter(Registers* registers) {
  if (scratch().call == kTick) {
    preempt(*registers);
  } else {
    scratch().registers = registers;
    registers->rax = dispatch(scratch().call, registers->arguments);
  }
  const bool has_avx512 = (scratch().cpu_features & kHasAvx512) == kHasAvx512;
  set_in_layer(false);
  return has_avx512;
}

// The timer counts CPU time, so it needs no system call later, and leaves an idle guest alone.
void set_traps() {
  first_cpu_features = scratch().cpu_features = read_cpu_features();
  scratch().ticks_left = INT32_MAX;
  guest::handle_signals();
  handle(SIGSYS, on_system_call, SA_NODEFER);
  for (const int signal : {SIGPROF, SIGALRM}) handle(signal, on_tick, SA_RESTART);
  const itimerval ticks{kTickInterval, kTickInterval};
  guest::require(guest::system_call(SYS_setitimer, ITIMER_PROF, &ticks, nullptr), "start its timer");
  guest::trap_programs_calls();
}

}  // namespace ccr::posix

void ccr::guest::layer::offer_to_yield() {
  using namespace posix;
  if (!is_slice_over() || scratch().in_layer) return;
  const Uninterrupted meanwhile;
  if (runtime::is_state(reinterpret_cast<uintptr_t>(__builtin_frame_address(0)))) give_way();
}
