// Requests to several notaries, and their replies in the order of arrival. It may be dropped before the last.
#pragma once

#include <condition_variable>
#include <deque>

#include "notary/links.h"

namespace ccr::notary {

class Round {
 public:
  struct Arrival {
    std::string address;
    Result<Reply::Body> reply;

    template <typename T>
    Result<T> as() const {
      if (!reply) return tl::unexpected(reply.error());
      if (const T* body = std::get_if<T>(&*reply)) return *body;
      return fail("{} gave an answer of the wrong kind", address);
    }
  };

  Round(Links& links, Duration timeout) : links_(links), timeout_(timeout) {}

  void ask(const std::string& address, Request::Body request) {
    links_.ask(address, std::move(request), timeout_, [inbox = inbox_, address](Result<Reply::Body> reply) {
      const std::lock_guard lock(inbox->mutex);
      inbox->arrivals.push_back({address, std::move(reply)});
      inbox->has_arrived.notify_one();
    });
  }

  Arrival next() {
    std::unique_lock lock(inbox_->mutex);
    inbox_->has_arrived.wait(lock, [&] { return !inbox_->arrivals.empty(); });
    Arrival arrival = std::move(inbox_->arrivals.front());
    inbox_->arrivals.pop_front();
    return arrival;
  }

 private:
  struct Inbox {
    std::mutex mutex;
    std::condition_variable has_arrived;
    std::deque<Arrival> arrivals;
  };

  Links& links_;
  Duration timeout_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

}  // namespace ccr::notary
