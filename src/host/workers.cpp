#include "host/workers.h"

#include <optional>
#include <thread>

namespace ccr::host {

void Workers::start(net::Task work) {
  {
    const std::lock_guard lock(mutex_);
    ++running_;
  }
  std::thread([this, work = std::optional(std::move(work))]() mutable {
    (*work)();
    work.reset();
    const std::lock_guard lock(mutex_);
    if (--running_ == 0) idle_.notify_all();
  }).detach();
}

void Workers::stop_and_wait() {
  stop_.request_stop();
  std::unique_lock lock(mutex_);
  idle_.wait(lock, [&] { return running_ == 0; });
}

}  // namespace ccr::host
