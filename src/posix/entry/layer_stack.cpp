#include "posix/entry/layer_stack.h"

#include <ccr/uninstrumented.h>

static_assert(ccr::posix::Scratch::kAddress == 0x640000000000 &&
              offsetof(ccr::posix::Scratch, keeps_avx512) == 8 &&
              offsetof(ccr::posix::Scratch, interrupted_stack) == 16);
static_assert(sizeof(ccr::posix::Registers) == 168);

// The entry keeps every register. The thread may go on on another make of CPU, and those lay out
// XSAVE's area alike only as far as AVX. So the registers of AVX-512 are saved one by one.
asm(R"(
  # An unwinder goes on at the Registers that %rbp points to.
  .macro ccr_cfi_registers
  .cfi_def_cfa %rbp, 168; .cfi_offset %rsp, -16; .cfi_offset %rip, -40
  .cfi_offset %r15, -48; .cfi_offset %r14, -56; .cfi_offset %r13, -64; .cfi_offset %r12, -72
  .cfi_offset %rbp, -80; .cfi_offset %rbx, -88
  .endm
  .pushsection .text
  .globl ccr_posix_entry
  .type ccr_posix_entry, @function
ccr_posix_entry:
  .cfi_startproc; .cfi_signal_frame; .cfi_undefined %rip
  lea -16(%rsp), %rsp; pushf; lea -16(%rsp), %rsp
  push %r15; push %r14; push %r13; push %r12; push %rbp; push %rbx
  push %r11; push %rcx; push %rax; push %r9; push %r8; push %r10; push %rdx; push %rsi; push %rdi
  movabs 0x640000000008, %rax; push %rax
  movabs 0x640000000000, %rax; mov %rax, 128(%rsp)
  movabs 0x640000000010, %rax; mov %rax, 152(%rsp)
  mov %cs, %eax; mov %rax, 136(%rsp)
  mov %ss, %eax; mov %rax, 160(%rsp)
  mov %rsp, %rbp; ccr_cfi_registers

  sub $832, %rsp; and $-64, %rsp
  .irp offset, 512, 520, 528, 536, 544, 552, 560, 568
  movq $0, \offset(%rsp)
  .endr
  mov $7, %eax; xor %edx, %edx; xsave64 (%rsp)
  emms; cld
  mov %rbp, %rdi
  cmpq $0, (%rbp); jne 1f
  call ccr_posix_enter
  jmp 2f

1:sub $2112, %rsp
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
  vmovdqa64 %zmm\n, 64*\n(%rsp)
  .endr
  .irp n, 0,1,2,3,4,5,6,7
  kmovq %k\n, 2048+8*\n(%rsp)
  .endr
  vzeroupper
  call ccr_posix_enter
  test %al, %al; jz 3f
  .irp n, 0,1,2,3,4,5,6,7
  kmovq 2048+8*\n(%rsp), %k\n
  .endr
  .irp n, 16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31
  vmovdqa64 64*\n(%rsp), %zmm\n
  .endr
  # Loading the upper halves slows all SSE code that follows, even if they are zeros.
  vpxor %xmm0, %xmm0, %xmm0
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vpor 32+64*\n(%rsp), %ymm0, %ymm0
  .endr
  vptest %ymm0, %ymm0; vzeroupper; jz 3f
  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15
  vmovdqa64 64*\n(%rsp), %zmm\n
  .endr
3:add $2112, %rsp

2:mov $7, %eax; xor %edx, %edx; xrstor64 (%rsp)
  lea 8(%rbp), %rsp
  pop %rdi; pop %rsi; pop %rdx; pop %r10; pop %r8; pop %r9; pop %rax; pop %rcx; pop %r11
  pop %rbx; pop %rbp; pop %r12; pop %r13; pop %r14; pop %r15
  iretq
  .cfi_endproc
  .size ccr_posix_entry, . - ccr_posix_entry

  .globl ccr_posix_leave_stack
  .type ccr_posix_leave_stack, @function
ccr_posix_leave_stack:
  .cfi_startproc; .cfi_signal_frame; .cfi_undefined %rip
  push %rbp; push %rbx; push %r12
  mov %rsp, %rbx; sub %rsp, %rcx; mov %rcx, %r12  # the frames, and their size
  mov %rsi, %rax; sub %rsp, %rdi
  lea -168(%rdx), %rbp; sub %rcx, %rdx; mov %rdx, %rsp
  add %rdi, %rdx  # the argument's copy
  mov %rsp, %rdi; mov %rbx, %rsi; rep movsb
  ccr_cfi_registers
  mov %rdx, %rdi; call *%rax
  mov %rbx, %rdi; mov %rsp, %rsi; mov %r12, %rcx; rep movsb
  mov %rbx, %rsp; pop %r12; pop %rbx; pop %rbp
  ret
  .cfi_endproc
  .size ccr_posix_leave_stack, . - ccr_posix_leave_stack
  .popsection
)");

void ccr::guest::layer::find_trap(uint64_t& instruction, uint64_t& stack_pointer, uint64_t& frame_pointer) {
  if (!posix::is_on_layer_stack(stack_pointer)) return;
  const posix::Registers& trapped = posix::trapped_registers();
  instruction = trapped.instruction;
  stack_pointer = trapped.stack_pointer;
  frame_pointer = trapped.rbp;
}
