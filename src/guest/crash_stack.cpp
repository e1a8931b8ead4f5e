#include "guest/crash_stack.h"

#include "channel/crash_stack.h"
#include "guest/system.h"

namespace ccr::guest {
namespace {

using channel::CrashStack;

void keep(uint64_t instruction, uint64_t stack_pointer, uint64_t frame_pointer) {
  CrashStack* stack = CrashStack::in(shared());
  if (stack->magic == CrashStack::kMagic) return;
  stack->magic = CrashStack::kMagic;
  stack->instruction = instruction;
  stack->stack_pointer = stack_pointer;
  stack->frame_pointer = frame_pointer;
  stack->copied = 0;
  if (stack_pointer < kPrivateAddress) return;  // it is wild, or in the state
  for (size_t page = 0; page < CrashStack::kPages; ++page) {
    uint64_t from = stack->first_address() + page * kPageSize;
    uint8_t resident = 0;
    if (system_call(SYS_mincore, from, kPageSize, &resident) != 0 || (resident & 1) == 0) continue;
    void* to = stack->pages[page];
    size_t size = kPageSize;
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");  // libc may not have started
    stack->copied |= uint64_t{1} << page;
  }
}

}  // namespace

void keep_stack(const mcontext_t& interrupted) {
  keep(interrupted.gregs[REG_RIP], interrupted.gregs[REG_RSP], interrupted.gregs[REG_RBP]);
}

// As its caller will be when this returns.
[[gnu::noinline]] void keep_own_stack() {
  const auto* frame = static_cast<const uint64_t*>(__builtin_frame_address(0));
  keep(frame[1], reinterpret_cast<uint64_t>(frame + 2), frame[0]);
}

}  // namespace ccr::guest
