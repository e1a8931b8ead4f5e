// The CPU is the reference: each instruction faults, is decoded, and then runs for real.
#include "guest/store_decoder.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/page.h"

namespace ccr::guest {
namespace {

using Page = std::array<uint8_t, kPageSize>;

alignas(kPageSize) Page target;
std::optional<DecodedStore> decoded;

void on_fault(int /*signal*/, siginfo_t* /*info*/, void* context) {
  decoded = decode_store(static_cast<ucontext_t*>(context)->uc_mcontext);
  mprotect(target.data(), kPageSize, PROT_READ | PROT_WRITE);
}

// `run` returns the address of the instruction after its store.
void expect_like_cpu(const char* name, uintptr_t (*run)()) {
  SCOPED_TRACE(name);
  target.fill(0xee);
  Page expected = target;
  struct sigaction action{}, previous{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, &previous);
  mprotect(target.data(), kPageSize, PROT_READ);
  const uintptr_t next_instruction = run();
  sigaction(SIGSEGV, &previous, nullptr);

  if (!decoded) FAIL() << "not decoded";
  EXPECT_EQ(decoded->next_instruction, next_instruction);
  const uintptr_t offset = decoded->address - reinterpret_cast<uintptr_t>(target.data());
  ASSERT_LE(offset, kPageSize - decoded->size);
  std::memcpy(&expected[offset], decoded->bytes, decoded->size);
  EXPECT_EQ(target, expected);
}

// rdi, r12 and r13 point to the middle of the page, rcx and r9 are small, and the rest are patterns.
#define EXPECT_LIKE_CPU(instruction)                                                                       \
  expect_like_cpu(instruction, [] {                                                                        \
    uintptr_t next = 0;                                                                                    \
    asm volatile(                                                                                          \
        "mov %%rdi, %%r12; mov %%rdi, %%r13; mov $24, %%ecx; mov $-5, %%r9;"                               \
        "movabs $0x0123456789abcdef, %%rax; movabs $0x1032547698badcfe, %%rsi;"                            \
        "lea (%%rax, %%rsi, 4), %%r10; movq %%rax, %%xmm1; movq %%rsi, %%xmm2; movq %%r10, %%xmm11;"       \
        "punpcklqdq %%xmm2, %%xmm1; punpcklqdq %%xmm1, %%xmm11;" instruction "; 1: lea 1b(%%rip), %[next]" \
        : [next] "=d"(next), [global] "+m"(target[100])                                                    \
        : "D"(&target[kPageSize / 2])                                                                      \
        : "rax", "rcx", "rsi", "r9", "r10", "r12", "r13", "xmm1", "xmm2", "xmm11", "memory");              \
    return next;                                                                                           \
  })

TEST(StoreDecoder, RegistersOfEverySize) {
  EXPECT_LIKE_CPU("mov %%al, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%ah, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%sil, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%r10b, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%si, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%r10w, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%esi, (%%rdi)");
  EXPECT_LIKE_CPU("mov %%r10, (%%rdi)");
}

TEST(StoreDecoder, Immediates) {
  EXPECT_LIKE_CPU("movb $0x81, 1(%%rdi)");
  EXPECT_LIKE_CPU("movw $0x8182, 1(%%rdi)");
  EXPECT_LIKE_CPU("movl $0x81828384, 1(%%rdi)");
  EXPECT_LIKE_CPU("movq $-2, 1(%%rdi)");
  EXPECT_LIKE_CPU("movq $0x71828384, 1000(%%rdi)");
}

TEST(StoreDecoder, Vectors) {
  EXPECT_LIKE_CPU("movups %%xmm1, 3(%%rdi)");
  EXPECT_LIKE_CPU("movupd %%xmm11, 3(%%rdi)");
  EXPECT_LIKE_CPU("movdqu %%xmm11, 3(%%r13)");
  EXPECT_LIKE_CPU("movaps %%xmm11, 16(%%rdi)");
  EXPECT_LIKE_CPU("movapd %%xmm1, 16(%%rdi)");
  EXPECT_LIKE_CPU("movdqa %%xmm1, 16(%%rdi)");
  EXPECT_LIKE_CPU("movsd %%xmm11, (%%rdi)");
  EXPECT_LIKE_CPU("movq %%xmm1, (%%rdi)");
  EXPECT_LIKE_CPU("movss %%xmm1, (%%rdi)");
}

TEST(StoreDecoder, Addresses) {
  EXPECT_LIKE_CPU("mov %%rax, -8(%%rdi)");
  EXPECT_LIKE_CPU("mov %%rax, -1000(%%rdi)");
  EXPECT_LIKE_CPU("mov %%rax, (%%r12)");
  EXPECT_LIKE_CPU("mov %%rax, (%%r13)");
  EXPECT_LIKE_CPU("mov %%rax, (%%rdi, %%rcx, 2)");
  EXPECT_LIKE_CPU("mov %%rax, 300(%%r13, %%r9, 8)");
  EXPECT_LIKE_CPU("mov %%rax, (%%rcx, %%r12)");
  EXPECT_LIKE_CPU("mov %%rax, 40(, %%r12, 1)");
  EXPECT_LIKE_CPU("mov %%rax, %[global]");
  EXPECT_LIKE_CPU("movl $7, %[global]");
}

TEST(StoreDecoder, LeavesAllElseToTheCpu) {
  const std::vector<std::vector<uint8_t>> instructions = {
      {0x48, 0x01, 0x07},              // add %rax, (%rdi)
      {0x48, 0x87, 0x07},              // xchg %rax, (%rdi)
      {0x48, 0x89, 0xc7},              // mov %rax, %rdi
      {0x64, 0x48, 0x89, 0x07},        // mov %rax, %fs:(%rdi)
      {0x66, 0x64, 0x89, 0x07},        // mov %ax, %fs:(%rdi)
      {0x67, 0x89, 0x07},              // mov %eax, (%edi)
      {0xf3, 0xa4},                    // rep movsb
      {0xc6, 0x0f, 0x01},              // no instruction
      {0x0f, 0x7f, 0x07},              // movq %mm0, (%rdi)
      {0x0f, 0x29, 0x47, 0x01},        // movaps %xmm0, 1(%rdi)
      {0xc5, 0xfe, 0x7f, 0x07},        // vmovdqu %ymm0, (%rdi)
      {0xf0, 0x48, 0x0f, 0xb1, 0x07},  // lock cmpxchg %rax, (%rdi)
  };
  _libc_fpstate vectors{};
  mcontext_t context{.fpregs = &vectors};
  for (const std::vector<uint8_t>& bytes : instructions) {
    context.gregs[REG_RIP] = reinterpret_cast<greg_t>(bytes.data());
    EXPECT_FALSE(decode_store(context)) << ::testing::PrintToString(bytes);
  }
}

}  // namespace
}  // namespace ccr::guest
