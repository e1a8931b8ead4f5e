// A store's threads, and how they reach its event loop. Each thread is detached and keeps the store's state
// alive, so that dropping a store never waits for a disk. Any thread may call these.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/error.h"
#include "base/fd.h"

namespace ccr::witness {

class Background {
 public:
  explicit Background(Fd event) : event_(std::move(event)) {}  // an eventfd

  void set_owner(std::weak_ptr<void> owner) { owner_ = std::move(owner); }  // before any spawn

  // Runs `task` on a new thread. Its error fails the store, and so does the lack of a thread.
  void spawn(const char* name, std::function<Result<>()> task);

  // The first call decides why the store ended. Tasks give up when they next look.
  void stop(Error why);
  bool stopped() const { return stopped_; }
  Result<> status() const;

  int wake_fd() const { return event_.get(); }
  void wake() const;
  void clear_wake() const;

 private:
  Fd event_;
  std::weak_ptr<void> owner_;
  std::once_flag stop_once_;
  Error why_;  // fixed once stopped_ is set
  std::atomic<bool> stopped_ = false;
};

}  // namespace ccr::witness
