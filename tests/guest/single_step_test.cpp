// The CPU is the reference: it is given random registers by resume_from_signal, and runs one instruction.
#include <cpuid.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <random>
#include <span>

#include "base/page.h"
#include "guest/signal_return.h"
#include "guest/store_decoder.h"

namespace ccr::guest {
namespace {

constexpr greg_t kTrapFlag = 0x100;
constexpr greg_t kStatusAndDirectionFlags = 0xcd5;
constexpr size_t kXsaveHeader = 512;
constexpr uint64_t kLegacyParts = 0b11;           // x87 and SSE
constexpr std::array kWideParts{2U, 5U, 6U, 7U};  // AVX, then AVX-512's masks and registers
constexpr size_t kMaxInstruction = 15;
constexpr uint8_t kNop = 0x90;
constexpr uintptr_t kFreeMemory = uintptr_t{0x55} << 32;

// A copy of a signal's context.
struct Machine {
  void save(const ucontext_t& from) {
    context.uc_flags = from.uc_flags;
    context.uc_mcontext = from.uc_mcontext;
    context.uc_mcontext.fpregs = reinterpret_cast<_libc_fpstate*>(xsave.data());
    std::memcpy(xsave.data(), from.uc_mcontext.fpregs, kXsaveHeader);
    std::memcpy(xsave.data(), from.uc_mcontext.fpregs, note().xstate_size);
  }
  _fpx_sw_bytes& note() { return *(reinterpret_cast<_fpx_sw_bytes*>(&xsave[kXsaveHeader]) - 1); }
  uint64_t& parts_in_use() { return *reinterpret_cast<uint64_t*>(&xsave[kXsaveHeader]); }
  greg_t* registers() { return context.uc_mcontext.gregs; }

  ucontext_t context;
  alignas(64) std::array<uint8_t, 4 * kPageSize> xsave;
};

Machine test, before, after;
int last_signal = 0;
bool is_stepping = false;

void on_signal(int signal, siginfo_t* /*info*/, void* context) {
  is_stepping = !is_stepping;
  (is_stepping ? test : after).save(*static_cast<ucontext_t*>(context));
  last_signal = signal;
  resume_from_signal(is_stepping ? before.context : test.context);
}

class SingleStep : public testing::Test {
 protected:
  static constexpr std::array kSignals{SIGTRAP, SIGSEGV, SIGILL, SIGBUS};

  void SetUp() override {
    const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
    sigaltstack(&stack, &previous_stack_);
    handle([](int, siginfo_t*, void* context) { before.save(*static_cast<ucontext_t*>(context)); });
    raise(SIGTRAP);
    handle(on_signal);
    for (const unsigned part : kWideParts) add_if_present(part);
    code_ = map(kFreeMemory);
    ASSERT_NE(code_, nullptr);
  }

  void TearDown() override {
    for (const int number : kSignals) signal(number, SIG_DFL);
    sigaltstack(&previous_stack_, nullptr);
    if (code_ != nullptr) munmap(code_, 2 * kPageSize);
  }

