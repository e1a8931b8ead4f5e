// Whether etcd would answer a takeover on this host in time. A test costs etcd up to 3 ms, so one is made
// only when somebody needs to know. It is then repeated until it passes. Any thread may call, and no call
// blocks.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "directory/directory.h"

namespace ccr::directory {

class Contact {
 public:
  using Work = std::function<void(const std::stop_token&)>;

  // `start` runs work on another thread, which must end before this does.
  Contact(Directory& directory, std::function<void(Work)> start)
      : directory_(directory), start_(std::move(start)) {}

  // Calls back once a test has passed that began about now, or later. The callback must not block.
  void test(std::function<void()> on_passed);
  bool is_lost(Time now) const;

 private:
  void run(const std::stop_token& stop);
  void pass(Time began);

  Directory& directory_;
  const std::function<void(Work)> start_;
  std::atomic<Time> failing_since_ = Time::max();  // the first of the tests under way began
  std::atomic<Time> next_test_{};                  // never, while one is under way
  std::mutex mutex_;
  std::deque<std::function<void()>> waiting_;
};

}  // namespace ccr::directory
