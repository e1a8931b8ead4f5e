// The CPU's rounding modes and exception masks.
#pragma once

#include <cstdint>

namespace ccr::guest {

// These are inlined, since the runtime and the layer are compiled differently.
struct alignas(8) FloatControl {
  uint32_t sse = 0x1f80;  // as a program starts, and so does a signal's handler
  uint16_t x87 = 0x37f;

  [[gnu::always_inline]] static FloatControl read() {
    FloatControl control;
    asm volatile("stmxcsr %0; fnstcw %1" : "=m"(control.sse), "=m"(control.x87));
    return control;
  }
  [[gnu::always_inline]] void restore() const { asm volatile("ldmxcsr %0; fldcw %1" : : "m"(sse), "m"(x87)); }
  bool operator==(const FloatControl&) const = default;
};

}  // namespace ccr::guest
