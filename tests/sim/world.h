// Simulated time, chance and machines. A world runs on one thread, and all that happens in it follows from
// its seed.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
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

// A host, a gateway or etcd.
class Machine {
 public:
  Machine(World& world, std::string name) : world_(world), name_(std::move(name)) { reset_clock(); }

  const std::string& name() const { return name_; }
  Time clock() const;
  Duration until(Time reading) const;  // in true time
  void reset_clock();
  void bend_clock(Duration jump, int64_t percent);

  bool paused() const { return paused_; }
  void pause() { paused_ = true; }
  void resume();
  void on_resume(Action action) { backlog_.push_back(std::move(action)); }

  bool reaches(const Machine& other) const { return other.powered && !cut_off.contains(&other); }
  bool talks_to(const Machine& other) const { return reaches(other) && other.reaches(*this); }

  bool powered = true;
  bool running = true;                    // its daemon
  std::multiset<const Machine*> cut_off;  // what it sends there is lost
  Duration lag{};                         // at most this is added to what it sends to others
  Duration entry_time{};                  // a narrow link brings it queued entries this far apart
  std::optional<Duration> queue;          // pulses to it wait this long, and its links carry nothing

 private:
  World& world_;
  std::string name_;
  Time set_at_;
  Time set_to_;
  int64_t percent_ = 100;
  bool paused_ = false;
  std::vector<Action> backlog_;
};

// An event loop on a machine. The object outlives its death, so that late events can find it dead.
class Process {
 public:
  Process(World& world, Machine& machine) : world_(world), machine_(machine) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  Machine& machine() const { return machine_; }
  bool alive() const { return alive_; }
  // Runs the action as soon as the machine does, unless the process dies first. A step follows.
  void handle(const auto& action) {
    if (!alive_) return;
    if (machine_.paused()) return machine_.on_resume([this, action] { handle(action); });
    action();
    end_batch();
  }
  void post(Duration delay, auto action) {
    world_.after(delay, [this, action = std::move(action)] { handle(action); });
  }

 protected:
  virtual Time step(Time now) = 0;  // returns when the next is due, by the machine's clock
  void end() { alive_ = false; }
  Time now() const { return machine_.clock(); }

  World& world_;

 private:
  void end_batch();
  void set_alarm(Duration delay);
  void on_alarm();

  Machine& machine_;
  bool alive_ = true;
  Time due_ = Time::max();
  Time alarm_ = Time::max();
};

}  // namespace ccr::sim
