#include "guest/crash_stack.h"

#include "channel/crash_stack.h"
#include "guest/runtime.h"

namespace ccr::guest {
namespace {

using channel::CrashStack;

// What to add to an address to read it. The sandbox answers mincore for the alias of the state only.
std::optional<uint64_t> shift_of(uint64_t address) {
  if (address >= kPrivateAddress) return 0;
  if (!process().has_runtime) return std::nullopt;
  const auto base = reinterpret_cast<uint64_t>(runtime().image().page(0));
  if (address - base >= runtime().image().layout().size) return std::nullopt;
  return kAliasAddress - base;
}

void keep(uint64_t instruction, uint64_t stack_pointer, uint64_t frame_pointer) {
  CrashStack* stack = CrashStack::in(shared());
  if (stack->magic == CrashStack::kMagic) return;
  stack->magic = CrashStack::kMagic;
  if (has_layer() && process().has_layer_memory) layer::find_trap(instruction, stack_pointer, frame_pointer);
  stack->instruction = instruction;
  stack->stack_pointer = stack_pointer;
  stack->frame_pointer = frame_pointer;
  stack->copied = 0;
  const std::optional<uint64_t> shift = shift_of(stack_pointer);
  for (size_t page = 0; shift && page < CrashStack::kPages; ++page) {
    uint64_t from = stack->first_address() + *shift + page * kPageSize;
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
