// Threads for work that blocks, and the way to wait for a Loop's thread from one of them.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/error.h"
#include "net/loop.h"

namespace ccr::copy {

// Any thread may call.
class Workers {
 public:
  enum class Thread : uint8_t {
    kOwn,
    kReused,  // for frequent work that leaves its thread's name and priority alone
  };

  ~Workers() { stop_and_wait(); }

  void start(net::Task work, Thread thread = Thread::kOwn);  // as soon as the system gives a thread

  // Gives the result of `work` to `then` on the thread of `mailbox`, if its loop is still there.
  template <typename Work, typename Then>
  void start_for(const net::Mailbox& mailbox, Work work, Then then, Thread thread = Thread::kOwn) {
    start(
        [mailbox, work = std::move(work), then = std::move(then)] {
          mailbox.post([then, result = work()]() mutable { then(std::move(result)); });
        },
        thread);
  }

  // For work that must not pile up, or that another thread waits for. `work` takes a Result<>. If that is an
  // error, it got no thread of its own, and must not block.
  template <typename Work>
  void try_start(Work work, Thread thread = Thread::kOwn) {
    add({[held = std::make_shared<Work>(std::move(work))](const Result<>& started) { (*held)(started); },
         thread});
  }

  std::stop_token stop_token() const { return stop_.get_token(); }
  void stop_and_wait();  // for all of them, and for any that they start

 private:
  struct Job {
    std::function<void(const Result<>&)> work;
    Thread thread = Thread::kOwn;
    bool can_wait = false;
  };
  using Jobs = std::vector<std::shared_ptr<Job>>;

  void add(Job job);
  bool hand_over(const std::shared_ptr<Job>& job);  // to an idle thread, if it may; under the mutex
  void spawn(const std::stop_token& stop);
  bool launch(const std::shared_ptr<Job>& job);
  std::shared_ptr<Job> retire(Job& job, bool stays);  // if the thread stays, it waits for its next job

  std::stop_source stop_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Jobs waiting_;
  std::condition_variable_any handed_over_;
  std::deque<std::shared_ptr<Job>> handed_;  // to idle threads
  size_t idle_threads_ = 0;
  size_t unfinished_ = 0;
  Time next_complaint_{};  // the spawner's own
  // Making a thread takes the process's mmap lock, which a resync may hold for long. No event loop waits for
  // it.
  std::jthread spawner_{std::bind_front(&Workers::spawn, this)};
};

// A result that a Loop's thread gives later. Dropping every copy of it unset gives an error instead.
template <typename T>
using Promise = std::shared_ptr<std::promise<Result<T>>>;

// Runs `begin` with a Promise on the loop's thread, and blocks until that is set or dropped. After `limit` it
// fails with ETIMEDOUT, and `begin` does not run later.
template <typename T, typename Begin>
Result<T> wait_on(const net::Mailbox& mailbox, Begin begin, std::optional<Duration> limit = {}) {
  struct Request {
    std::mutex mutex;
    bool withdrawn = false;
  };
  const auto request = std::make_shared<Request>();
  auto promise = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> future = promise->get_future();
  mailbox.post([request, begin = std::move(begin), promise = std::move(promise)]() mutable {
    const std::lock_guard lock(request->mutex);
    if (!request->withdrawn) begin(std::move(promise));
  });
  if (limit && future.wait_for(*limit) == std::future_status::timeout) {
    const std::lock_guard lock(request->mutex);
    request->withdrawn = future.wait_for(0s) == std::future_status::timeout;
    if (request->withdrawn) return tl::unexpected(Error{"the copy is stuck", ETIMEDOUT});
  }
  try {
    return future.get();
  } catch (const std::future_error&) {
    return fail("the copy has stopped or changed its role");
  }
}

// Runs a function that returns a Result on the loop's thread, and blocks until it has.
template <typename Function>
auto call_on(const net::Mailbox& mailbox, Function function, std::optional<Duration> limit = {}) {
  using T = typename std::invoke_result_t<Function>::value_type;
  return wait_on<T>(mailbox, [&](const Promise<T>& promise) { promise->set_value(function()); }, limit);
}

}  // namespace ccr::copy
