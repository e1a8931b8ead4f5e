#include "guest/system.h"

#include <linux/futex.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "channel/pacing.h"

namespace ccr::guest {
namespace {

// Cuts what does not fit, and returns the length. Plain loops, because libc may not have started.
size_t join(std::initializer_list<const char*> parts, std::span<char> to) {
  size_t size = 0;
  for (const char* part : parts) {
    while (*part != '\0' && size < to.size()) to[size++] = *part++;
  }
  return size;
}

}  // namespace

void die(channel::LastWords::Cause cause, int number, uint64_t address) {
  channel::LastWords& words = shared().status.last_words;
  words.number = number;
  words.address = address;
  words.cause.store(cause);
  wake_host(channel::kForNews);
  system_call(SYS_exit, 1);
  __builtin_unreachable();
}

void die(std::initializer_list<const char*> parts, int error) {
  join(parts, shared().status.last_words.text);
  die(channel::LastWords::Cause::kRuntime, error);
}

// The signal stack is in use only while the stack pointer is on it, so the registers are all there is to
// restore.
void resume_from_signal(const mcontext_t& context) {
  _fpx_sw_bytes saved{};  // the kernel's note of what it saved, which ends the legacy area
  std::memcpy(&saved, reinterpret_cast<const char*>(context.fpregs + 1) - sizeof saved, sizeof saved);
  if (saved.magic1 != FP_XSTATE_MAGIC1) return;

  const greg_t* registers = context.gregs;
  greg_t frame[] = {registers[REG_RIP], 0, registers[REG_EFL], registers[REG_RSP], 0};  // as iretq pops it
  asm("mov %%cs, %0; mov %%ss, %1" : "=r"(frame[1]), "=r"(frame[4]));
  static_assert(REG_R8 == 0 && REG_RDI == 8 && REG_RCX == 14);
  asm volatile(
      "xrstor64 (%[vectors]); mov %[registers], %%rsp;"
      "pop %%r8; pop %%r9; pop %%r10; pop %%r11; pop %%r12; pop %%r13; pop %%r14; pop %%r15;"
      "pop %%rdi; pop %%rsi; pop %%rbp; pop %%rbx; pop %%rdx; pop %%rax;"
      "xchg %%rcx, %%rsp; mov (%%rcx), %%rcx; iretq"
      :
      : [vectors] "D"(context.fpregs), [registers] "S"(registers), "c"(frame), "a"(saved.xstate_bv),
        "d"(saved.xstate_bv >> 32)
      : "memory");
  __builtin_unreachable();
}

void print(std::initializer_list<const char*> parts) {
  char line[512];
  system_call(SYS_write, STDERR_FILENO, line, join(parts, line));
}

void wake_host(channel::WakeReason reason) {
  const uint64_t one = 1;
  if (claim_wake(shared().host_sleeps, reason)) system_call(SYS_write, channel::kWakeFd, &one, sizeof one);
}

void wait_for_wake(uint32_t reasons, Time deadline) {
  const int64_t nanoseconds = deadline.time_since_epoch().count();
  const timespec limit{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  system_call(SYS_futex, &shared().guest_sleeps, FUTEX_WAIT_BITSET, reasons,
              deadline == channel::kNever ? nullptr : &limit, nullptr, FUTEX_BITSET_MATCH_ANY);
}

}  // namespace ccr::guest
