#include "base/error.h"

#include <cstdio>
#include <cstdlib>

#include "base/log.h"

namespace ccr {

void check_failed(const char* condition, const char* file, int line) {
  prepare_to_abort();
  std::fprintf(stderr, "ccr: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace ccr
