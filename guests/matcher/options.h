// The matcher's command line.
#pragma once

#include <cstddef>
#include <cstdint>

#include "guests/matcher/store.h"

namespace ccr::matcher {

struct Options {
  size_t symbols = 1000;
  size_t prefill_bytes = 0;
  size_t history_bytes = 32 << 20;  // at peak, outlasts the seconds in which a frozen gateway is given up
  uint64_t seed = 1;
  StoreMode stores = StoreMode::kDeclared;
};

// Exits after --help, or with a one-line message on a bad argument.
Options parse_options(int argc, char** argv);

}  // namespace ccr::matcher
