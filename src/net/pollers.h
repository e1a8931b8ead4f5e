// Runs a process's event loops, and lends the busiest of them to a few threads that never sleep.
//
// Each loop has a thread of its own. While its work comes thick and the machine has cores to spare, that
// thread waits, and a poller takes the loop's turns, in rounds with other loops'. So a turn may run on any
// thread, though never on two at once. If a poller is held up, its other loops go back to their own threads.
// pacing/polling.h makes the decisions. Any thread may call, and this outlives the calls.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "base/cores.h"
#include "net/loop.h"
#include "pacing/polling.h"
#include "pacing/timer_slack.h"

namespace ccr::net {

enum class Polling : uint8_t {
  kNo,
  kYes,
  kWithGuest,  // a second core may poll for it, which is so for one of a poller's loops at most
};

class Pollers {
 public:
  struct Next {
    Time due;
    Polling wish = Polling::kYes;
    int boost = 0;  // for its own thread: see base/priority.h
  };
  // What follows each Loop::run_once. It returns nothing when the loop is to end.
  using Step = std::function<std::optional<Next>(Polling granted)>;
  // The busy part of the cores since the last call.
  using MeasureCores = std::function<double()>;

  enum class Watcher : uint8_t { kOwnThread, kOwner };  // who calls watch_cores

  explicit Pollers(Watcher watcher = Watcher::kOwnThread);
  Pollers(size_t cores, MeasureCores measure, Watcher watcher = Watcher::kOwnThread);
  ~Pollers();

  void run(Loop& loop, const Step& step);  // on the loop's own thread, until it ends
  double core_use();                       // lately; the first call after a pause gives an old figure
  bool has_crowd() const { return loops_.load(std::memory_order_relaxed) >= pacing::kCrowdOfLoops; }

  bool wants_watching() const { return is_wanted_; }
  void watch_cores(const std::stop_token& stop);  // for as long as it does

 private:
  struct Ride;
  struct Poller;

  void keep_measuring();
  bool board(const std::shared_ptr<Ride>& ride);
  Poller* choose_poller();
  void await_end(Ride& ride);
  void poll(Poller& poller, const std::stop_token& stop);
  void review(Poller& poller, std::optional<pacing::Crowding::Level> level);
  size_t count_in_use() const;
  void keep_watching(const std::stop_token& stop);

  const MeasureCores measure_;
  std::atomic<size_t> loops_ = 0;
  std::atomic<double> core_use_ = 0;
  std::atomic<bool> is_wanted_ = false;  // a measurement, since the last

  std::mutex mutex_;
  std::condition_variable_any changed_;
  pacing::PollerRation ration_;
  bool wants_more_ = false;
  std::list<Poller> pollers_;  // none ends early, since a guest dies with the thread that started it
  std::jthread watcher_;
};

}  // namespace ccr::net
