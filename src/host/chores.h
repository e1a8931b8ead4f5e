// A host's periodic work. It has no threads of its own: each step borrows one, so that a step which hangs on
// a disk or on etcd delays no other. Any thread may call.
#pragma once

#include <list>

#include "copy/workers.h"

namespace ccr::host {

class Chores {
  struct Entry;
  struct End {
    std::shared_ptr<Entry> kept;
    void operator()(Entry* entry) const;
  };

 public:
  static constexpr Duration kTick = 50ms;

  enum class Thread : uint8_t {
    kReused,
    kOwn,
    kNone,  // it never blocks, and so runs within the tick
  };
  struct Chore {
    Duration rest{};  // after each step, to the nearest tick
    std::function<void(const std::stop_token&)> step;
    std::function<bool()> is_wanted = [] { return true; };  // asked after each rest; must not block
    Thread thread = Thread::kReused;
  };
  using Handle = std::unique_ptr<Entry, End>;  // dropping it stops any step, and waits for that

  explicit Chores(copy::Workers& workers) : workers_(workers) {}

  [[nodiscard]] Handle add(Chore chore);
  void tick(Time now);  // at least once in kTick; it does not block

 private:
  copy::Workers& workers_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Entry>> entries_;  // the last to have borrowed a thread is last
};

}  // namespace ccr::host
