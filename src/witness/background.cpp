#include "witness/background.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include "base/thread.h"

namespace ccr::witness {

void Background::spawn(const char* name, std::function<Result<>()> task) {
  const Result<> started =
      start_detached_thread([this, name, owner = std::shared_ptr(owner_), run = std::move(task)] {
        ::pthread_setname_np(::pthread_self(), name);
        if (Result<> done = run(); !done) stop(std::move(done.error()));
      });
  if (!started) stop(started.error());
}

void Background::stop(Error why) {
  std::call_once(stop_once_, [&] {
    why_ = std::move(why);
    stopped_ = true;
    wake();
  });
}

Result<> Background::status() const {
  if (stopped_) return tl::unexpected(why_);
  return {};
}

void Background::wake() const { ::eventfd_write(event_.get(), 1); }

void Background::clear_wake() const {
  eventfd_t count = 0;
  ::eventfd_read(event_.get(), &count);
}

}  // namespace ccr::witness