  // Two pages, unless something is there already.
  static uint8_t* map(uintptr_t address) {
    void* pages = mmap(reinterpret_cast<void*>(address), 2 * kPageSize, PROT_READ | PROT_WRITE | PROT_EXEC,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    return pages == MAP_FAILED ? nullptr : static_cast<uint8_t*>(pages);
  }

  // Some prefixes, perhaps an opcode that stores, and random bytes for the rest.
  void draw_instruction() {
    constexpr uint8_t kPrefixes[] = {0x66, 0x66, 0x66, 0xf2, 0xf2, 0xf3, 0xf3, 0x64, 0x67, 0xf0, 0x2e, 0x48};
    constexpr uint8_t kOpcodes[] = {0x88, 0x89, 0xc6, 0xc7, 0x0f, 0x0f};
    constexpr uint8_t kVectorOpcodes[] = {0x11, 0x29, 0x7f, 0xd6};
    fill({code_, kMaxInstruction});
    uint8_t* next = code_;
    while (random_() % 5 < 2 && next < code_ + 3) *next++ = kPrefixes[random_() % std::size(kPrefixes)];
    if (random_() % 2 == 0) *next++ = 0x40 + random_() % 16;  // REX
    if (random_() % 8 != 0) *next = kOpcodes[random_() % std::size(kOpcodes)];
    if (*next++ == 0x0f && random_() % 8 != 0) *next = kVectorOpcodes[random_() % std::size(kVectorOpcodes)];
  }

  void draw_registers() {
    for (greg_t& value : std::span(before.registers(), REG_RIP)) {
      const uint64_t address = kFreeMemory + (random_() >> 32 & (random_() % 2 == 0 ? ~15 : ~0));
      value = static_cast<greg_t>(random_() % 3 == 0 ? random_() : address);
    }
    before.registers()[REG_RIP] = reinterpret_cast<greg_t>(code_);
    before.registers()[REG_EFL] = kTrapFlag | (static_cast<greg_t>(random_()) & kStatusAndDirectionFlags);
    _libc_fpstate& legacy = *before.context.uc_mcontext.fpregs;
    legacy.cwd = 0x37f | (random_() & 0xc00);  // the rounding
    legacy.ftw = random_() & 0xff;
    legacy.mxcsr = random_() & 0xffbf;
    for (_libc_fpxreg& value : legacy._st) fill({reinterpret_cast<uint8_t*>(&value), 10});
    fill({reinterpret_cast<uint8_t*>(legacy._xmm), sizeof legacy._xmm});
    before.parts_in_use() |= kLegacyParts;
    for (const auto& [offset, size] : wide_parts_) fill({&before.xsave[offset], size});
  }

  // True if it ran, ended at `next_instruction`, and changed no other register.
  bool step(uintptr_t next_instruction) {
    asm volatile("int3" : : : "memory");
    const auto is_same = [](const std::pair<size_t, size_t>& part) {
      return std::memcmp(&before.xsave[part.first], &after.xsave[part.first], part.second) == 0;
    };
    const _libc_fpstate &was = *before.context.uc_mcontext.fpregs, &is = *after.context.uc_mcontext.fpregs;
    return last_signal == SIGTRAP && after.registers()[REG_RIP] == static_cast<greg_t>(next_instruction) &&
           std::equal(before.registers(), before.registers() + REG_RIP, after.registers()) &&
           ((before.registers()[REG_EFL] ^ after.registers()[REG_EFL]) & kStatusAndDirectionFlags) == 0 &&
           was.cwd == is.cwd && was.ftw == is.ftw && was.mxcsr == is.mxcsr &&
           is_same({offsetof(_libc_fpstate, _st), sizeof was._st + sizeof was._xmm}) &&
           std::ranges::all_of(wide_parts_, is_same);
  }

  uint8_t* code_ = nullptr;

 private:
  static void handle(void (*handler)(int, siginfo_t*, void*)) {
    struct sigaction action{};
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
    for (const int number : kSignals) sigaction(number, &action, nullptr);
  }

  void add_if_present(unsigned part) {
    if ((before.note().xstate_bv >> part & 1) == 0) return;
    unsigned size = 0, offset = 0, unused = 0;
    __get_cpuid_count(0xd, part, &size, &offset, &unused, &unused);
    wide_parts_.emplace_back(offset, size);
    before.parts_in_use() |= uint64_t{1} << part;
  }

  void fill(std::span<uint8_t> bytes) { std::ranges::generate(bytes, std::ref(random_)); }

  std::mt19937_64 random_{1};
  std::vector<uint8_t> signal_stack_ = std::vector<uint8_t>(64 * kPageSize);
  stack_t previous_stack_{.ss_flags = SS_DISABLE};
  std::vector<std::pair<size_t, size_t>> wide_parts_;  // the offset and size of each
};

TEST_F(SingleStep, ResumingRestoresEveryRegisterAndLeavesTheStackAlone) {
  *code_ = kNop;
  const std::span stack(code_ + kPageSize, kPageSize);
  for (int round = 0; round < 1000; ++round) {
    draw_registers();
    before.registers()[REG_RSP] = reinterpret_cast<greg_t>(&stack[kPageSize / 2]);
    ASSERT_TRUE(step(reinterpret_cast<uintptr_t>(code_ + 1)));
  }
  EXPECT_EQ(std::ranges::count(stack, 0), kPageSize);
}

TEST_F(SingleStep, ResumingIsLeftToTheKernelWithoutXsave) {
  ASSERT_EQ(before.note().magic1, FP_XSTATE_MAGIC1);  // as it is on such a CPU too
  before.context.uc_flags = 0;
  before.registers()[REG_RIP] = 0;
  signal(SIGSEGV, SIG_DFL);
  resume_from_signal(before.context);
}

TEST_F(SingleStep, EveryDecodedInstructionStoresWhatTheCpuDoes) {
  draw_registers();
  for (int compared = 0; compared < 20'000;) {
    draw_instruction();
    if (!decode_store(before.context.uc_mcontext)) continue;
    draw_registers();
    const std::optional<DecodedStore> store = decode_store(before.context.uc_mcontext);
    uint8_t* pages = store ? map(store->address / kPageSize * kPageSize) : nullptr;
    if (!store || pages == nullptr) continue;
    std::vector<uint8_t> expected(2 * kPageSize, 0xee);
    std::ranges::copy(expected, pages);
    std::memcpy(&expected[store->address % kPageSize], store->bytes, store->size);
    const bool agrees =
        step(store->next_instruction) && std::ranges::equal(expected, std::span(pages, expected.size()));
    munmap(pages, expected.size());
    ASSERT_TRUE(agrees) << fmt::format("{:02x}", fmt::join(code_, code_ + kMaxInstruction, " "));
    ++compared;
  }
}

}  // namespace
}  // namespace ccr::guest
