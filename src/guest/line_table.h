// The runtime's side of the table that instrumented code reads before each store. It remembers some of the
// lines that are saved since the tracker's last reset, and is not state.
#pragma once

#include "base/page.h"
#include "compiler/check.h"

namespace ccr::guest {

using compiler::LineTable;
static_assert(LineTable::kLineSize == kLineSize);

inline LineTable& line_table() { return *reinterpret_cast<LineTable*>(compiler::kLineTableAddress); }

// The table lies where a null pointer with an index may lead. A store there gets that null pointer instead.
inline uintptr_t past_line_table(uintptr_t to, size_t size) {
  constexpr uintptr_t kEnd = compiler::kLineTableAddress + (sizeof(LineTable) / kPageSize + 1) * kPageSize;
  return to < kEnd && to + size > compiler::kLineTableAddress ? 0 : to;
}

// Addresses are in the guest's own view.
inline uintptr_t& tag_of(uintptr_t address) {
  return line_table().tags[address / kLineSize % LineTable::kTagCount];
}
inline bool is_line_known(uintptr_t address) { return address + tag_of(address) < kLineSize; }
inline void remember_line(uintptr_t address) { tag_of(address) = -(address & -kLineSize); }

inline bool are_lines_known(uintptr_t address, size_t size) {
  for (uintptr_t line = address & -kLineSize; line < address + size; line += kLineSize) {
    if (!is_line_known(line)) return false;
  }
  return true;
}

}  // namespace ccr::guest
