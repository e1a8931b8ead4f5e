#include "host/workers.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"

namespace ccr::host {
namespace {

constexpr Duration kRetryInterval = 20ms;
constexpr Duration kComplaintInterval = 10s;

}  // namespace

void Workers::start(net::Task work) {
  add({[work = std::move(work)](const Result<>&) { work(); }, true});
}

void Workers::add(Job job) {
  const std::lock_guard lock(mutex_);
  ++unfinished_;
  waiting_.push_back(std::make_shared<Job>(std::move(job)));
  changed_.notify_all();
}

void Workers::spawn(const std::stop_token& stop) {
  Jobs jobs;  // those that got no thread stay for the next round
  const auto has_new_jobs = [&] { return !waiting_.empty(); };
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (jobs.empty()) {
      changed_.wait(lock, stop, has_new_jobs);
    } else {
      changed_.wait_for(lock, stop, kRetryInterval, has_new_jobs);
    }
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(jobs));
    lock.unlock();
    std::erase_if(jobs, std::bind_front(&Workers::launch, this));
  }
}

// False if the job must be tried again.
bool Workers::launch(const std::shared_ptr<Job>& job) {
  const Result<> started = start_detached_thread([this, job] {
    job->work({});
    retire(*job);
  });
  if (started) return true;
  if (Clock::now() >= next_complaint_) {
    next_complaint_ = Clock::now() + kComplaintInterval;
    spdlog::warn("{}", started.error().message);
  }
  if (job->can_wait && !stop_.stop_requested()) return false;
  if (!job->can_wait) job->work(started);
  retire(*job);
  return true;
}

void Workers::retire(Job& job) {
  job.work = nullptr;  // what it holds must be gone when stop_and_wait returns
  const std::lock_guard lock(mutex_);
  if (--unfinished_ == 0) changed_.notify_all();
}

void Workers::stop_and_wait() {
  stop_.request_stop();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return unfinished_ == 0; });
}

}  // namespace ccr::host
