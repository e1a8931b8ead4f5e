// The calls of <ccr/guest.h>, recorded for a test that makes a guest's callbacks itself.
#pragma once

#include <ccr/guest.h>

#include <map>
#include <optional>
#include <set>
#include <string>

namespace ccr::testing {

struct FakeRuntime {
  uint64_t now_ns = 1'800'000'000'000'000'000;
  uint64_t ns_per_reading = 0;  // so that time passes within a callback
  std::optional<uint64_t> timer_due_ns;
  std::map<ccr_conn, std::string> sent;
  std::set<ccr_conn> closed;
  std::map<ccr_conn, std::string> peers;
  uint64_t declared_stores = 0;
  std::string saved;
  size_t loaded_bytes = 0;
};

inline FakeRuntime runtime;

}  // namespace ccr::testing
