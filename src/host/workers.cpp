#include "host/workers.h"

#include <optional>

namespace ccr::host {

void Workers::start(net::Task work) {
  const std::lock_guard lock(mutex_);
  ++unfinished_;
  waiting_.push_back(std::move(work));
  changed_.notify_all();
}

void Workers::spawn(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
    std::optional<net::Task> work = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    std::thread([this, work = std::move(work)]() mutable {
      (*work)();
      work.reset();
      const std::lock_guard finishing(mutex_);
      if (--unfinished_ == 0) changed_.notify_all();
    }).detach();
    lock.lock();
  }
}

void Workers::stop_and_wait() {
  stop_.request_stop();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return unfinished_ == 0; });
}

}  // namespace ccr::host
