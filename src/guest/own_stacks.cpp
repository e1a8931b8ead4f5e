#include "guest/own_stacks.h"

#include "guest/image.h"

asm(R"(
  .pushsection .text
  .globl ccr_call_on_stack
  .type ccr_call_on_stack, @function
ccr_call_on_stack:
  .cfi_startproc
  push %rbp; .cfi_def_cfa_offset 16; .cfi_offset %rbp, -16
  mov %rsp, %rbp; .cfi_def_cfa_register %rbp
  mov %rdx, %rsp
  call *%rsi
  leave; .cfi_def_cfa %rsp, 8
  ret
  .cfi_endproc
  .size ccr_call_on_stack, . - ccr_call_on_stack

  .globl ccr_start_on_stack
  .type ccr_start_on_stack, @function
ccr_start_on_stack:
  .cfi_startproc; .cfi_undefined %rip
  xor %ebp, %ebp
  mov %rdx, %rsp
  call *%rsi
  ud2
  .cfi_endproc
  .size ccr_start_on_stack, . - ccr_start_on_stack
  .popsection
)");

namespace ccr::guest {
namespace {

constexpr size_t kSideStackSize = 256 * kKiB;

void map_stack(uintptr_t top, size_t size) {
  map_at(top - size, size, -1, "map its stack");
  system_call(SYS_madvise, top - size, size, MADV_NOHUGEPAGE);  // few guests use more than a few pages
}

}  // namespace

void map_stacks() {
  map_stack(kMainStackTop, channel::kStackSize);
  map_stack(kSideStackTop, kSideStackSize);
}

}  // namespace ccr::guest
