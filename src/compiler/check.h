// The check that a pass puts before a store, and all that it assumes of the runtime. It turns a pointer into
// the one to write through: the alias once the line is saved, or the same if it does not point to state.
//
// Compiled objects depend on this file, so a change to it takes a new number in the three symbols. An object
// with another number finds a limit of 0, and is tracked by faults.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

// Each instrumented object defines these weakly, so it links into any program. The runtime overrides two.
#define CCR_LIMIT_SYMBOL "__ccr_limit_1"  // LineTable::limit
#define CCR_SAVE_SYMBOL "__ccr_save_1"    // the slow path: takes a pointer and a size on the stack
#define CCR_MARK_SYMBOL "__ccr_mark_1"    // tells the runtime that some code is instrumented

namespace ccr::compiler {

inline constexpr uint64_t kMaxCheckedSize = 4096;
inline constexpr char kOptOutSymbol[] = "ccr_uninstrumented_file";  // of <ccr/uninstrumented.h>

// Below where any linker puts a program, so that an instruction can hold its address.
inline constexpr uintptr_t kLineTableAddress = 0x10'0000;

struct LineTable {
  static constexpr uint64_t kLineSize = 64;
  static constexpr uint64_t kTagCount = 1024;

  uintptr_t limit;         // the end of state, or 0 while stores need no check
  uintptr_t alias_offset;  // from the guest's view
  // Minus the address of a line that is saved, in the slot that bits 6 to 15 of that address give.
  alignas(kLineSize) uintptr_t tags[kTagCount];
};

// How a compiler spells things in inline assembly.
struct Spelling {
  std::string pointer, pointer16, scratch, scratch32, unique, dollar, percent;
};

// Changes no register but its two operands and the flags. It must be a barrier to memory accesses, and
// another barrier must follow the store: any other write to state may spill the pool, which forgets the line.
inline std::string check_assembly(const Spelling& as, uint64_t size) {
  const auto number = [&](uint64_t value) { return as.dollar + std::to_string(value); };
  const auto field = [](uint64_t offset) { return std::to_string(kLineTableAddress + offset); };
  const std::string stack = as.percent + "rsp", miss = ".Lccr_miss" + as.unique, done = ".Lccr" + as.unique;
  std::string text;
  const auto add = [&](const std::string& line) { text += line + "\n\t"; };

  add(".ifndef " CCR_MARK_SYMBOL);
  add(".pushsection .rodata." CCR_MARK_SYMBOL ",\"aG\",@progbits," CCR_MARK_SYMBOL ",comdat; .balign 8");
  for (const std::string symbol : {CCR_LIMIT_SYMBOL, CCR_SAVE_SYMBOL, CCR_MARK_SYMBOL}) {
    add(".weak " + symbol);
    add(".hidden " + symbol);
    add(symbol + ":");
  }
  add(".quad 0; .popsection\n\t.endif");

  add("cmpq " CCR_LIMIT_SYMBOL "(" + as.percent + "rip), " + as.pointer);
  add("jae " + done);
  if (size <= LineTable::kLineSize) {
    // Leaves the store's offset from the slot's line. Declared alignment is not believed: programs lie.
    add("movzwl " + as.pointer16 + ", " + as.scratch32);
    add("shrl " + number(6) + ", " + as.scratch32);
    add("movq " + field(offsetof(LineTable, tags)) + "(," + as.scratch + ",8), " + as.scratch);
    add("addq " + as.pointer + ", " + as.scratch);
    add("cmpq " + number(LineTable::kLineSize - size) + ", " + as.scratch);
    add("ja " + miss);
    add("addq " + field(offsetof(LineTable, alias_offset)) + ", " + as.pointer);
  } else {
    add("jmp " + miss);
  }

  add(".subsection 1");
  add(miss + ": leaq -128(" + stack + "), " + stack);  // past the red zone
  add("pushq " + as.pointer + "; pushq " + number(size));
  add("call " CCR_SAVE_SYMBOL);
  add("popq " + as.scratch + "; popq " + as.pointer);
  add("leaq 128(" + stack + "), " + stack);
  add("jmp " + done);
  add(".previous");
  return text + done + ":";
}

}  // namespace ccr::compiler
