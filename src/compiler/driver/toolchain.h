// The real compiler, and where ccr's own parts are.
#pragma once

#include "compiler/driver/process.h"

namespace ccr::driver {

enum class Language : uint8_t { kC, kCxx };

struct Toolchain {
  Language language;
  Words compiler;  // may have several, such as "ccache gcc-12"
  Words pass;      // the flags that load it
  Path parts;      // lib/ccr
  bool is_gcc = false;

  // As CCR_CC or CCR_CXX says. Throws if ccr has no pass for that.
  static Toolchain find(Language language);
};

}  // namespace ccr::driver
