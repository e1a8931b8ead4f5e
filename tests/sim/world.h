// Simulated time and chance. A world runs on one thread, and all that happens in it follows from
// its seed.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <stdexcept>

#include "base/time.h"

namespace ccr::sim {

using Action = std::function<void()>;

// A broken promise. It ends the run.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

// SplitMix64. The standard distributions differ between libraries, and a seed must replay anywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next();
  uint64_t below(uint64_t limit) { return next() % limit; }
  bool one_in(uint64_t count) { return below(count) == 0; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }
  auto& pick(auto& choices) { return choices[below(choices.size())]; }

 private:
  uint64_t state_;
};

enum class Trace : uint8_t { kNone, kEvents, kMessages };

class World {
 public:
  World(uint64_t seed, Trace trace) : random(seed), trace_(trace) {}

  Time now() const { return now_; }  // true time, which no machine sees
  void after(Duration delay, Action action);
  void run_for(Duration duration);

  bool traces(Trace level) const { return trace_ >= level; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!traces(Trace::kEvents)) return;
    fmt::print("{:9.4f} {}\n", to_seconds(now_.time_since_epoch()),
               fmt::format(format, std::forward<Args>(args)...));
  }

  Random random;

 private:
  struct Scheduled {
    Time time;
    uint64_t order;
    size_t slot;  // in actions_
    auto operator<=>(const Scheduled&) const = default;
  };

  Trace trace_;
  Time now_{};
  uint64_t scheduled_ = 0;
  std::vector<Scheduled> heap_;
  std::vector<Action> actions_;
  std::vector<size_t> free_slots_;
};

}  // namespace ccr::sim
