// One thread's wait for sockets, timers and work from other threads.
//
// A Loop, and every Watch, Timer and Link on it, is used by one thread at a time, and the Loop outlives
// them. Callbacks run inside run_once() only, and may make or drop any of them, their own included.
#pragma once

#include <sys/epoll.h>

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/error.h"
#include "base/fd.h"
#include "base/time.h"

namespace ccr::net {

// Like std::function<void()>, but what it holds need only be movable.
class Task {
 public:
  template <std::invocable Function>
  Task(Function function)
      : function_([held = std::make_shared<Function>(std::move(function))] { (*held)(); }) {}
  void operator()() const { function_(); }

 private:
  std::function<void()> function_;
};

// The way into a Loop from other threads. Copy it freely; it stays safe after the loop is gone.
class Mailbox {
 public:
  Mailbox() = default;         // leads nowhere
  bool post(Task task) const;  // runs tasks in order; false, and the task dropped, if the loop is gone
  void wake() const;           // makes run_once() return

 private:
  friend class Loop;
  struct Queue;
  std::shared_ptr<Queue> queue_;
};

// Keeps a callback on a descriptor, level-triggered. Drop it before closing the descriptor.
class Watch {
 public:
  Watch() = default;
  void set_events(uint32_t events);  // free if unchanged; EPOLLERR and EPOLLHUP are always reported
  explicit operator bool() const { return entry_ != nullptr; }

 private:
  friend class Loop;
  struct Entry;
  struct Retire {
    void operator()(Entry* entry) const;
  };
  std::unique_ptr<Entry, Retire> entry_;
};

// Keeps a callback that runs once, at a set time.
class Timer {
 public:
  Timer() = default;

 private:
  friend class Loop;
  struct Entry;
  struct Cancel {
    void operator()(Entry* entry) const;
  };
  std::unique_ptr<Entry, Cancel> entry_;
};

class Loop {
 public:
  static constexpr size_t kEventsPerWait = 256;

  static Result<std::unique_ptr<Loop>> create();  // fails if descriptors have run out
  Loop();                                         // throws instead: construct() its owner
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop();

  // `events` and the callback's argument are EPOLLIN, EPOLLOUT and so on.
  [[nodiscard]] Watch watch(int fd, uint32_t events, std::function<void(uint32_t)> callback);
  [[nodiscard]] Timer at(Time time, std::function<void()> callback);
  const Mailbox& mailbox() const { return mailbox_; }
  int fd() const { return epoll_.get(); }  // readable while a watch is ready, so another Loop can watch it

  // Flushes every link, sleeps until something happens or `deadline` (Time::max() for none), runs the
  // callbacks that are due, and flushes again. It does not sleep if the first flush sent 16 KiB or more,
  // so a caller that stopped at some Link::queued_bytes() gets to look again.
  // Returns whether there was anything for the caller to look at.
  bool run_once(Time deadline);
  size_t flush();  // every link, in the order in which they got output; returns the bytes sent
  Time woke_at() const { return woke_at_; }  // when the last sleep ended

  // Output that waits for the next flush.
  class Output {
   public:
    virtual size_t flush() = 0;  // the bytes that it sent; calls no callback

   protected:
    ~Output() = default;
  };
  void flush_later(std::weak_ptr<Output> output) { outputs_.push_back(std::move(output)); }

 private:
  friend class Watch;
  friend class Timer;

  Loop(Fd epoll, Fd wake);
  bool wait_and_dispatch(Time deadline);
  bool run_timers();
  void run_tasks();

  Fd epoll_;
  Mailbox mailbox_;
  std::multimap<Time, Timer::Entry*> timers_;
  std::vector<std::weak_ptr<Output>> outputs_;
  Time woke_at_;
  bool dispatching_ = false;
  std::vector<std::unique_ptr<Watch::Entry>> retired_;  // dropped while dispatching, and freed after it
  Watch mailbox_watch_;
};

}  // namespace ccr::net
