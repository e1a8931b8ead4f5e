// The slow path of an instrumented store. It may come between any two instructions, so it must change no
// register. This file is compiled for the general ones alone, and calls nothing else but to spill.
#include <bit>

#include "guest/own_stacks.h"
#include "guest/runtime.h"

static_assert(ccr::compiler::kLineTableAddress == 0x100000 && offsetof(ccr::guest::LineTable, limit) == 0);

asm(".globl " CCR_LIMIT_SYMBOL ", " CCR_SAVE_SYMBOL
    "\n"  //
    ".set " CCR_LIMIT_SYMBOL
    ", 0x100000\n"  //
    ".set " CCR_SAVE_SYMBOL
    ", ccr_line_miss\n"
    R"(
  .pushsection .text
  .p2align 5
  .type ccr_line_miss, @function
ccr_line_miss:
  push %rbp; mov %rsp, %rbp
  push %rax; push %rcx; push %rdx; push %rsi; push %rdi; push %r8; push %r9; push %r10; push %r11
  and $-16, %rsp
  mov 24(%rbp), %rdi; mov 16(%rbp), %rsi
  call ccr_prepare_store
  mov %rax, 24(%rbp)
  lea -72(%rbp), %rsp
  pop %r11; pop %r10; pop %r9; pop %r8; pop %rdi; pop %rsi; pop %rdx; pop %rcx; pop %rax
  pop %rbp
  ret
  .size ccr_line_miss, . - ccr_line_miss

  # 0xe7 selects x87, SSE, AVX and AVX-512, which take 2,688 bytes. The header, at 512, must start as zeros.
  .globl ccr_call_keeping_vectors
  .type ccr_call_keeping_vectors, @function
ccr_call_keeping_vectors:
  push %rbp; mov %rsp, %rbp
  sub $2688, %rsp; and $-64, %rsp
  .irp offset, 512, 520, 528, 536, 544, 552, 560, 568
  movq $0, \offset(%rsp)
  .endr
  mov $0xe7, %eax; xor %edx, %edx; xsave64 (%rsp)
  call *%rdi
  mov $0xe7, %eax; xor %edx, %edx; xrstor64 (%rsp)
  leave
  ret
  .size ccr_call_keeping_vectors, . - ccr_call_keeping_vectors
  .popsection
)");

namespace ccr::guest {
namespace {

// A writer that comes from a run of this many saved lines gets as many again: a page then takes 8 misses.
constexpr size_t kDenseRun = 4;

// Volatile, or the compiler would call memcpy.
constexpr auto copy_line = [](uint8_t* to, const uint8_t* from) {
  using Word [[gnu::may_alias]] = uint64_t;
#pragma GCC unroll 8
  for (size_t word = 0; word < kLineSize / sizeof(Word); ++word) {
    reinterpret_cast<volatile Word*>(to)[word] = reinterpret_cast<const Word*>(from)[word];
  }
};

}  // namespace

// The host may undo this at any point, since the table then has only what the log has first.
[[gnu::noinline, gnu::flatten]] void Tracker::fold_line_log() {
  channel::LineLog& logged = line_log();
  for (size_t place = 0; place < logged.count; ++place) {
    const PageNumber page = logged.lines[place] / kLinesPerPage;
    const size_t line = logged.lines[place] % kLinesPerPage;
    const size_t slot = find_slot(page);
    const size_t index = table_[slot] != 0 ? table_[slot] - 1 : add(page, slot);
    const uintptr_t as_if_page = reinterpret_cast<uintptr_t>(logged.contents[place]) - line * kLineSize;
    save_lines(index, (uint64_t{1} << line) & ~log().dirty[index].saved_lines,
               reinterpret_cast<const uint8_t*>(as_if_page), copy_line);
  }
  logged.count = logged_pages_ = 0;
  keep_order();
}

[[gnu::always_inline]] inline void Tracker::prepare_in_page(uintptr_t to, size_t size) {
  if (log_lines(to, size, copy_line)) return;
  const size_t index = touch(static_cast<PageNumber>((to - base_) / kPageSize));
  const uint64_t have = log().dirty[index].saved_lines;
  const size_t first = line_of(to);
  size_t last = line_of(to + size - 1);
  if (last >= kDenseRun && (have >> last & 1) == 0) {
    const size_t run = std::countl_one(have << (kLinesPerPage - last));
    if (run >= kDenseRun) last = std::min(last + run, kLinesPerPage) - 1;
  }
  const uintptr_t page = to & -kPageSize;
  const auto* contents = reinterpret_cast<const uint8_t*>(page + alias_offset_);
  const uint64_t missing = ((uint64_t{2} << last) - (uint64_t{1} << first)) & ~have;
  if (missing != 0) save_lines(index, missing, contents, copy_line);
  for (size_t line = first; line <= last; ++line) remember_line(page + line * kLineSize);
}

[[gnu::always_inline]] inline uintptr_t Tracker::prepare_lines(uintptr_t to, size_t size) {
  if (to - base_ >= unguarded_size_ || size > unguarded_size_ - (to - base_)) [[unlikely]] {
    if (!covers(to, size)) return past_line_table(to, size);
    if (is_forbidden(to, size)) return to;
  }
  __builtin_prefetch(reinterpret_cast<void*>(to + alias_offset_));  // overlaps with the search for its page
  if (const size_t room = kPageSize - to % kPageSize; size > room) [[unlikely]] {
    // Now, since a spill between the two pages would forget the first.
    if (log().dirty_count + 2 > channel::kPoolPages) spill_anywhere();
    prepare_in_page(to + room, size - room);
    size = room;
  }
  prepare_in_page(to, size);
  return to + alias_offset_;
}

extern "C" [[gnu::flatten]] uintptr_t ccr_prepare_store(uintptr_t to, size_t size) {
  return off_state([to, size]()
                       __attribute__((flatten)) { return runtime().tracker().prepare_lines(to, size); });
}

}  // namespace ccr::guest
